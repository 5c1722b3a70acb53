package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Step;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's part as the decider of multi-board edits. An outcome is an entry in this board's order
 * before anyone hears it, and the first for an edit is final: so all of its boards hear the same.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
final class Decisions {
  private final Content content;
  private final Claims claims;
  private final Outcomes outcomes;
  private final TreeMap<EditId, Commitment> open = new TreeMap<>();

  Decisions(Content content, Claims claims, Outcomes outcomes) {
    this.content = content;
    this.claims = claims;
    this.outcomes = outcomes;
  }

  /** The edit's record, if it is committed and some board's {@code seq} is still missing. */
  @Nullable Commitment find(EditId id) {
    return open.isEmpty() ? null : open.get(id);
  }

  /**
   * As {@link #find}, for an attempt whose votes are released on the strength of the answer. Like
   * {@link Outcomes#recall}, it makes the outcome outlast every copy with this {@code at}.
   */
  @Nullable Commitment recall(EditId id, long atMillis) {
    return open.isEmpty()
        ? null
        : open.computeIfPresent(id, (unused, known) -> known.withAtLeast(atMillis));
  }

  int size() {
    return open.size();
  }

  Collection<Commitment> all() {
    return open.values();
  }

  /** Decides an edit that has no outcome yet. */
  Answer decide(Message.Decide decide, long position) {
    Message.Edit edit = decide.own();

    Answer own =
        open.size() < Claims.MAX_OPEN
            ? claims.claim(Part.of(decide, position), null)
            : Refusals.aborted(content.name(), "too many multi-board edits are under way");
    Answer.Rejected objection = decide.objection();
    if (own instanceof Answer.Voted voted) {
      if (objection == null) {
        return commit(decide, voted.timestamp());
      }
      claims.release(voted.timestamp());
    } else {
      objection = Refusals.weightier((Answer.Rejected) own, objection);
    }
    outcomes.remember(edit.id(), edit.atMillis(), edit.settled(), Outcome.of(objection));
    return objection;
  }

  /**
   * Tells a voter what to do with its hold. A hold that the commit does not name was made by a late
   * duplicate of the ask, and applying it would apply the edit twice.
   */
  Answer.Verdict onRemind(Step.Remind remind) {
    Commitment commitment = recall(remind.id(), remind.atMillis());
    if (commitment == null) {
      abortUnlessDecided(remind);
    } else if (commitment.votes().contains(new Vote(remind.voter(), remind.vote()))) {
      if (remind.seq() == 0) {
        return Answer.Verdict.commitAt(commitment.timestamp());
      }
      record(commitment, remind.voter(), remind.seq());
    }
    return Answer.Verdict.RELEASE;
  }

  /** This board has applied its own part of an edit that it decided. */
  void onApplied(EditId id, long seq) {
    record(requireNonNull(find(id)), content.name(), seq);
  }

  void write(Encoder out) {
    out.list(open.values(), Commitment::write);
  }

  void read(Decoder in) {
    in.list(Commitment::read).forEach(commitment -> open.put(commitment.id(), commitment));
  }

  private Answer commit(Message.Decide decide, long ownVote) {
    Message.Edit edit = decide.own();
    var votes = new ArrayList<>(decide.votes());
    votes.add(0, new Vote(content.name(), ownVote));
    var commitment =
        new Commitment(edit.id(), edit.atMillis(), edit.settled(), votes, new TreeMap<>());
    open.put(edit.id(), commitment);
    claims.commit(ownVote, commitment.timestamp());
    return Answer.Verdict.commitAt(commitment.timestamp());
  }

  /**
   * The voter is about to let go, so no attempt that carries its vote may ever commit. On a sealed
   * board none can.
   */
  private void abortUnlessDecided(Step.Remind remind) {
    if (remind.seq() == 0
        && !claims.isSealed()
        && outcomes.recall(remind.id(), remind.atMillis(), Timestamps.NONE, content.name())
            == null) {
      Answer aborted =
          Refusals.aborted(
              content.name(), "the server that was deciding it failed or was too slow");
      outcomes.remember(remind.id(), remind.atMillis(), 0, Outcome.of(aborted));
    }
  }

  private void record(Commitment commitment, String board, long seq) {
    commitment.seqs().put(board, seq);
    if (commitment.isComplete()) {
      open.remove(commitment.id());
      outcomes.remember(
          commitment.id(),
          commitment.atMillis(),
          commitment.settled(),
          Outcome.of(new Answer.Confirmed(commitment.seqs())));
    }
  }
}
