package tessera.runtime;

import java.util.function.LongSupplier;

/**
 * The current time, as last set by the event loop, and the timers that are scheduled against it.
 */
public final class Clock {
  public static final long NEVER = Long.MAX_VALUE;

  private static final long SUSPENSION_MILLIS = 60_000;

  private static final long SOON_NANOS = 150_000_000;

  // Nearly every edit sets and cancels a short timer. In one heap, each of those would move a dozen
  // of the thousands of long timers, which are not in the CPU cache.
  private final TimerHeap soon = new TimerHeap();
  private final TimerHeap late = new TimerHeap();
  private long nanos;
  private long wallMillis;
  private long resumedNanos;
  private long timersSet;
  private long busyNanos;
  private LongSupplier stopwatch = () -> 0;

  /** Monotonic time since this server started. */
  public long nanos() {
    return nanos;
  }

  /** Unix time, which may jump. No answer's correctness depends on it. */
  public long wallMillis() {
    return wallMillis;
  }

  /**
   * When the wall clock last gained over a minute on the monotonic one in a single step, or 0. The
   * machine may have been suspended then, so what happened before may be older than it seems.
   */
  public long resumedNanos() {
    return resumedNanos;
  }

  /**
   * A time that also runs within a turn, to measure how long some work takes. It stands still
   * unless the event loop has supplied it, so a simulation stays deterministic.
   */
  public long stopwatchNanos() {
    return stopwatch.getAsLong();
  }

  public void setStopwatch(LongSupplier nanos) {
    stopwatch = nanos;
  }

  /** How long the event loop has worked, as opposed to waiting or polling, if it measures that. */
  public long busyNanos() {
    return busyNanos;
  }

  public void addBusyNanos(long turnNanos) {
    busyNanos += turnNanos;
  }

  public Timer timer(Runnable action) {
    return new Timer(action);
  }

  public void advance(long nanos, long wallMillis) {
    if (wallMillis - this.wallMillis > (nanos - this.nanos) / 1_000_000 + SUSPENSION_MILLIS) {
      resumedNanos = nanos;
    }
    this.nanos = Math.max(this.nanos, nanos);
    this.wallMillis = wallMillis;
  }

  /** Runs the timers that are due. One that is set meanwhile waits for the next call. */
  public void runDueTimers() {
    long setBefore = timersSet;
    while (nextDueNanos() <= nanos && nextHeap().firstOrder() < setBefore) {
      Timer timer = nextHeap().first();
      timer.cancel();
      timer.action.run();
    }
  }

  public long nextDueNanos() {
    TimerHeap next = nextHeap();
    return next.isEmpty() ? NEVER : next.firstDueNanos();
  }

  private TimerHeap nextHeap() {
    return soon.beginsBefore(late) ? soon : late;
  }

  /** An action that runs once each time that it is set and falls due. */
  public final class Timer {
    private final Runnable action;
    private long dueNanos = NEVER;
    private boolean isSoon;

    /** The timer's place in the {@link TimerHeap}, while it is set. */
    int slot;

    private Timer(Runnable action) {
      this.action = action;
    }

    /** Schedules the timer, replacing any earlier setting. */
    public void setAfter(long delayNanos) {
      cancel();
      dueNanos = nanos + Math.max(0, delayNanos);
      if (isSet()) {
        isSoon = delayNanos <= SOON_NANOS;
        (isSoon ? soon : late).add(this, dueNanos, timersSet++);
      }
    }

    /** Schedules the timer, unless it is already due sooner. */
    public void setWithin(long delayNanos) {
      if (nanos + delayNanos < dueNanos) {
        setAfter(delayNanos);
      }
    }

    public void cancel() {
      if (isSet()) {
        (isSoon ? soon : late).remove(this);
        dueNanos = NEVER;
      }
    }

    public boolean isSet() {
      return dueNanos != NEVER;
    }
  }
}
