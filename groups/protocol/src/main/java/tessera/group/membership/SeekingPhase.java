package tessera.group.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.HardState;

/**
 * The phase of a replica that is neither in a view nor in a view change. If the group is working
 * without it, the replica catches up in the background and then asks to join. Otherwise it is a
 * candidate to coordinate the next view change.
 */
final class SeekingPhase implements MembershipPhase {
  private final GroupPeers peers;
  private final HardState hardState;
  private final StateTransferReceiver transferReceiver;
  private final ElectionPolicy election;

  SeekingPhase(
      GroupPeers peers,
      HardState hardState,
      StateTransferReceiver transferReceiver,
      ElectionPolicy election) {
    this.peers = peers;
    this.hardState = hardState;
    this.transferReceiver = transferReceiver;
    this.election = election;
  }

  @Override
  public MembershipPhase step(Next next) {
    Optional<LogEntry.ViewStart> invitation = FlushingPhase.acceptInvitation(peers, hardState);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    if (!isCaughtUp() && peers.self().hasRoom() && transferReceiver.isIdle()) {
      transferReceiver.catchUp(donors());
    }
    return election.due().map(next::coordinate).orElse(this);
  }

  @Override
  public MemberStatus.Activity activity() {
    return isCaughtUp() ? MemberStatus.Activity.READY_TO_JOIN : MemberStatus.Activity.SEEKING;
  }

  /**
   * Whether the replica has caught up with the latest view that a live peer is working in. Catching
   * up with an earlier view is not enough. The later view may even need this replica to supply an
   * entry, which it can do only after it has learned that the entry is safe.
   */
  private boolean isCaughtUp() {
    return transferReceiver.caughtUpView() > 0 && peers.othersAlive(this::isDonor).isEmpty();
  }

  private boolean isDonor(GroupPeer peer) {
    return peer.memberStatus().activity().isSatisfied()
        && peer.memberStatus().workingView() > transferReceiver.caughtUpView();
  }

  /** Returns the peers to catch up from. The sequencer comes last, because it is the busiest. */
  private List<GroupPeer> donors() {
    return peers.othersAlive(this::isDonor).stream()
        .sorted(
            Comparator.comparing(
                peer -> peer.memberStatus().activity() == MemberStatus.Activity.SEQUENCING))
        .toList();
  }
}
