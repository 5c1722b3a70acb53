package tessera.group.membership;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.message.Admissions;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.store.HardState;
import tessera.log.Log;

/**
 * The phase of a replica that has promised a coordinator's view number. It acknowledges nothing
 * more in the old view, sends its report once the promise is on disk, and answers rechecks. The
 * phase ends when the new view appears, or the coordinator is suspected or gives up. A coordinator
 * that gives up shows that in its {@link MemberStatus}.
 */
final class WedgedPhase implements MembershipPhase {
  private final long number;
  private final GroupPeer coordinator;
  private final @Nullable Member proposer;
  private final GroupPeers peers;
  private final HardState hardState;
  private final Log log;
  private final Patience patience;
  private boolean isOver;

  WedgedPhase(long number, GroupPeer coordinator, ReplicaComponents components, Log log) {
    this.number = number;
    this.coordinator = coordinator;
    this.proposer = coordinator.incarnation();
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.log = log;
    this.patience = new Patience(components);
    hardState.promise(number);
    sendAfterSync(components.report(number));
  }

  @Override
  public void onChangeMessage(GroupPeer from, ViewChangeMessage message) {
    if (message instanceof ViewChangeMessage.Recheck recheck
        && from.equals(coordinator)
        && isProposerCurrent()) {
      var answer = new ViewChangeMessage.StillWedged(number, recheck.round());
      if (recheck.carriedOut().equals(Admissions.NONE)) {
        coordinator.send(answer);
      } else {
        hardState.log(recheck.carriedOut());
        sendAfterSync(answer);
      }
    }
  }

  private void sendAfterSync(ViewChangeMessage message) {
    log.afterSync(
        () -> {
          if (!isOver && isProposerCurrent()) {
            coordinator.send(message);
          }
        });
  }

  @Override
  public MembershipPhase step(Next next) {
    Optional<LogEntry.ViewStart> invitation = FlushingPhase.acceptInvitation(peers, hardState);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    MemberStatus memberStatus = coordinator.memberStatus();
    boolean isUnderWay =
        memberStatus.promise() == number
            && memberStatus.activity() == MemberStatus.Activity.CHANGING;
    boolean isAwaited = !coordinator.isSuspected() || patience.outlastsSuspicions();
    return isUnderWay && isProposerCurrent() && isAwaited ? this : next.seek();
  }

  @Override
  public MemberStatus.Activity activity() {
    return MemberStatus.Activity.CHANGING;
  }

  @Override
  public void close() {
    isOver = true;
  }

  /**
   * Another process with the coordinator's name may have proposed the same number with other
   * admissions, and must not take this replica's report for an answer.
   */
  private boolean isProposerCurrent() {
    return Objects.equals(proposer, coordinator.incarnation());
  }
}
