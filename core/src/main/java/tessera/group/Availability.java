package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/** Works out what a replica may tell clients it is good for (promises 5 and 6). */
final class Availability {
  /** Longer than a failover takes, and short enough to refuse within 2 s of a cut. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1200);

  private final Peers peers;
  private final Audit audit;
  private final Waker waker;
  private boolean hasCaughtUp;
  private long troubledSinceNanos = Clock.NEVER;

  Availability(Peers peers, Audit audit, Waker waker) {
    this.peers = peers;
    this.audit = audit;
    this.waker = waker;
  }

  /** The replica's status, given whether it is delivering in a view. */
  Group.Status assess(boolean isDelivering) {
    hasCaughtUp |= isDelivering;
    boolean isWell = isDelivering && peers.self().standing().mood().isSatisfied();
    troubledSinceNanos = isWell ? Clock.NEVER : Math.min(troubledSinceNanos, waker.nowNanos());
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
    return hasHope && !isLeftOut() && !waker.isPast(troubledSinceNanos + PATIENCE_NANOS)
        ? Group.Status.CHANGING_VIEW
        : Group.Status.STALLED;
  }

  /** Getting back in is paced, and may take seconds. Meanwhile the others can serve at once. */
  private boolean isLeftOut() {
    if (!peers.self().standing().mood().isSeeking()) {
      return false;
    }
    for (Peer peer : peers.all()) {
      Entry.ViewStart theirs = peer.standing().workingIn();
      if (theirs != null
          && theirs.viewNumber() > peers.self().standing().lastView()
          && peer.standing().mood().isSatisfied()
          && !theirs.view().members().contains(peers.identity())) {
        return true;
      }
    }
    return false;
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
