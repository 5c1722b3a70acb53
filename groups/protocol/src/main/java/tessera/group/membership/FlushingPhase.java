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
 * The phase of a replica that a new view names as a member. It fetches the entries that it lacks up
 * to the cut, drops those that conflict with them, and only then logs the view. Because the view is
 * logged last, a crash during the flush never leaves a log that claims a view without holding the
 * entries before it.
 */
final class FlushingPhase implements MembershipPhase {
  private final LogEntry.ViewStart start;
  private final GroupPeers peers;
  private final HardState hardState;
  private final GroupLog groupLog;
  private final StateTransferReceiver transferReceiver;
  private boolean hasAskedMembers;
  private boolean wasDispensable;

  FlushingPhase(LogEntry.ViewStart start, ReplicaComponents components) {
    this.start = start;
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.groupLog = components.groupLog();
    this.transferReceiver = components.transferReceiver();
    hardState.observeView(start.viewNumber());
  }

  /**
   * Finds a view to flush into: one that a peer is working in, that names this incarnation, and
   * whose number is not below this replica's promise. The replica takes over that peer's
   * admissions, because once it is flushed, quorums rely on it to know who has been replaced.
   */
  static Optional<LogEntry.ViewStart> acceptInvitation(GroupPeers peers, HardState hardState) {
    for (GroupPeer peer : peers.all()) {
      LogEntry.ViewStart start = peer.memberStatus().workingIn();
      if (start != null
          && !peer.equals(peers.self())
          && !peer.isSuspected()
          && start.viewNumber() >= hardState.promise()
          && start.view().members().contains(peers.identity())) {
        hardState.adopt(peer.memberStatus().admissions());
        return Optional.of(start);
      }
    }
    return Optional.empty();
  }

  @Override
  public MembershipPhase step(Next next) {
    long number = start.viewNumber();
    if (hardState.promise() > number) {
      return next.seek(); // A server outside the view sent entries of a later view.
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
      // A different entry is safe at this view's position, so a later view has superseded it.
      hardState.observeView(number + 1);
      return next.seek();
    }
    if (wasDispensable && !isDispensable() && transferReceiver.awaitsRoom()) {
      transferReceiver.reset();
    }
    wasDispensable = isDispensable();
    if (transferReceiver.isIdle()) {
      fetch(donors);
    }
    return this;
  }

  long viewNumber() {
    return start.viewNumber();
  }

  /**
   * Returns whether members with room are a majority in the view without this one. Its flush then
   * leaves a full disk's reserve alone, which is needed to free that disk.
   */
  boolean isDispensable() {
    return start.view().configuration().next() == null
        && peers.isMajority(
            peer ->
                !peer.equals(peers.self())
                    && !peer.isSuspected()
                    && peer.hasRoom()
                    && peer.memberStatus().workingView() == start.viewNumber());
  }

  /**
   * Fetches from the view's members and, after each failure, from the servers outside the view. The
   * view's only other member may be unable to read its delivered entries from disk, and it cannot
   * send a snapshot instead, because no second member can confirm the state hash until this replica
   * has joined.
   */
  private void fetch(List<GroupPeer> donors) {
    List<GroupPeer> outsiders =
        hasAskedMembers ? peers.othersAlive(this::isUsableOutsider) : List.of();
    hasAskedMembers = outsiders.isEmpty();
    if (hasAskedMembers) {
      transferReceiver.fetchGap(donors, start.viewNumber(), this::isDispensable);
    } else {
      transferReceiver.catchUp(outsiders);
    }
  }

  /**
   * Requires the same roster, because a server with an earlier one may hold entries that a forced
   * reconfiguration discarded.
   */
  private boolean isUsableOutsider(GroupPeer peer) {
    return peer.isOnRoster()
        && peer.memberStatus().activity().isSeeking()
        && peer.memberStatus().roster().equals(peers.roster());
  }

  @Override
  public MemberStatus.Activity activity() {
    return MemberStatus.Activity.CHANGING;
  }
}
