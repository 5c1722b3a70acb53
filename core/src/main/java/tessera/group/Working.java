package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.base.Invariants.invariant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Clock;

/**
 * In a view. The member goes on working even while it would welcome another, since only a promise
 * ends its part in this one. The sequencer also looks after the view: it admits joiners, drops the
 * members that are gone, changes the roster, and passes the token.
 */
final class Working implements Phase {

  /** How long a new view is left alone by changes that can wait. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(250);

  /** Long enough for news of a disk to reach everyone, and for the token to leave a full one. */
  private static final long STARVATION_NANOS = MILLISECONDS.toNanos(500);

  private final Entry.ViewStart start;
  private final Seats seats;
  private final Holdings holdings;
  private final Peers peers;
  private final Candidacy candidacy;
  private final Site site;
  private final OrderedMulticast multicast;
  private final Token token;
  private final Balancer.Tally tally;
  private final long settledNanos;
  private @Nullable Pace changePace;
  private long changeNanos = Clock.NEVER;
  private long starvedSinceNanos = Clock.NEVER;
  private boolean isRoutine;

  Working(Entry.ViewStart start, Holdings holdings, Candidacy candidacy, Site site) {
    this.start = start;
    this.holdings = holdings;
    this.peers = holdings.peers();
    this.candidacy = candidacy;
    this.site = site;
    this.seats = new Seats(start.view(), peers);
    this.multicast = new OrderedMulticast(start.position(), seats, holdings, site);
    this.token = new Token(seats, multicast, holdings, site);
    this.tally = site.balancer().tally(token);
    this.settledNanos = holdings.waker().nowNanos() + SETTLE_NANOS;
    invariant(holdings.credentials().promise() <= start.viewNumber(), "a promise is kept");
    holdings.credentials().onFlushed(start.viewNumber());
  }

  Entry.ViewStart start() {
    return start;
  }

  /** Whether it has delivered the view, and is not left behind in it by a full disk. */
  boolean isDelivering() {
    return holdings.transcript().deliveredPosition() >= start.position()
        && (peers.self().hasRoom() || !multicast.isBehind());
  }

  /** False if the message does not belong to this view. */
  boolean onMessage(Neighbours.@Nullable Neighbour from, ViewMessage message) {
    int seat = seats.of(from);
    if (seat < 0 || message.view() != seats.viewNumber()) {
      return false;
    }
    multicast.onMessage(seat, message);
    return true;
  }

  /** False if it does not belong to this view. */
  boolean onProgress(Neighbours.@Nullable Neighbour from, Progress progress) {
    int seat = seats.of(from);
    if (seat < 0 || progress.view() != seats.viewNumber()) {
      return false;
    }
    multicast.onProgress(seat, progress);
    return true;
  }

  @Nullable ViewMessage poll(Peer to) {
    int seat = seats.of(to);
    return seat < 0 ? null : multicast.poll(seat);
  }

  /** A bulletin is leaving for that peer, and an acknowledgement may have waited for it. */
  void announceTo(Peer peer) {
    int seat = seats.of(peer);
    if (seat >= 0) {
      multicast.announceTo(seat);
    }
  }

  /** Whether the last full step left nothing open that the view's own traffic could settle. */
  boolean isRoutine() {
    return isRoutine;
  }

  /** Takes up what has changed in the peers. It must come before a full step. */
  void review() {
    seats.review();
  }

  void beforeDelivery() {
    long ordered = multicast.beforeDelivery();
    if (ordered > 0) {
      tally.add(ordered);
    }
  }

  void afterDelivery() {
    multicast.afterDelivery();
  }

  void shed() {
    multicast.shed();
  }

  long stablePosition() {
    return multicast.stablePosition();
  }

  @Override
  public Phase step(Next next) {
    isRoutine = false;
    if (start.view().roster().epoch() < peers.roster().epoch()) {
      // Only a later view can have brought that roster in.
      holdings.credentials().witness(start.viewNumber() + 1);
      return next.seek();
    }
    beforeDelivery();
    if (holdings.audit().hasDiverged() && holdings.fetcher().isIdle()) {
      holdings
          .fetcher()
          .rebuild(
              peers.othersAlive(peer -> peer.standing().workingView() == start.viewNumber()),
              start.viewNumber());
    }
    starvedSinceNanos =
        isStarvedNeedlessly()
            ? Math.min(starvedSinceNanos, holdings.waker().nowNanos())
            : Clock.NEVER;
    Standing.Mood mood = mood();
    if (mood.isSeeking()) {
      return candidacy.due().map(next::coordinate).orElse(this);
    }
    candidacy.withdraw();
    if (!holdings.transcript().isSafe(start.position())) {
      return mood == Standing.Mood.SEQUENCING ? admitBeforeInstalled(next) : this;
    }
    candidacy.onInstalled();
    if (mood != Standing.Mood.SEQUENCING) {
      isRoutine = peers.self().hasRoom();
      return this;
    }
    if (start.view().roster().epoch() == peers.roster().epoch() && isChangeDue()) {
      Roster successor = dueRoster();
      List<Peer> invited = invitees(successor);
      if (peers.couldFormQuorum(invited, false)) {
        return successor == null ? next.coordinate(invited) : next.reconfigure(invited, successor);
      }
    }
    isRoutine = token.step() && peers.self().hasRoom();
    return this;
  }

  /**
   * A member that the view needs may flush slowly, or be unable to. A joiner has caught up already
   * and can take that member's place in the majority, so it does not wait for the view.
   *
   * <p>The server that this view removes does not count. The next view would leave it out as well,
   * so it would ask again and again, and each time the slow flush would begin anew.
   */
  private Phase admitBeforeInstalled(Next next) {
    Roster latest = start.view().roster();
    boolean hasJoiner =
        peers.all().stream()
            .anyMatch(
                peer -> peer.isOnRoster() && latest.contains(peer.server()) && isJoiner(peer));
    if (!hasJoiner || !isChangeDue()) {
      return this;
    }
    List<Peer> invited = invitees(latest);
    return peers.couldFormQuorum(invited, false) ? next.coordinate(invited) : this;
  }

  private List<Peer> invitees(@Nullable Roster successor) {
    return peers.alive(peer -> isWelcome(peer, successor) && (isPresent(peer) || isJoiner(peer)));
  }

  @Override
  public Standing.Mood mood() {
    int sequencer = holdings.transcript().sequencer();
    if (!seats.isPresent(seats.own()) || !seats.isPresent(sequencer)) {
      return Standing.Mood.SEEKING;
    }
    int present = seats.where(seats::isPresent);
    boolean hasMajority =
        holdings.transcript().isSafe(start.position())
            ? seats.isMajority(present)
            : seats.canInstall(present);
    if (sequencer == seats.own()) {
      return hasMajority && !hasStarvedTooLong() ? Standing.Mood.SEQUENCING : Standing.Mood.SEEKING;
    }
    if (isTokenStranded(sequencer) || hasStarvedTooLong()) {
      return Standing.Mood.SEEKING;
    }
    // A sequencer that answers is still missed if it says that it has no majority.
    Standing theirs = seats.peer(sequencer).standing();
    if (theirs.promise() == start.viewNumber() && theirs.mood().isSeeking()) {
      return Standing.Mood.SEEKING;
    }
    return hasMajority ? Standing.Mood.CONTENT : Standing.Mood.SECLUDED;
  }

  @Override
  public void close() {
    multicast.close();
  }

  /** A taker whose disk has filled since the pass cannot log it, and so cannot pass it on. */
  private boolean isTokenStranded(int taker) {
    long passPosition = holdings.transcript().tokenPosition();
    return passPosition > start.position()
        && !seats.peer(taker).hasRoom()
        && multicast.syncedBy(taker) < passPosition;
  }

  /** A starved sequencer still serves reads, so it is left alone unless another could do better. */
  private boolean isStarvedNeedlessly() {
    return seats.peer(holdings.transcript().sequencer()).standing().reach() == Reach.STARVED
        && !peers
            .alive(peer -> peer.isOnRoster() && peer.standing().reach() == Reach.ENOUGH)
            .isEmpty();
  }

  private boolean hasStarvedTooLong() {
    return starvedSinceNanos != Clock.NEVER
        && holdings.waker().isPast(starvedSinceNanos + STARVATION_NANOS);
  }

  private boolean isPresent(Peer peer) {
    int seat = seats.of(peer);
    return seat >= 0 && seats.isPresent(seat);
  }

  private boolean isJoiner(Peer peer) {
    return peer.isAlive()
        && peer.standing().mood() == Standing.Mood.READY_TO_JOIN
        && !isPresent(peer);
  }

  private static boolean isWelcome(Peer peer, @Nullable Roster successor) {
    return peer.isOnRoster() || (successor != null && successor.contains(peer.server()));
  }

  private @Nullable Roster dueRoster() {
    return holdings.succession().dueRoster(this::isPresent, this::isJoiner);
  }

  private boolean isChangeDue() {
    Pace pace =
        needsOtherMembers() ? site.optionalChanges() : hasGoneMember() ? site.dismissals() : null;
    if (pace == null || !pace.equals(changePace)) {
      changePace = pace;
      changeNanos = Clock.NEVER;
    }
    if (pace == null) {
      return false;
    }
    Waker waker = holdings.waker();
    if (changeNanos == Clock.NEVER && waker.isPast(settledNanos)) {
      changeNanos = pace.book(waker.nowNanos());
    }
    return changeNanos != Clock.NEVER && waker.isPast(changeNanos);
  }

  /** A member that is merely silent costs nothing, since the majority carries on without it. */
  private boolean hasGoneMember() {
    for (Peer peer : peers.all()) {
      if (peer.isGone() && seats.includes(peer)) {
        return true;
      }
    }
    return false;
  }

  private boolean needsOtherMembers() {
    for (Peer peer : peers.all()) {
      if (peer.isOnRoster() ? isJoiner(peer) : seats.includes(peer)) {
        return true;
      }
    }
    return dueRoster() != null;
  }
}
