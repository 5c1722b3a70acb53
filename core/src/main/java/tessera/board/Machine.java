package tessera.board;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Step;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A created board as a state machine: a function of the messages delivered, and nothing else. */
final class Machine {
  private final Content content;
  private final Outcomes outcomes;
  private final Claims claims;
  private final Decisions decisions;
  private final Consumer<Claim> onTurn;

  /** The listener is told of each claim whose turn came, while the state is as that left it. */
  Machine(Content content, Outcomes outcomes, Consumer<Claim> onTurn) {
    this.content = content;
    this.outcomes = outcomes;
    this.onTurn = onTurn;
    this.claims = new Claims(content, this::onTurn);
    this.decisions = new Decisions(content, claims, outcomes);
  }

  Content content() {
    return content;
  }

  Outcomes outcomes() {
    return outcomes;
  }

  Claims claims() {
    return claims;
  }

  Decisions decisions() {
    return decisions;
  }

  /** The edit's final answer, if this replica has come to it. */
  @Nullable Answer outcomeOf(EditId id) {
    Outcome outcome = outcomes.find(id);
    return outcome == null ? null : outcome.toAnswer(content.name());
  }

  /** Acts on any message but the board's first, and gives what its sender is to be told. */
  Answer deliver(Message message, long position) {
    if (message instanceof Message.Edit edit) {
      Answer earlier = judgedBefore(edit);
      if (earlier instanceof Answer.Verdict) {
        return new Answer.Unknown("a multi-board edit of this name is under way");
      }

      return earlier != null ? earlier : apply(edit, position);
    }
    if (message instanceof Message.Seal) {
      claims.seal();
      return new Answer.Reached(content.seq());
    }
    if (message instanceof Message.Decide decide) {

      Answer earlier = judgedBefore(decide.own());
      return earlier != null ? earlier : decisions.decide(decide, position);
    }
    return onStep(((Message.Asked) message).step(), position);
  }

  void write(Encoder out) {
    content.write(out);
    outcomes.write(out);
    claims.write(out);
    decisions.write(out);
  }

  static Machine read(Content content, Decoder in, long format, Consumer<Claim> onTurn) {
    var machine = new Machine(content, Outcomes.read(in, format), onTurn);
    machine.claims.read(in);
    machine.decisions.read(in);

    return machine;
  }

  private @Nullable Answer judgedBefore(Message.Edit edit) {
    outcomes.advance(edit.timestamps());
    Commitment commitment = decisions.recall(edit.id(), edit.atMillis());
    if (commitment != null) {
      return Answer.Verdict.commitAt(commitment.timestamp());
    }
    Answer earlier = outcomes.recall(edit.id(), edit.atMillis(), edit.timestamps(), content.name());
    if (earlier == null && claims.isSealed()) {

      return Refusals.sealed();
    }
    return earlier == null && outcomes.mayHaveForgottenSince(edit.timestamps().seenTick())
        ? new Answer.Unknown("it was under way for longer than the board remembers")
        : earlier;
  }

  private Answer apply(Message.Edit edit, long position) {
    Outcome outcome =
        content
            .apply(new Part(edit.id(), edit.opsJson(), List.of(), position))
            .map(rejection -> Outcome.of(content.toAnswer(rejection)))
            .orElseGet(() -> Outcome.appliedAt(content.seq()));
    outcomes.remember(edit.id(), edit.atMillis(), edit.settled(), outcome);
    claims.applyInTurn();
    return outcome.toAnswer(content.name());
  }

  private Answer onStep(Step step, long position) {
    if (step instanceof Step.Ask ask) {
      return claims.onAsk(ask, position);
    } else if (step instanceof Step.Fence fence) {
      return claims.onFence(fence.id());
    } else if (step instanceof Step.Remind remind) {
      return decisions.onRemind(remind);
    } else if (step instanceof Step.Commit commit) {
      claims.commit(commit.vote(), commit.timestamp());
    } else {
      claims.release(((Step.Release) step).vote());
    }
    return new Answer.Reached(content.seq());
  }

  private void onTurn(Claim claim) {
    if (!claim.isFence() && claim.decider() == null) {
      decisions.onApplied(claim.part().id(), claim.seq());
    }
    onTurn.accept(claim);
  }
}
