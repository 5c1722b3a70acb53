package tessera.server.gateway.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The times of the edits that one event loop has answered, minute by minute. The lock is contended
 * only while an operator asks for them.
 */
public final class EditTimes {
  /** The operator can look back this far. */
  public static final int MAX_MINUTES = 30;

  public static final int USUAL_MINUTES = 5;

  private static final long MINUTE_NANOS = MINUTES.toNanos(1);
  private static final long NOTABLE_MICROS = MILLISECONDS.toMicros(250);

  private record Minute(long startNanos, TimeSummary summary) {}

  private final Consumer<SlowEdit> onNotable;
  private final Deque<Minute> minutes = new ArrayDeque<>();
  private final long[] stageNanos = new long[Stage.ALL.size()];
  private final long[] totalNanos = new long[Stage.ALL.size()];

  EditTimes(Consumer<SlowEdit> onNotable) {
    this.onNotable = onNotable;
  }

  synchronized void record(EditStopwatch edit, long nowNanos) {
    Arrays.fill(stageNanos, 0);
    edit.divide(nowNanos, stageNanos);
    long nanos = 0;
    for (int stage = 0; stage < stageNanos.length; stage++) {
      stageNanos[stage] = Math.max(0, stageNanos[stage]); // A counter must never fall.
      nanos += stageNanos[stage];
      totalNanos[stage] += stageNanos[stage];
    }
    long micros = nanos / 1_000;
    TimeSummary summary = summaryAt(nowNanos);
    if (edit.isConfirmed()) {
      summary.addConfirmed(edit.isMove(), micros, stageNanos);
    }
    if (summary.isAmongSlowest(micros)) {
      var slow =
          new SlowEdit(
              System.currentTimeMillis(),
              edit.board(),
              edit.isConfirmed(),
              edit.awaited(),
              micros,
              Arrays.stream(stageNanos).mapToObj(each -> each / 1_000).toList());
      summary.addSlow(slow);
      if (micros >= NOTABLE_MICROS) {
        onNotable.accept(slow);
      }
    }
  }

  private TimeSummary summaryAt(long nowNanos) {
    if (minutes.isEmpty() || nowNanos - minutes.getLast().startNanos() >= MINUTE_NANOS) {
      minutes.addLast(new Minute(nowNanos, new TimeSummary()));
      if (minutes.size() > MAX_MINUTES + 1) {
        minutes.removeFirst();
      }
    }
    return minutes.getLast().summary();
  }

  /** Adds every minute that ended after the given time. */
  synchronized void addTo(TimeSummary sum, long sinceNanos) {
    for (Minute minute : minutes) {
      if (minute.startNanos() + MINUTE_NANOS - sinceNanos > 0) {
        sum.addAll(minute.summary());
      }
    }
  }

  synchronized long totalNanos(Stage stage) {
    return totalNanos[stage.ordinal()];
  }
}
