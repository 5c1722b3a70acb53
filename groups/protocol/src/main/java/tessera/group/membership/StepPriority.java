package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.PendingMulticasts;

/**
 * Decides whether a replica's work is high priority, which it is when a client is waiting for the
 * group. One server failure starts thousands of view changes at once, and the high-priority ones go
 * first in the {@link tessera.group.schedule.StepScheduler} and the {@link
 * tessera.group.peer.MembershipBatcher}. The member that has the client tells the others in its
 * member status. Priority affects only latency, never correctness.
 */
public final class StepPriority {
  /** A client that was refused asks again well within this time. */
  private static final long WANTED_NANOS = SECONDS.toNanos(1);

  private final GroupPeers peers;
  private final PendingMulticasts pendingMulticasts;
  private final ReadBarriers barriers;
  private final ReplicaAvailability availability;
  private final StepTrigger trigger;
  private long wantedUntilNanos;

  public StepPriority(
      GroupPeers peers,
      PendingMulticasts pendingMulticasts,
      ReadBarriers barriers,
      ReplicaAvailability availability,
      StepTrigger trigger) {
    this.trigger = trigger;
    this.peers = peers;
    this.pendingMulticasts = pendingMulticasts;
    this.barriers = barriers;
    this.availability = availability;
  }

  /** See {@link tessera.group.api.Group#onWanted}. Nobody waits if the group works elsewhere. */
  public void onWanted() {
    if (!availability.isAbsent()) {
      boolean wasWanted = isWanted();
      wantedUntilNanos = trigger.nowNanos() + WANTED_NANOS;
      if (!wasWanted) {
        trigger.wake();
      }
    }
  }

  private boolean isWanted() {
    return trigger.nowNanos() < wantedUntilNanos
        && !peers.self().memberStatus().activity().isSatisfied();
  }

  /** Whether a multicast or a read is waiting at this replica. */
  public boolean hasRequests() {
    return !pendingMulticasts.isEmpty() || barriers.latest() != 0;
  }

  /** Whether a client is waiting for this replica, or its view change is overdue. */
  boolean isAwaited() {
    return hasRequests() || isWanted() || availability.isOverdue();
  }

  /** Whether something is waiting at this replica, or at another member that it may be delaying. */
  public boolean isHighPriority() {
    for (GroupPeer peer : peers.all()) {
      if (peer.memberStatus().isHighPriority() && !peer.isSuspected()) {
        return true;
      }
    }
    return isAwaited();
  }
}
