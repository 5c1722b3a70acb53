package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.MultiBoardStep;
import tessera.api.OwedCommit;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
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

  private record Missing(CommitRecord commit, Vote vote) {
    OwedCommit toOwed() {
      Eras eras = commit.eras();
      return new OwedCommit(
          OwedCommit.holdOf(vote.board(), commit.id(), vote.timestamp()),
          commit.timestamp(),
          eras == null ? null : eras.tags());
    }
  }

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final StepSender stepSender;
  private final Clock.Timer timer;
  private final Set<String> votersBeingAsked = new HashSet<>(0);
  private final Set<String> writtenOff = new HashSet<>(0);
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
    writtenOff.clear();
    if (!openLastTime.isEmpty()) { // Storing a reference makes work for the garbage collector.
      openLastTime = Set.of();
    }
  }

  /** Whether all open commits lack only voters that are written off, and fit the directory. */
  public boolean awaitsOnlyWrittenOffVoters() {
    return missing().allMatch(each -> writtenOff.contains(each.vote().board()))
        && owed().stream().mapToInt(OwedCommit::bytes).sum() <= OwedCommit.MAX_BYTES_PER_BOARD;
  }

  /** Returns the open commits, once for each voter whose {@code seq} is missing. */
  public List<OwedCommit> owed() {
    return missing().map(Missing::toOwed).toList();
  }

  private Stream<Missing> missing() {
    return board.machine().decisions().all().stream()
        .filter(board.machine().decisions()::isRatified)
        .flatMap(
            commit ->
                commit.votes().stream()
                    .skip(1)
                    .filter(vote -> !commit.seqs().containsKey(vote.board()))
                    .map(vote -> new Missing(commit, vote)));
  }

  private void collect() {
    boolean isInCharge = board.canTakeEdits() && board.group().isSequencer();
    Map<String, Queue<Missing>> byVoter =
        missing()
            .filter(each -> openLastTime.contains(each.commit().id()))
            .collect(
                groupingBy(
                    each -> each.vote().board(), TreeMap::new, toCollection(ArrayDeque::new)));
    openLastTime =
        board.machine().decisions().all().stream().map(CommitRecord::id).collect(toSet());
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
    stepSender.send(
        commit.commitOf(next.vote()),
        PERIOD_NANOS,
        given -> {
          long seq = seqIn(given, voter);
          if (seq == 0 || !board.canTakeEdits()) {
            votersBeingAsked.remove(voter);
            return;
          }
          participant.multicast(
              new BoardMessage.Asked(commit.receiptOf(next.vote(), seq)),
              unused -> askNext(voter, missing));
        });
  }

  /**
   * Returns 0 if the answer settles nothing. A voter that was written off by mistake may come back
   * and need the decision, so a decider that is being deleted leaves that to the directory.
   */
  private long seqIn(Answer given, String voter) {
    if (BoardRefusals.saysWrittenOff(given)) {
      writtenOff.add(voter);
    }
    if (given instanceof Answer.Reached reached) {
      return reached.seq();
    }
    return BoardRefusals.saysPurged(given) && board.isSealed() ? MultiBoardStep.NO_SEQ : 0;
  }
}
