package tessera.group.membership;

import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.store.PendingMulticasts;

/**
 * Decides whether a replica's work is high priority, which it is when a client is waiting for the
 * group. One server failure starts thousands of view changes at once, and the high-priority ones go
 * first in the {@link tessera.group.schedule.StepScheduler} and the {@link
 * tessera.group.peer.MembershipBatcher}. The member that has the client tells the others in its
 * member status. Priority affects only latency, never correctness.
 */
public final class StepPriority {
  private final GroupPeers peers;
  private final PendingMulticasts pendingMulticasts;
  private final ReadBarriers barriers;
  private final ReplicaAvailability availability;

  public StepPriority(
      GroupPeers peers,
      PendingMulticasts pendingMulticasts,
      ReadBarriers barriers,
      ReplicaAvailability availability) {
    this.peers = peers;
    this.pendingMulticasts = pendingMulticasts;
    this.barriers = barriers;
    this.availability = availability;
  }

  /** Whether a multicast or a read is waiting at this replica, or its view change is overdue. */
  boolean isAwaited() {
    return !pendingMulticasts.isEmpty() || barriers.latest() != 0 || availability.isOverdue();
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
