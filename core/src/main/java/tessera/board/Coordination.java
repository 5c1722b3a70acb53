package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.api.Step;

/**
 * One attempt at a multi-board edit, seen through by the replica of the decider that was given it:
 * ask the other boards, have the decider's group decide, and tell them.
 *
 * <p>Nothing here needs to survive. If this replica dies at any point, the boards that voted remind
 * the decider's group, which aborts the edit or tells them the rest.
 */
final class Coordination {
  /** Longer than a voter's failover, and shorter than the voters' own patience. */
  private static final long VOTE_NANOS = MILLISECONDS.toNanos(1_000);

  private static final long TELL_NANOS = SECONDS.toNanos(5);

  private final Board board;
  private final Steps steps;
  private final Courier courier;
  private final Counters counters;
  private final Message.Edit edit;
  private final Consumer<Answer> answer;
  private final List<Vote> votes = new ArrayList<>();
  private final TreeMap<String, Long> seqs = new TreeMap<>();
  private Answer.@Nullable Rejected objection;
  private int unanswered;
  private boolean hasAsked;
  private boolean isAnswered;

  Coordination(
      Board board, Steps steps, Shared shared, Message.Edit edit, Consumer<Answer> answer) {
    this.board = board;
    this.steps = steps;
    this.courier = shared.courier();
    this.counters = shared.counters();
    this.edit = edit;
    this.answer = answer;
  }

  void begin(List<Request.Part> others) {
    Commitment earlier = board.machine().decisions().find(edit.id());
    if (earlier != null) {
      counters.commitsResumed().increment();
      tell(earlier);
    } else if (board.machine().outcomes().willHaveExpired(edit)) {
      // Nothing is held for it. The group is still asked, as it may know an outcome that we do not.
      steps.multicast(
          new Message.Decide(edit, votes, Refusals.aborted(board.name(), "it came too late")),
          this::onDecided);
    } else if (board.isInDoubt()) {
      finish(Refusals.inDoubt(board.name()));
    } else {
      ask(others);
    }
  }

  private void ask(List<Request.Part> others) {
    List<String> boards =
        Stream.concat(Stream.of(board.name()), others.stream().map(Request.Part::board)).toList();
    hasAsked = true;
    unanswered = others.size();
    for (Request.Part part : others) {
      var ask =
          new Step.Ask(
              part.board(),
              edit.id(),
              edit.atMillis(),
              boards,
              board.group().view().number(),
              part.opsJson());
      courier.send(ask, VOTE_NANOS, given -> onVote(part.board(), given));
    }
  }

  private void onVote(String voter, Answer given) {
    if (given instanceof Answer.Voted voted) {
      votes.add(new Vote(voter, voted.timestamp()));
    } else {
      Answer.Rejected no =
          given instanceof Answer.Rejected rejected
              ? rejected
              : Refusals.aborted(voter, "board " + voter + " did not vote in time, or is in doubt");
      objection = Refusals.weightier(no, objection);
    }
    if (--unanswered == 0) {
      votes.sort(Comparator.comparing(Vote::board));
      steps.multicast(new Message.Decide(edit, votes, objection), this::onDecided);
    }
  }

  private void onDecided(Answer decision) {
    if (decision instanceof Answer.Unknown) {
      finish(decision);
      return;
    }
    Commitment commitment =
        decision instanceof Answer.Verdict ? board.machine().decisions().find(edit.id()) : null;
    for (Vote vote : votes) {
      if (commitment == null || !commitment.votes().contains(vote)) {
        release(vote);
      }
    }
    if (commitment != null) {
      tell(commitment);
    } else if ((decision instanceof Answer.Invalid || decision instanceof Answer.Refused)
        && hasAsked) {
      // Those promise no effect, but even a board whose vote never came may hold its part.
      finish(new Answer.Unknown("it expired, was settled or lost its board while under way"));
    } else {
      finish(decision);
    }
  }

  /** The commit may be an earlier attempt's, which some boards have applied already. */
  private void tell(Commitment commitment) {
    seqs.putAll(commitment.seqs());
    List<Vote> untold =
        commitment.votes().stream().filter(vote -> !seqs.containsKey(vote.board())).toList();
    unanswered = untold.size();
    for (Vote vote : untold) {
      if (vote.board().equals(board.name())) {
        steps.awaitTurn(vote.timestamp(), given -> onApplied(vote, given));
      } else {
        courier.send(
            new Step.Commit(vote.board(), vote.timestamp(), commitment.timestamp()),
            TELL_NANOS,
            given -> {
              if (given instanceof Answer.Reached reached) {
                record(vote, reached.seq());
              }
              onApplied(vote, given);
            });
      }
    }
  }

  /** The client need not wait for this: the voter keeps its seq until it is recorded here. */
  private void record(Vote vote, long seq) {
    var receipt =
        new Step.Remind(
            board.name(), edit.id(), edit.atMillis(), vote.board(), vote.timestamp(), seq, 0);
    steps.multicast(
        new Message.Asked(receipt),
        given -> {
          if (Answer.Verdict.RELEASE.equals(given)) {
            release(vote);
          }
        });
  }

  private void onApplied(Vote vote, Answer given) {
    if (given instanceof Answer.Reached reached) {
      seqs.put(vote.board(), reached.seq());
      if (--unanswered == 0) {
        finish(new Answer.Confirmed(seqs));
      }
    } else {
      finish(
          new Answer.Unknown("board " + vote.board() + " has not said that it applied its part"));
    }
  }

  private void release(Vote vote) {
    courier.send(new Step.Release(vote.board(), vote.timestamp()), TELL_NANOS, unused -> {});
  }

  private void finish(Answer last) {
    if (!isAnswered) {
      isAnswered = true;
      answer.accept(last);
    }
  }
}
