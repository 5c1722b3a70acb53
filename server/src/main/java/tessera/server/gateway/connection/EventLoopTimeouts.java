package tessera.server.gateway.connection;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * One event loop's {@link TimeoutQueue}, whose timeouts all share a single Netty timer. That loop
 * owns it.
 */
final class EventLoopTimeouts {
  private final long startNanos = System.nanoTime();
  private final Clock clock = new Clock();
  private final TimeoutQueue deadlines = new TimeoutQueue(clock);
  private final ScheduledExecutorService loop;
  private @Nullable Future<?> alarm;
  private long alarmNanos = Clock.NEVER;

  EventLoopTimeouts(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  /** Makes the deadline fall {@code millis} after {@code nowNanos}, or a little before. */
  void schedule(TimeoutQueue.Deadline deadline, long nowNanos, long millis) {
    clock.advance(nowNanos - startNanos, 0);
    deadlines.schedule(deadline, clock.nanos() + TimeUnit.MILLISECONDS.toNanos(millis));
    setAlarm();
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
    ServiceBridge.orCrash(clock::runDueTimers);
    setAlarm();
  }
}
