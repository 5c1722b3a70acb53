package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Clock;

/**
 * Takes memory back from a replica that delivers nothing, so that a sick group hurts no other. What
 * it has logged is stowed, and its own messages are given up: their clients will send them again.
 *
 * <p>This happens only while memory is tight, and yet nobody need be woken when it becomes so. Of
 * the replicas that kept what they had, the last to look counted all the others, and found room.
 */
final class Standstill {
  /** Longer than any failover, for a group that stands still for some reason other than a stall. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1500);

  private final Transcript transcript;
  private final Outbox outbox;
  private final Audit audit;
  private final Application application;
  private final Site site;
  private final Waker waker;
  private long position;
  private long sinceNanos = Clock.NEVER;

  Standstill(Holdings holdings, Application application, Site site) {
    this.transcript = holdings.transcript();
    this.outbox = holdings.outbox();
    this.audit = holdings.audit();
    this.waker = holdings.waker();
    this.application = application;
    this.site = site;
  }

  /** Called after delivery. True if the replica should let go of whatever else it can. */
  boolean step(boolean isStalled) {
    boolean isStuck = isStuck(isStalled);
    // A diverged replica needs the entries after its new snapshot at hand, to log them with it.
    if (!audit.hasDiverged()) {
      if (isStuck || site.memory().isOverdrawn()) {
        transcript.stow();
      }
      transcript.unstow(site.settings().batchBytes(), waker);
    }
    if (isStuck && outbox.hasAnyFor(Multicast.Audience.APPLICATION)) {
      outbox.startAfresh();
      application.onGivenUp();
    }
    return isStuck;
  }

  private boolean isStuck(boolean isStalled) {
    boolean isTight = site.memory().isTight();
    long delivered = transcript.deliveredPosition();
    if (!isTight || (outbox.isEmpty() && delivered == transcript.last())) {
      sinceNanos = Clock.NEVER;
      return isTight && isStalled;
    }
    if (delivered != position || sinceNanos == Clock.NEVER) {
      position = delivered;
      sinceNanos = waker.nowNanos();
    }
    return isStalled || waker.isPast(sinceNanos + PATIENCE_NANOS);
  }
}
