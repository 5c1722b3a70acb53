package tessera.migration;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.PriorityQueue;
import java.util.Queue;
import tessera.runtime.Clock;

/**
 * Runs the steps of a node's {@link HistoryImport}s one at a time, in the order of the log. So the
 * log can free its oldest segments while the archive grows, and the disk need not hold both.
 */
public final class ImportQueue {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);
  private static final long PAUSE_NANOS = SECONDS.toNanos(5);

  private record Turn(HistoryImport work, Runnable onOver, long segment) {}

  private final Queue<Turn> turns = new PriorityQueue<>(comparingLong(Turn::segment));
  private final Clock clock;
  private final Clock.Timer timer;
  private boolean isBusy;

  public ImportQueue(Clock clock) {
    this.clock = clock;
    this.timer = clock.timer(this::runNext);
  }

  public void add(HistoryImport work, Runnable onOver) {
    turns.add(new Turn(work, onOver, work.nextSegment()));
    timer.setWithin(0);
  }

  private void runNext() {
    if (isBusy || turns.isEmpty()) {
      return;
    }
    if (!turns.element().work.canRun()) {
      timer.setAfter(POLL_NANOS);
      return;
    }
    Turn turn = turns.remove();
    isBusy = true;
    turn.work.step(next -> onStepped(turn, next), turn.onOver);
  }

  private void onStepped(Turn turn, HistoryImport.Next next) {
    isBusy = false;
    timer.setWithin(0);
    if (next == HistoryImport.Next.STEP) {
      add(turn.work, turn.onOver);
      runNext(); // Such a step has waited for the disk, so this does not recurse.
    } else if (next == HistoryImport.Next.PAUSE) {
      clock.timer(() -> add(turn.work, turn.onOver)).setAfter(PAUSE_NANOS);
    }
  }
}
