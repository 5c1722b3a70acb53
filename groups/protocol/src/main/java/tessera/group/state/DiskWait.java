package tessera.group.state;

import static java.util.concurrent.TimeUnit.MINUTES;

import tessera.group.schedule.StepTrigger;
import tessera.log.Log;

/**
 * Remembers that the log has failed to create the segments for a response, until it has them.
 *
 * <p>The log's reserve may be complete all the while, and the server then says that it has room.
 * The replica must therefore say itself that it has none. Otherwise its group would let it
 * coordinate, or count on it to install a view, and wait for a flush that cannot end.
 */
final class DiskWait {
  /** After this long the response may be fetched again, because the state may have shrunk. */
  private static final long REFETCH_NANOS = MINUTES.toNanos(5);

  private final Log log;
  private final StepTrigger trigger;
  private final Runnable resume;
  private long neededBytes;
  private long sinceNanos;

  DiskWait(Log log, StepTrigger trigger) {
    this.log = log;
    this.trigger = trigger;
    this.resume = trigger::wake;
  }

  boolean isWaiting() {
    return neededBytes > 0;
  }

  /** Works like {@link Log#reserve}. A wait begins only once a creation has failed. */
  boolean reserve(long bytes) {
    if (log.reserve(bytes)) {
      end();
      return true;
    }
    if (!isWaiting() && log.isDiskFull()) {
      neededBytes = bytes;
      sinceNanos = trigger.nowNanos();
      trigger.wake();
    }
    log.afterRoom(resume);
    return false;
  }

  /** Ends the wait if there is room now. This goes on after the transfer has ended. */
  void step() {
    if (isWaiting() && !reserve(neededBytes) && trigger.isPast(sinceNanos + REFETCH_NANOS)) {
      end();
    }
  }

  private void end() {
    if (isWaiting()) {
      neededBytes = 0;
      trigger.wake();
    }
  }
}
