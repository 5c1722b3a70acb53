package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.message.LogEntry;
import tessera.group.message.LogTrust;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.runtime.Clock;

/** Works out what a replica may tell clients it is good for (promises 5 and 6). */
public final class ReplicaAvailability {
  /** Longer than a failover takes, and short enough to refuse within 2 s of a cut. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1200);

  /** A view change that nobody waits for must still end before it would be taken for a stall. */
  private static final long LEISURE_NANOS = MILLISECONDS.toNanos(900);

  private final GroupPeers peers;
  private final DivergenceDetector divergenceDetector;
  private final StepTrigger trigger;
  private boolean hasCaughtUp;
  private long troubledSinceNanos = Clock.NEVER;
  private boolean isChanging;
  private boolean seesGroupAtWork;

  public ReplicaAvailability(
      GroupPeers peers, DivergenceDetector divergenceDetector, StepTrigger trigger) {
    this.peers = peers;
    this.divergenceDetector = divergenceDetector;
    this.trigger = trigger;
  }

  /** The replica's status, given whether it is delivering in a view. */
  public Group.Status assess(boolean isDelivering) {
    hasCaughtUp |= isDelivering;
    isChanging = false;
    boolean isWell = isDelivering && peers.self().memberStatus().activity().isSatisfied();
    troubledSinceNanos = isWell ? Clock.NEVER : Math.min(troubledSinceNanos, trigger.nowNanos());
    seesGroupAtWork = isWell || isLeftOut();
    if (divergenceDetector.isInDoubt()) {
      return Group.Status.DIVERGED;
    }
    if (!hasCaughtUp) {
      return Group.Status.CATCHING_UP;
    }
    if (isWell) {
      return Group.Status.MEMBER;
    }
    boolean hasHope = !peers.self().isSuspected() && peers.isMajority(peer -> !peer.isSuspected());
    isChanging =
        hasHope
            && !isLeftOut()
            && !(trigger.isPast(troubledSinceNanos + LEISURE_NANOS)
                && trigger.isPast(troubledSinceNanos + PATIENCE_NANOS));
    seesGroupAtWork |= isChanging;
    return isChanging ? Group.Status.CHANGING_VIEW : Group.Status.STALLED;
  }

  /** Whether, when last assessed, the group was at work, with this replica or without it. */
  public boolean seesGroupAtWork() {
    return seesGroupAtWork;
  }

  /** Whether it has been between views for nearly as long as it may. */
  boolean isOverdue() {
    return isChanging && trigger.nowNanos() - troubledSinceNanos >= LEISURE_NANOS;
  }

  /** Getting back in is paced, and may take seconds. Meanwhile the others can serve at once. */
  private boolean isLeftOut() {
    return worksWithoutUsAfter(peers.self().memberStatus().lastView());
  }

  private boolean worksWithoutUsAfter(long view) {
    if (!peers.self().memberStatus().activity().isSeeking()) {
      return false;
    }
    for (GroupPeer peer : peers.all()) {
      LogEntry.ViewStart theirs = peer.memberStatus().workingIn();
      if (theirs != null
          && theirs.viewNumber() > view
          && peer.memberStatus().activity().isSatisfied()
          && !theirs.view().members().contains(peers.identity())) {
        return true;
      }
    }
    return false;
  }

  /** Whether the group works in a view that this incarnation is not in, though it should be. */
  public boolean isAbsent() {
    return peers.self().isOnRoster() && worksWithoutUsAfter(0);
  }

  public List<ServerId> waitingFor() {
    return peers.all().stream()
        .filter(
            peer ->
                !peer.isAlive()
                    || (peer.isOnRoster() && peer.memberStatus().voter().trust() == LogTrust.NONE))
        .map(GroupPeer::server)
        .toList();
  }
}
