package tessera.board.multiboard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.CommitRecord;
import tessera.board.machine.Vote;
import tessera.runtime.Clock;

/**
 * Has a decider's group ratify the decisions that this replica has delivered.
 *
 * <p>A sole voter is told of a commit while its ratification is under way, which saves a round. So
 * if an accepted loss finds such a decision unratified, the voter's order settles it: the decision
 * stands if its commit gets there before its {@linkplain MultiBoardStep.Revoke revocation}.
 */
final class Ratifier {
  private static final long REVOCATION_NANOS = SECONDS.toNanos(1);

  /** A decision is late if it takes this many times as long as the vote did. */
  private static final int LATE_TIMES = 2;

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final StepSender stepSender;
  private final BoardCounters counters;
  private final Clock clock;
  private long cautiousUntilNanos;

  Ratifier(
      ParticipatingBoard board,
      CommitParticipant participant,
      StepSender stepSender,
      BoardCounters counters,
      Clock clock) {
    this.board = board;
    this.participant = participant;
    this.stepSender = stepSender;
    this.counters = counters;
    this.clock = clock;
  }

  long nowNanos() {
    return clock.nanos();
  }

  /** A late decision is the first sign that a member is away, long before it is suspected. */
  void onDecided(long askedNanos, long votedNanos) {
    long tookNanos = clock.nanos() - votedNanos;
    if (tookNanos > LATE_TIMES * (votedNanos - askedNanos)) {
      cautiousUntilNanos = Math.max(cautiousUntilNanos, clock.nanos() + tookNanos);
    }
  }

  /**
   * Whether the voter may be told before the ratification. A member that is away could be the
   * survivor of a loss without having the decision, and so could not ask the voter.
   */
  boolean mayAnnounce(CommitRecord decided) {
    return clock.nanos() >= cautiousUntilNanos
        && board.canTakeEdits()
        && !board.machine().decisions().dependsOnVoter(decided)
        && board.group().waitingFor().isEmpty();
  }

  /** Unless the answer is "unknown", the caller must look up what has become of the decision. */
  void ratify(CommitRecord decided, Consumer<Answer> answer) {
    if (!board.machine().decisions().dependsOnVoter(decided)) {
      multicast(
          new MultiBoardStep.Commit(
              board.name(), decided.id(), decided.ownVote(), decided.timestamp()),
          answer);
      return;
    }
    counters.revocations().increment();
    Vote own = decided.votes().get(0);
    Vote vote = requireNonNull(decided.earlyVote());
    stepSender.send(
        decided.revocationOf(vote),
        REVOCATION_NANOS,
        given -> {
          if (given.equals(decided.verdict())) {
            multicast(decided.commitOf(own), answer);
          } else if (isFinal(given)) {
            multicast(decided.revocationOf(own), answer);
          } else {
            answer.accept(
                new Answer.Unknown(
                    "board " + vote.board() + " has not said whether it has its part"));
          }
        });
  }

  /** Whether the voter has ended the hold, or is gone, or the era in which it voted is. */
  private static boolean isFinal(Answer given) {
    return given instanceof Answer.Verdict
        || given instanceof Answer.Reached
        || BoardRefusals.saysPurged(given)
        || BoardRefusals.saysWrittenOff(given);
  }

  private void multicast(MultiBoardStep step, Consumer<Answer> answer) {
    participant.multicast(new BoardMessage.Asked(step, board.timestamps()), answer);
  }
}
