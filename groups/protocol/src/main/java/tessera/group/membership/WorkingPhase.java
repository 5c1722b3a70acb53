package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.base.Invariants.invariant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberProgress;
import tessera.group.message.MemberStatus;
import tessera.group.message.OrderingMessage;
import tessera.group.message.QuorumReachability;
import tessera.group.order.OrderedMulticast;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.NeighbourTable;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.BurstLimiter;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.SequencerBalancer;
import tessera.group.schedule.StepTrigger;
import tessera.runtime.Clock;

/**
 * In a view. The member goes on working even while it would welcome another, since only a promise
 * ends its part in this one. The sequencer also looks after the view: it admits joiners, drops the
 * members that are gone, changes the roster, and passes the token.
 */
public final class WorkingPhase implements MembershipPhase {

  /** How long a new view is left alone by changes that can wait. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(250);

  /** Long enough for news of a disk to reach everyone, and for the token to leave a full one. */
  private static final long STARVATION_NANOS = MILLISECONDS.toNanos(500);

  private final LogEntry.ViewStart start;
  private final ViewMembers viewMembers;
  private final ReplicaComponents components;
  private final GroupPeers peers;
  private final ElectionPolicy election;
  private final GroupResources resources;
  private final OrderedMulticast multicast;
  private final TokenPolicy tokenPolicy;
  private final SequencerBalancer.Tally tally;
  private final long settledNanos;
  private @Nullable BurstLimiter changePace;
  private long changeNanos = Clock.NEVER;
  private long starvedSinceNanos = Clock.NEVER;
  private boolean isRoutine;

  WorkingPhase(
      LogEntry.ViewStart start,
      ReplicaComponents components,
      ElectionPolicy election,
      GroupResources resources) {
    this.start = start;
    this.components = components;
    this.peers = components.peers();
    this.election = election;
    this.resources = resources;
    this.viewMembers = new ViewMembers(start.view(), peers);
    this.multicast =
        new OrderedMulticast(start.position(), viewMembers, components.forOrdering(), resources);
    this.tokenPolicy = new TokenPolicy(viewMembers, multicast, components, resources);
    this.tally = resources.balancer().tally(tokenPolicy);
    this.settledNanos = components.trigger().nowNanos() + SETTLE_NANOS;
    invariant(components.hardState().promise() <= start.viewNumber(), "a promise is kept");
    components.hardState().onFlushed(start.viewNumber());
  }

  LogEntry.ViewStart start() {
    return start;
  }

  /** Whether it has delivered the view, and is not left behind in it by a full disk. */
  public boolean isDelivering() {
    return components.groupLog().deliveredPosition() >= start.position()
        && (peers.self().hasRoom() || !multicast.isBehind());
  }

  /** False if the message does not belong to this view. */
  public boolean onMessage(NeighbourTable.@Nullable Neighbour from, OrderingMessage message) {
    int memberIndex = viewMembers.of(from);
    if (memberIndex < 0 || message.view() != viewMembers.viewNumber()) {
      return false;
    }
    multicast.onMessage(memberIndex, message);
    return true;
  }

  /** False if it does not belong to this view. */
  public boolean onProgress(NeighbourTable.@Nullable Neighbour from, MemberProgress progress) {
    int memberIndex = viewMembers.of(from);
    if (memberIndex < 0 || progress.view() != viewMembers.viewNumber()) {
      return false;
    }
    multicast.onProgress(memberIndex, progress);
    return true;
  }

  public @Nullable OrderingMessage poll(GroupPeer to) {
    int memberIndex = viewMembers.of(to);
    return memberIndex < 0 ? null : multicast.poll(memberIndex);
  }

  /** A bulletin is leaving for that peer, and an acknowledgement may have waited for it. */
  public void announceTo(GroupPeer peer) {
    int memberIndex = viewMembers.of(peer);
    if (memberIndex >= 0) {
      multicast.announceTo(memberIndex);
    }
  }

  /** Whether the last full step left nothing open that the view's own traffic could settle. */
  public boolean isRoutine() {
    return isRoutine;
  }

  /** Takes up what has changed in the peers. It must come before a full step. */
  public void review() {
    viewMembers.review();
  }

  public void beforeDelivery() {
    long ordered = multicast.beforeDelivery();
    if (ordered > 0) {
      tally.add(ordered);
    }
  }

  public void afterDelivery() {
    multicast.afterDelivery();
  }

  public void shed() {
    multicast.shed();
  }

  public long stablePosition() {
    return multicast.stablePosition();
  }

  @Override
  public MembershipPhase step(Next next) {
    isRoutine = false;
    if (start.view().roster().epoch() < peers.roster().epoch()) {
      // Only a later view can have brought that roster in.
      components.hardState().witness(start.viewNumber() + 1);
      return next.seek();
    }
    beforeDelivery();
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
   * A member that the view needs may flush slowly, or be unable to. A joiner has caught up already
   * and can take that member's place in the majority, so it does not wait for the view.
   *
   * <p>The server that this view removes does not count. The next view would leave it out as well,
   * so it would ask again and again, and each time the slow flush would begin anew.
   */
  private MembershipPhase admitBeforeInstalled(Next next) {
    Roster latest = start.view().roster();
    boolean hasJoiner =
        peers.all().stream()
            .anyMatch(
                peer -> peer.isOnRoster() && latest.contains(peer.server()) && isJoiner(peer));
    if (!hasJoiner || !isChangeDue()) {
      return this;
    }
    List<GroupPeer> invited = invitees(latest);
    return peers.couldFormQuorum(invited, false) ? next.coordinate(invited) : this;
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
    // A sequencer that answers is still missed if it says that it has no majority.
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

  /** A taker whose disk has filled since the pass cannot log it, and so cannot pass it on. */
  private boolean isTokenStranded(int taker) {
    long passPosition = components.groupLog().tokenPosition();
    return passPosition > start.position()
        && !viewMembers.peer(taker).hasRoom()
        && multicast.syncedBy(taker) < passPosition;
  }

  /** A starved sequencer still serves reads, so it is left alone unless another could do better. */
  private boolean isStarvedNeedlessly() {
    return viewMembers.peer(components.groupLog().sequencer()).memberStatus().reachability()
            == QuorumReachability.STARVED
        && !peers
            .alive(
                peer ->
                    peer.isOnRoster()
                        && peer.memberStatus().reachability() == QuorumReachability.ENOUGH)
            .isEmpty();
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
        && !isPresent(peer);
  }

  private static boolean isWelcome(GroupPeer peer, @Nullable Roster successor) {
    return peer.isOnRoster() || (successor != null && successor.contains(peer.server()));
  }

  private @Nullable Roster dueRoster() {
    return components.reconfiguration().dueRoster(this::isPresent, this::isJoiner);
  }

  private boolean isChangeDue() {
    BurstLimiter limiter =
        needsOtherMembers()
            ? resources.optionalChanges()
            : hasGoneMember() ? resources.dismissals() : null;
    if (limiter == null || !limiter.equals(changePace)) {
      changePace = limiter;
      changeNanos = Clock.NEVER;
    }
    if (limiter == null) {
      return false;
    }
    StepTrigger trigger = components.trigger();
    if (changeNanos == Clock.NEVER && trigger.isPast(settledNanos)) {
      changeNanos = limiter.book(trigger.nowNanos());
    }
    return changeNanos != Clock.NEVER && trigger.isPast(changeNanos);
  }

  /** A member that is merely silent costs nothing, since the majority carries on without it. */
  private boolean hasGoneMember() {
    for (GroupPeer peer : peers.all()) {
      if (peer.isGone() && viewMembers.includes(peer)) {
        return true;
      }
    }
    return false;
  }

  private boolean needsOtherMembers() {
    for (GroupPeer peer : peers.all()) {
      if (peer.isOnRoster() ? isJoiner(peer) : viewMembers.includes(peer)) {
        return true;
      }
    }
    return dueRoster() != null;
  }
}
