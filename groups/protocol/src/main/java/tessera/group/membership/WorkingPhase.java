package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.QuorumReachability;
import tessera.group.order.OrderedMulticast;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.BurstLimiter;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.runtime.Clock;

/**
 * The phase of a replica that is a member of a view and runs {@link OrderedMulticast} in it. A
 * member keeps working even while it wants a new view, because only a higher promise ends its
 * participation in this one. The sequencer also maintains the view: it admits joiners, drops
 * members that are gone, changes the roster, and passes the token.
 */
public final class WorkingPhase implements MembershipPhase {

  /** How long view changes that are not urgent are postponed after a new view starts. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(250);

  /**
   * How long a sequencer that is starved of disk space is tolerated. This is long enough for every
   * member to learn of a full disk, and for the token to leave that server.
   */
  private static final long STARVATION_NANOS = MILLISECONDS.toNanos(500);

  /**
   * How long the first proposal of a roster waits for the server that it adds. Somewhat later the
   * view would be installed without that server, which would then count as a lost disk. A second
   * proposal lets that happen, since the server has then shown that it is only slow.
   */
  private static final long NEWCOMER_TRIAL_NANOS = MILLISECONDS.toNanos(150);

  private final LogEntry.ViewStart start;
  private final ViewMembers viewMembers;
  private final ReplicaComponents components;
  private final GroupPeers peers;
  private final ElectionPolicy election;
  private final RosterProposal rosterProposal;
  private final GroupResources resources;
  private final OrderedMulticast multicast;
  private final TokenPolicy tokenPolicy;
  private final long beganNanos;

  /** The limiter that has given this replica its turn for the view change that it wants. */
  private @Nullable BurstLimiter turnGiver;

  private long starvedSinceNanos = Clock.NEVER;
  private boolean isRoutine;

  WorkingPhase(
      LogEntry.ViewStart start,
      ReplicaComponents components,
      ElectionPolicy election,
      RosterProposal rosterProposal,
      GroupResources resources) {
    this.start = start;
    this.components = components;
    this.peers = components.peers();
    this.election = election;
    this.rosterProposal = rosterProposal;
    this.resources = resources;
    this.viewMembers = new ViewMembers(start.view(), peers);
    this.multicast =
        new OrderedMulticast(start.position(), viewMembers, components.forOrdering(), resources);
    this.tokenPolicy = new TokenPolicy(viewMembers, multicast, components, resources);
    multicast.chargeTo(tokenPolicy);
    this.beganNanos = components.trigger().nowNanos();
    invariant(components.hardState().promise() <= start.viewNumber(), "a promise is kept");
    components.hardState().onFlushed(start.view());
  }

  LogEntry.ViewStart start() {
    return start;
  }

  /**
   * Whether the replica has delivered this view, and has not fallen behind because its disk is full
   * or it lacks memory.
   */
  public boolean isDelivering() {
    return components.groupLog().deliveredPosition() >= start.position()
        && !peers.self().memberStatus().lacksMemory()
        && (peers.self().hasRoom() || !multicast.isBehind());
  }

  /**
   * Sends any deferred acknowledgement to the peer. It is called when a membership batch is about
   * to be sent there.
   */
  public void announceTo(GroupPeer peer) {
    int memberIndex = viewMembers.of(peer);
    if (memberIndex >= 0) {
      multicast.announceTo(memberIndex);
    }
  }

  /**
   * Whether the last full step left no membership decision pending that ordinary traffic in the
   * view could affect. If so, such traffic needs only a routine step, which skips the membership
   * protocol.
   */
  public boolean isRoutine() {
    return isRoutine;
  }

  /** Refreshes the cached state of the view's members. It must be called before a full step. */
  public void review() {
    viewMembers.review();
  }

  public OrderedMulticast multicast() {
    return multicast;
  }

  @Override
  public MembershipPhase step(Next next) {
    isRoutine = false;
    if (start.view().roster().epoch() < peers.roster().epoch()
        || viewMembers.hasReconnectedMember()) {
      // Only a later view can have installed that roster, or can mend a broken stream.
      components.hardState().observeView(start.viewNumber() + 1);
      return next.seek();
    }
    multicast.beforeDelivery();
    if (components.divergenceDetector().hasDiverged() && components.transferReceiver().isIdle()) {
      components
          .transferReceiver()
          .rebuild(
              peers.othersAlive(peer -> peer.memberStatus().workingView() == start.viewNumber()),
              start.viewNumber());
    }
    starvedSinceNanos =
        isStarvedNeedlessly()
            ? Math.min(starvedSinceNanos, components.trigger().nowNanos())
            : Clock.NEVER;
    if (shouldWithdrawRoster()) {
      return next.coordinate(invitees(null));
    }
    MemberStatus.Activity activity = activity();
    if (activity.isSeeking()) {
      return election.due().map(next::coordinate).orElse(this);
    }
    election.withdraw();
    if (!components.groupLog().isSafe(start.position())) {
      return activity == MemberStatus.Activity.SEQUENCING ? admitBeforeInstalled(next) : this;
    }
    election.onInstalled();
    if (activity != MemberStatus.Activity.SEQUENCING) {
      isRoutine = peers.self().hasRoom();
      return this;
    }
    if (start.view().roster().epoch() == peers.roster().epoch() && isChangeDue()) {
      Roster successor = dueRoster();
      List<GroupPeer> invited = invitees(successor);
      if (peers.couldFormQuorum(invited, false)) {
        return successor == null ? next.coordinate(invited) : next.reconfigure(invited, successor);
      }
    }
    isRoutine = tokenPolicy.step() && peers.self().hasRoom();
    return this;
  }

  /**
   * Admits a joiner although this view is not installed yet. A member that the view needs may flush
   * slowly, or be unable to flush. A joiner has already caught up and can take that member's place
   * in the majority, so it does not wait for the installation.
   *
   * <p>The server that this view removes from the roster counts as a joiner only if full disks or
   * slow members make it necessary. Otherwise the next view would leave it out as well, so it would
   * ask again and again, and each request would restart the slow flush.
   */
  private MembershipPhase admitBeforeInstalled(Next next) {
    Roster latest = start.view().roster();
    boolean needsLeaver =
        !viewMembers.canInstall(
            reliableMembers() & viewMembers.where(index -> !viewMembers.peer(index).isSlow()));
    boolean hasJoiner =
        peers.all().stream()
            .filter(peer -> needsLeaver || latest.contains(peer.server()))
            .anyMatch(peer -> peer.isOnRoster() && isJoiner(peer));
    if (!hasJoiner || !isChangeDue()) {
      return this;
    }
    List<GroupPeer> invited = invitees(latest);
    return peers.couldFormQuorum(invited, false) ? next.coordinate(invited) : this;
  }

  /**
   * Whether this replica has proposed a roster that cannot or should not be installed, while the
   * installed one could go on. It does not wait for an election, since no other coordinator could
   * help.
   */
  private boolean shouldWithdrawRoster() {
    return rosterProposal.cutWithoutIt().isPresent()
        && (!viewMembers.canInstall(reliableMembers()) || isNewcomerLate())
        && isPresent(peers.self())
        && peers.isMajority(peer -> peer.isAlive() && isPresent(peer) && peer.hasRoom())
        && peers.couldFormQuorum(invitees(null), false);
  }

  private boolean isNewcomerLate() {
    int holders = viewMembers.where(index -> multicast.syncedBy(index) >= start.position());
    return !rosterProposal.isRepeated()
        && !viewMembers.hasNewcomersAmong(holders)
        && viewMembers.canInstall(holders)
        && components.trigger().isPast(beganNanos + NEWCOMER_TRIAL_NANOS);
  }

  private int reliableMembers() {
    return viewMembers.where(index -> viewMembers.isPresent(index) && viewMembers.hasRoom(index));
  }

  private List<GroupPeer> invitees(@Nullable Roster successor) {
    return peers.alive(peer -> isWelcome(peer, successor) && (isPresent(peer) || isJoiner(peer)));
  }

  @Override
  public MemberStatus.Activity activity() {
    int sequencer = components.groupLog().sequencer();
    if (!viewMembers.isPresent(viewMembers.own()) || !viewMembers.isPresent(sequencer)) {
      return MemberStatus.Activity.SEEKING;
    }
    int present = viewMembers.where(viewMembers::isPresent);
    boolean hasMajority =
        components.groupLog().isSafe(start.position())
            ? viewMembers.isMajority(present)
            : viewMembers.canInstall(present);
    if (sequencer == viewMembers.own()) {
      return hasMajority && !hasStarvedTooLong()
          ? MemberStatus.Activity.SEQUENCING
          : MemberStatus.Activity.SEEKING;
    }
    if (isTokenStranded(sequencer) || hasStarvedTooLong()) {
      return MemberStatus.Activity.SEEKING;
    }
    // A reachable sequencer must still be replaced if it reports that it has no majority.
    MemberStatus theirs = viewMembers.peer(sequencer).memberStatus();
    if (theirs.promise() == start.viewNumber() && theirs.activity().isSeeking()) {
      return MemberStatus.Activity.SEEKING;
    }
    return hasMajority ? MemberStatus.Activity.CONTENT : MemberStatus.Activity.SECLUDED;
  }

  @Override
  public void close() {
    multicast.close();
  }

  /**
   * Whether the token was passed to a member whose disk filled before it logged the pass. That
   * member can neither use the token nor pass it on. Only the taker orders entries after the pass,
   * so any such entry shows that it has logged the pass, even if it has not synced it yet.
   */
  private boolean isTokenStranded(int taker) {
    long passPosition = components.groupLog().tokenPosition();
    return passPosition > start.position()
        && components.groupLog().last() == passPosition
        && !viewMembers.peer(taker).hasRoom()
        && multicast.syncedBy(taker) < passPosition;
  }

  /**
   * Whether full disks keep the sequencer from making entries safe while another server could. A
   * starved sequencer still serves reads, so it is replaced only in that case.
   */
  private boolean isStarvedNeedlessly() {
    return viewMembers.peer(components.groupLog().sequencer()).memberStatus().reachability()
            == QuorumReachability.STARVED
        && peers.couldAnyLead();
  }

  private boolean hasStarvedTooLong() {
    return starvedSinceNanos != Clock.NEVER
        && components.trigger().isPast(starvedSinceNanos + STARVATION_NANOS);
  }

  private boolean isPresent(GroupPeer peer) {
    int memberIndex = viewMembers.of(peer);
    return memberIndex >= 0 && viewMembers.isPresent(memberIndex);
  }

  private boolean isJoiner(GroupPeer peer) {
    return peer.isAlive()
        && peer.memberStatus().activity() == MemberStatus.Activity.READY_TO_JOIN
        && !isPresent(peer)
        && !peers.isBarred(peer);
  }

  private boolean isWelcome(GroupPeer peer, @Nullable Roster successor) {
    return peer.isOnRoster()
        || (successor != null ? successor.contains(peer.server()) : mayBeGuest(peer));
  }

  private boolean mayBeGuest(GroupPeer peer) {
    return components.reconfiguration().mayBeGuest(peer);
  }

  private @Nullable Roster dueRoster() {
    return components.reconfiguration().dueRoster(this::isPresent, this::isJoiner);
  }

  private boolean isChangeDue() {
    BurstLimiter limiter = limiterOfWantedChange();
    StepTrigger trigger = components.trigger();
    if (!resources.strainingChanges().equals(limiter)) {
      resources.strainingChanges().onDone(trigger);
    }
    if (limiter == null) {
      resources.optionalChanges().onDone(trigger);
      resources.evictions().withdraw(trigger);
    }
    boolean isDue =
        limiter != null
            && trigger.isPast(beganNanos + SETTLE_NANOS)
            && (limiter.equals(turnGiver) || limiter.takeTurn(trigger));
    turnGiver = isDue ? limiter : null;
    return isDue;
  }

  /**
   * Whether the failure detector has declared a member gone. A member that is only suspected stays
   * in the view, because the majority continues without it at no cost.
   */
  private boolean hasGoneMember() {
    for (GroupPeer peer : peers.all()) {
      if (peer.isEvictable() && viewMembers.includes(peer)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable BurstLimiter limiterOfWantedChange() {
    for (GroupPeer peer : peers.all()) {
      if (peer.isOnRoster() ? isJoiner(peer) : isUninvited(peer)) {
        return resources.optionalChanges();
      }
    }
    Roster due = dueRoster();
    boolean admitsGuest = due == null && hasGuestToAdmit();
    if (due == null && !admitsGuest && !hasGoneMember()) {
      return null;
    }
    // A removal does not wait, because a roster that is one too large needs a larger majority.
    Roster next = due == null ? peers.roster() : due;
    if (next.size() >= peers.roster().size()
        && (needsLateMember(next) || needsLateMember(peers.roster()))) {
      return resources.strainingChanges();
    }
    return due == null && !admitsGuest ? resources.evictions() : resources.optionalChanges();
  }

  private boolean isUninvited(GroupPeer peer) {
    return viewMembers.includes(peer) && !components.reconfiguration().isSwappingIn(peer);
  }

  private boolean hasGuestToAdmit() {
    for (GroupPeer peer : peers.all()) {
      if (!peer.isOnRoster() && isJoiner(peer) && mayBeGuest(peer)) {
        return true;
      }
    }
    return false;
  }

  /** A learner has been monitored for too short a time to be steady. */
  private boolean needsLateMember(Roster roster) {
    Predicate<GroupPeer> isPrompt = peer -> peer.isOnRoster() ? peer.isSteady() : !peer.isSlow();
    return peers.alive(isPrompt.and(peer -> roster.contains(peer.server()))).size()
        < roster.majority();
  }
}
