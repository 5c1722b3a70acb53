package tessera.group.membership;

import java.util.List;
import java.util.Optional;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;

/**
 * Named in a new view: fetches what it lacks up to the cut, drops what disagrees with it, and only
 * then logs the view. A crash on the way leaves a log that still claims no more than it holds.
 */
final class FlushingPhase implements MembershipPhase {
  private final LogEntry.ViewStart start;
  private final GroupPeers peers;
  private final HardState hardState;
  private final GroupLog groupLog;
  private final StateTransferReceiver transferReceiver;
  private boolean hasAskedMembers;

  FlushingPhase(LogEntry.ViewStart start, ReplicaComponents components) {
    this.start = start;
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.groupLog = components.groupLog();
    this.transferReceiver = components.transferReceiver();
    hardState.witness(start.viewNumber());
  }

  /** A view that a peer works in, that names this incarnation, and that no promise forbids. */
  static Optional<LogEntry.ViewStart> invitation(GroupPeers peers, HardState hardState) {
    for (GroupPeer peer : peers.all()) {
      LogEntry.ViewStart start = peer.memberStatus().workingIn();
      if (start != null
          && !peer.equals(peers.self())
          && !peer.isSuspected()
          && start.viewNumber() >= hardState.promise()
          && start.view().members().contains(peers.identity())) {
        return Optional.of(start);
      }
    }
    return Optional.empty();
  }

  @Override
  public MembershipPhase step(Next next) {
    long number = start.viewNumber();
    if (hardState.promise() > number) {
      return next.seek(); // An outsider has given it entries of a later view.
    }
    if (groupLog.lastView() == number) {
      return next.work(start);
    }
    if (groupLog.canAppend(start)) {
      groupLog.append(start);
      return next.work(start);
    }
    List<GroupPeer> donors =
        peers.all().stream()
            .filter(peer -> !peer.isSuspected() && peer.memberStatus().workingView() == number)
            .toList();
    if (donors.isEmpty()) {
      return next.seek();
    }
    if (groupLog.isSafe(start.position())) {
      // Something else is safe in this view's place, so a later view has overtaken it.
      hardState.witness(number + 1);
      return next.seek();
    }
    if (transferReceiver.isIdle()) {
      fetch(donors);
    }
    return this;
  }

  /**
   * After each failure those outside the view get a try. Its only other member may be unable to
   * read what it has delivered, and have nobody to vouch for a snapshot until this one is in.
   */
  private void fetch(List<GroupPeer> donors) {
    List<GroupPeer> outsiders =
        hasAskedMembers ? peers.othersAlive(this::isSoundOutsider) : List.of();
    hasAskedMembers = outsiders.isEmpty();
    if (hasAskedMembers) {
      transferReceiver.fetchView(donors, start.viewNumber());
    } else {
      transferReceiver.catchUp(outsiders);
    }
  }

  /** One that goes by an earlier roster may hold an order that a decree gave up. */
  private boolean isSoundOutsider(GroupPeer peer) {
    return peer.isOnRoster()
        && peer.memberStatus().activity().isSeeking()
        && peer.memberStatus().roster().equals(peers.roster());
  }

  @Override
  public MemberStatus.Activity activity() {
    return MemberStatus.Activity.CHANGING;
  }
}
