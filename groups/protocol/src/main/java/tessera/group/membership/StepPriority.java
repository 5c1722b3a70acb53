package tessera.group.membership;

import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.store.PendingMulticasts;

/**
 * Knows whether anybody waits for a group. A failure starts thousands of view changes at once, and
 * those that hold up a client go first: in the {@link tessera.group.schedule.StepScheduler}, and in
 * the {@link tessera.group.peer.MembershipBatcher}. The member that has the client tells the others
 * in its standing. Only speed depends on any of this.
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

  /** Whether somebody waits for this very replica. */
  boolean isAwaited() {
    return !pendingMulticasts.isEmpty() || barriers.latest() != 0 || availability.isOverdue();
  }

  /** Whether somebody waits for it, or for a member that it may be holding up. */
  public boolean isPressed() {
    for (GroupPeer peer : peers.all()) {
      if (peer.memberStatus().isPressed() && !peer.isSuspected()) {
        return true;
      }
    }
    return isAwaited();
  }
}
