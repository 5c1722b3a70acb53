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
 * In no view, and in no view change. If the group works without this replica, it catches up in the
 * background and asks to join; if not, it stands as a candidate.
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
    Optional<LogEntry.ViewStart> invitation = FlushingPhase.invitation(peers, hardState);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    if (!isLevel() && peers.self().hasRoom() && transferReceiver.isIdle()) {
      transferReceiver.catchUp(donors());
    }
    return election.due().map(next::coordinate).orElse(this);
  }

  @Override
  public MemberStatus.Activity activity() {
    return isLevel() ? MemberStatus.Activity.READY_TO_JOIN : MemberStatus.Activity.SEEKING;
  }

  /**
   * Having caught up with one view says nothing of a later one. That view may even depend on this
   * replica to hand on an entry, which it can do only once it has learned that the entry is safe.
   */
  private boolean isLevel() {
    return transferReceiver.levelView() > 0 && peers.othersAlive(this::isDonor).isEmpty();
  }

  private boolean isDonor(GroupPeer peer) {
    return peer.memberStatus().activity().isSatisfied()
        && peer.memberStatus().workingView() > transferReceiver.levelView();
  }

  /** The sequencer comes last: it has the most to do. */
  private List<GroupPeer> donors() {
    return peers.othersAlive(this::isDonor).stream()
        .sorted(
            Comparator.comparing(
                peer -> peer.memberStatus().activity() == MemberStatus.Activity.SEQUENCING))
        .toList();
  }
}
