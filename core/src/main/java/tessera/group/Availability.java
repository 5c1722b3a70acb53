package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/** Works out what a replica may tell clients it is good for (promises 5 and 6). */
final class Availability {
  /** Longer than a failover takes, and short enough to refuse within 2 s of a cut. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1200);

  /** A view change that nobody waits for must still end before it would be taken for a stall. */
  private static final long LEISURE_NANOS = MILLISECONDS.toNanos(900);

  private final Peers peers;
  private final Audit audit;
  private final Waker waker;
  private boolean hasCaughtUp;
  private long troubledSinceNanos = Clock.NEVER;
  private boolean isChanging;
  private boolean seesGroupAtWork;

  Availability(Peers peers, Audit audit, Waker waker) {
    this.peers = peers;
    this.audit = audit;
    this.waker = waker;
  }

  /** The replica's status, given whether it is delivering in a view. */
  Group.Status assess(boolean isDelivering) {
    hasCaughtUp |= isDelivering;
    isChanging = false;
    boolean isWell = isDelivering && peers.self().standing().mood().isSatisfied();
    troubledSinceNanos = isWell ? Clock.NEVER : Math.min(troubledSinceNanos, waker.nowNanos());
    seesGroupAtWork = isWell || isLeftOut();
    if (audit.isInDoubt()) {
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
            && !(waker.isPast(troubledSinceNanos + LEISURE_NANOS)
                && waker.isPast(troubledSinceNanos + PATIENCE_NANOS));
    seesGroupAtWork |= isChanging;
    return isChanging ? Group.Status.CHANGING_VIEW : Group.Status.STALLED;
  }

  /** Whether, when last assessed, the group was at work, with this replica or without it. */
  boolean seesGroupAtWork() {
    return seesGroupAtWork;
  }

  /** Whether it has been between views for nearly as long as it may. */
  boolean isOverdue() {
    return isChanging && waker.nowNanos() - troubledSinceNanos >= LEISURE_NANOS;
  }

  /** Getting back in is paced, and may take seconds. Meanwhile the others can serve at once. */
  private boolean isLeftOut() {
    return worksWithoutUsAfter(peers.self().standing().lastView());
  }

  private boolean worksWithoutUsAfter(long view) {
    if (!peers.self().standing().mood().isSeeking()) {
      return false;
    }
    for (Peer peer : peers.all()) {
      Entry.ViewStart theirs = peer.standing().workingIn();
      if (theirs != null
          && theirs.viewNumber() > view
          && peer.standing().mood().isSatisfied()
          && !theirs.view().members().contains(peers.identity())) {
        return true;
      }
    }
    return false;
  }

  /** Whether the group works in a view that this incarnation is not in, though it should be. */
  boolean isAbsent() {
    return peers.self().isOnRoster() && worksWithoutUsAfter(0);
  }

  List<ServerId> waitingFor() {
    return peers.all().stream()
        .filter(
            peer ->
                !peer.isAlive()
                    || (peer.isOnRoster() && peer.standing().witness().trust() == Trust.NONE))
        .map(Peer::server)
        .toList();
  }
}
