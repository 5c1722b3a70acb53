package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.board.machine.BoardRefusals;
import tessera.runtime.Clock;

/**
 * Shows one replica's own state at a chosen {@code seq}, so that the replicas of a busy board can
 * be compared. A sample that waits is taken after the first message that reaches its {@code seq}.
 * That is the same message on every replica, even if it applies several edits.
 */
final class ReplicaSampler {
  static final int MAX_WAITING = 16;
  static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private record Waiting(long seq, long deadlineNanos, Consumer<Answer> answer) {}

  private final Board board;
  private final ReadHandler reads;
  private final SnapshotPacer snapshots;
  private final Clock clock;
  private final Clock.Timer timer;
  private final List<Waiting> waiting = new ArrayList<>();

  ReplicaSampler(Board board, ReadHandler reads, SnapshotPacer snapshots, Clock clock) {
    this.board = board;
    this.reads = reads;
    this.snapshots = snapshots;
    this.clock = clock;
    this.timer = clock.timer(this::onTimeout);
  }

  /** See {@link tessera.api.Service#sample}. */
  void sample(OptionalLong at, Consumer<Answer> answer) {
    long seq = at.orElse(board.seq());
    if (seq < board.seq()) {
      answer.accept(new Answer.Reached(board.seq()));
    } else if (seq == board.seq()) {
      forgetJson();
      reads.showAtLeast(seq, answer);
    } else if (waiting.size() >= MAX_WAITING) {
      answer.accept(BoardRefusals.overloaded("too many samples await this replica"));
    } else {
      waiting.add(new Waiting(seq, clock.nanos() + PATIENCE_NANOS, answer));
      setTimer();
      board.group().onObserved();
    }
  }

  boolean isWaiting() {
    return !waiting.isEmpty();
  }

  void onDelivered() {
    if (isWaiting()) {
      List<Waiting> due = waiting.stream().filter(it -> it.seq() <= board.seq()).toList();
      waiting.removeAll(due);
      due.forEach(
          it -> it.answer().accept(board.canAnswer() ? board.showAtOnce() : board.refusal()));
    }
  }

  private void onTimeout() {
    while (isWaiting() && waiting.get(0).deadlineNanos() <= clock.nanos()) {
      Consumer<Answer> answer = waiting.remove(0).answer();
      answer.accept(board.canAnswer() ? new Answer.Reached(board.seq()) : board.refusal());
    }
    setTimer();
  }

  private void setTimer() {
    if (isWaiting()) {
      timer.setAfter(waiting.get(0).deadlineNanos() - clock.nanos());
    }
  }

  /** Cached JSON would hide a bit of the state that has flipped since it was written. */
  private void forgetJson() {
    snapshots.forget(board.machine().content());
  }
}
