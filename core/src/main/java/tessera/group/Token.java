package tessera.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/**
 * Decides whether a sequencer keeps the ordering token, and to whom it goes if not.
 *
 * <p>It leaves a server that is full, slow or leaving. Otherwise a quiet group's token belongs at
 * home, on the roster's first server, and a busy one's wherever the {@link Balancer} finds room for
 * it.
 */
final class Token implements Balancer.Burden {
  /** A member this near to the end of the order can take the token without a pause. */
  private static final int LEVEL_ENTRIES = 256;

  /** Long enough for the balancer to find out whether a token that has just come is busy. */
  private static final long TRIAL_NANOS = 3 * Balancer.WINDOW_NANOS;

  /** So that a lull does not send a busy token home and back. */
  private static final long STAY_NANOS = SECONDS.toNanos(5);

  private final Seats seats;
  private final OrderedMulticast multicast;
  private final Holdings holdings;
  private final Site site;

  private long turn;
  private long stayUntilNanos;
  private long homecomingNanos = Clock.NEVER;
  private @Nullable Peer lighter;

  Token(Seats seats, OrderedMulticast multicast, Holdings holdings, Site site) {
    this.seats = seats;
    this.multicast = multicast;
    this.holdings = holdings;
    this.site = site;
  }

  /** For its holder. False while it waits for a member to catch up and take it. */
  boolean step() {
    Waker waker = holdings.waker();
    long tokenPosition = holdings.transcript().tokenPosition();
    if (turn != tokenPosition) {
      turn = tokenPosition;
      stayUntilNanos = waker.nowNanos() + TRIAL_NANOS;
      homecomingNanos = Clock.NEVER;
      lighter = null;
    }
    Peer self = holdings.peers().self();
    boolean mustGo = !self.hasRoom() || holdings.succession().isLeaving(self);
    boolean isSettled = true;
    for (Peer peer : holdings.peers().all()) {
      boolean isRelief =
          self.isSlow() && (peer.isSteady() || (!peer.isSlow() && !hasSteadyTaker()));
      if (isFit(peer)
          && (mustGo
              || isRelief
              || peer.equals(lighter)
              || (peer.rank() == 0 && isHomecomingDue(peer)))) {
        // A slow server hears acknowledgements late, so that nobody ever looks level to it.
        boolean isReady =
            isLevel(peer) || (isRelief && multicast.syncedBy(seats.of(peer)) >= tokenPosition);
        // One that has just woken listens first: the token may have long been another's.
        if (isReady && !peer.isOverdue()) {
          multicast.passToken(seats.of(peer));
          site.counters().tokensPassed.increment();
          waker.wake();
          return false;
        }
        isSettled = false;
      }
    }
    return isSettled;
  }

  @Override
  public List<ServerId> onBusy() {
    stayUntilNanos = holdings.waker().nowNanos() + STAY_NANOS;
    lighter = null;
    if (holdings.peers().self().standing().workingView() != seats.viewNumber()
        || !multicast.holdsToken()) {
      return List.of();
    }
    return holdings
        .peers()
        .othersAlive(peer -> isFit(peer) && peer.isSteady() && isLevel(peer))
        .stream()
        .map(Peer::server)
        .toList();
  }

  @Override
  public void moveTo(ServerId taker) {
    lighter = holdings.peers().find(taker);
    holdings.waker().wake();
  }

  /**
   * After a bad spell there may be none for a minute, and any other is then better than a slow one.
   */
  private boolean hasSteadyTaker() {
    return holdings.peers().all().stream().anyMatch(peer -> isFit(peer) && peer.isSteady());
  }

  private boolean isHomecomingDue(Peer home) {
    Waker waker = holdings.waker();
    if (!home.isSteady() || !waker.isPast(stayUntilNanos)) {
      homecomingNanos = Clock.NEVER;
      return false;
    }
    if (homecomingNanos == Clock.NEVER) {
      homecomingNanos = site.homecomings().book(waker.nowNanos());
    }
    return waker.isPast(homecomingNanos);
  }

  private boolean isFit(Peer peer) {
    int seat = seats.of(peer);
    return seat >= 0
        && seats.isListening(seat)
        && seats.votes(seat)
        && peer.isAlive()
        && peer.hasRoom()
        && peer.standing().reach() == Reach.ENOUGH
        && peer.standing().mood() == Standing.Mood.CONTENT
        && !holdings.succession().isLeaving(peer);
  }

  private boolean isLevel(Peer peer) {
    Transcript transcript = holdings.transcript();
    return multicast.syncedBy(seats.of(peer))
        >= Math.max(transcript.tokenPosition(), transcript.last() - LEVEL_ENTRIES);
  }
}
