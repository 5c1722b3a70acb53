package tessera.server.gateway;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tessera.routing.Deadlines;
import tessera.runtime.Clock;

/** One event loop's {@link Deadlines}, all of which share one of its timers. Owned by the loop. */
final class Timekeeper {
  private final long startNanos = System.nanoTime();
  private final Clock clock = new Clock();
  private final Deadlines deadlines = new Deadlines(clock);
  private final ScheduledExecutorService loop;
  private @Nullable Future<?> alarm;
  private long alarmNanos = Clock.NEVER;

  Timekeeper(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  /** Runs the action {@code millis} after {@code nowNanos}, or a little before. */
  Deadlines.Deadline after(long nowNanos, long millis, Runnable action) {
    clock.advance(nowNanos - startNanos, 0);
    Deadlines.Deadline deadline = deadlines.after(TimeUnit.MILLISECONDS.toNanos(millis), action);
    setAlarm();
    return deadline;
  }

  private void setAlarm() {
    if (clock.nextDueNanos() < alarmNanos) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmNanos = clock.nextDueNanos();
      alarm = loop.schedule(this::sweep, alarmNanos - clock.nanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void sweep() {
    alarm = null;
    alarmNanos = Clock.NEVER;
    clock.advance(System.nanoTime() - startNanos, 0);
    Desk.orCrash(clock::runDueTimers);
    setAlarm();
  }
}
