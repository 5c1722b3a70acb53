package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.CommitRecord;
import tessera.board.machine.Vote;
import tessera.runtime.Clock;

/**
 * Asks voters for the {@code seq}s that a decider's old commits still lack. Voters normally send
 * them unasked, but one that has lost its part in an accepted loss never will. The record would
 * stay open for good, and the decider could not be deleted.
 *
 * <p>Only the sequencer asks, and each voter has one question under way, so that a board that is
 * late is not sent more.
 */
public final class ReceiptCollector {
  private static final long PERIOD_NANOS = SECONDS.toNanos(5);

  /** An operator waits for the deletion of a sealed board. */
  private static final long SEALED_PERIOD_NANOS = MILLISECONDS.toNanos(500);

  private record Missing(CommitRecord commit, Vote vote) {}

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final StepSender stepSender;
  private final Clock.Timer timer;
  private final Set<String> votersBeingAsked = new HashSet<>(0);
  private Set<EditId> openLastTime = Set.of();

  public ReceiptCollector(
      ParticipatingBoard board, CommitParticipant participant, StepSender stepSender, Clock clock) {
    this.board = board;
    this.participant = participant;
    this.stepSender = stepSender;
    this.timer = clock.timer(this::collect);
  }

  /** Is called when a commit's record may have been opened or closed. */
  public void onDecisionsChanged() {
    if (board.machine().decisions().size() > 0) {
      timer.setWithin(board.isSealed() ? SEALED_PERIOD_NANOS : PERIOD_NANOS);
    } else {
      close();
    }
  }

  public void close() {
    timer.cancel();
    openLastTime = Set.of();
  }

  private void collect() {
    boolean isInCharge = board.canTakeEdits() && board.group().isSequencer();
    var byVoter = new TreeMap<String, Queue<Missing>>();
    var open = new HashSet<EditId>();
    for (CommitRecord commit : board.machine().decisions().all()) {
      open.add(commit.id());
      for (Vote vote : commit.votes().subList(1, commit.votes().size())) {
        if (openLastTime.contains(commit.id()) && !commit.seqs().containsKey(vote.board())) {
          byVoter
              .computeIfAbsent(vote.board(), unused -> new ArrayDeque<>())
              .add(new Missing(commit, vote));
        }
      }
    }
    openLastTime = open;
    onDecisionsChanged();
    byVoter.forEach(
        (voter, missing) -> {
          if (isInCharge && votersBeingAsked.add(voter)) {
            askNext(voter, missing);
          }
        });
  }

  private void askNext(String voter, Queue<Missing> missing) {
    Missing next = missing.poll();
    if (next == null) {
      votersBeingAsked.remove(voter);
      return;
    }
    CommitRecord commit = next.commit();
    long vote = next.vote().timestamp();
    stepSender.send(
        new MultiBoardStep.Commit(voter, commit.id(), vote, commit.timestamp()),
        PERIOD_NANOS,
        given -> {
          long seq = seqIn(given);
          if (seq == 0 || !board.canTakeEdits()) {
            votersBeingAsked.remove(voter);
            return;
          }
          var receipt =
              new MultiBoardStep.Remind(
                  board.name(), commit.id(), commit.atMillis(), voter, vote, seq, 0);
          participant.multicast(new BoardMessage.Asked(receipt), unused -> askNext(voter, missing));
        });
  }

  /**
   * Returns 0 if the answer settles nothing. A voter that was given up by mistake may come back and
   * need the decision, so only a decider that is being deleted stops waiting for a missing board.
   */
  private long seqIn(Answer given) {
    if (given instanceof Answer.Reached reached) {
      return reached.seq();
    }
    boolean isGone =
        given instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD;
    return isGone && board.isSealed() ? MultiBoardStep.NO_SEQ : 0;
  }
}
