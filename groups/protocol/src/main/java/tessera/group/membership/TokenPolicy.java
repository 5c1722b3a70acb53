package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.message.MemberStatus;
import tessera.group.message.QuorumReachability;
import tessera.group.order.OrderedMulticast;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.SequencerBalancer;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;

/**
 * Decides whether the sequencer keeps the ordering token and, if not, which member receives it.
 *
 * <p>The token leaves a server that has a full disk, sheds its work, or is leaving the roster.
 * Otherwise a quiet group's token returns to the preferred sequencer, which is the roster's first
 * server, and a busy group's token goes to the server that the {@link SequencerBalancer} chooses.
 * No token returns to a server while that server is reserved for a group with heavy traffic, or is
 * saturated.
 *
 * <p>Only the sequencer admits a server to the view. So the token also goes to a member that
 * reaches a server which this one has long missed, and does not come back until that link is
 * repaired.
 *
 * <p>Where members are far apart, the token also follows the messages' senders, if that upsets no
 * balance. An edit then waits only for the majority that is nearest to them.
 */
final class TokenPolicy implements SequencerBalancer.TokenLoad {
  /**
   * A member that is within this many entries of the end of the log can take the token without a
   * pause.
   */
  private static final int CAUGHT_UP_ENTRIES = 256;

  /**
   * How long a newly received token stays, so that the balancer can measure whether the group is
   * busy.
   */
  private static final long MEASUREMENT_NANOS = 3 * SequencerBalancer.WINDOW_NANOS;

  /**
   * How long a busy group's token stays after the group was last busy. Without this, a short lull
   * would move the token to the preferred sequencer and back.
   */
  private static final long STAY_NANOS = SECONDS.toNanos(5);

  /** How long a token that is in use stays away from a far server that sends nothing. */
  private static final long FAR_STAY_NANOS = SECONDS.toNanos(30);

  private final ViewMembers viewMembers;
  private final OrderedMulticast multicast;
  private final ReplicaComponents components;
  private final GroupResources resources;

  private long tokenTerm;
  private long termBeganNanos;
  private long stayUntilNanos;
  private boolean hasTurnToReturn;
  private @Nullable GroupPeer balancerTarget;
  private @Nullable FarSenders farSenders;

  /** The end of the log when the token's stay last began. */
  private long stayPosition;

  private boolean hasPreferredSent;

  TokenPolicy(
      ViewMembers viewMembers,
      OrderedMulticast multicast,
      ReplicaComponents components,
      GroupResources resources) {
    this.viewMembers = viewMembers;
    this.multicast = multicast;
    this.components = components;
    this.resources = resources;
  }

  /**
   * Passes the token if it should move. Only the token's holder calls this. Returns true if the
   * token stays, and false if it was passed or is waiting for a member to become ready for it.
   */
  boolean step() {
    StepTrigger trigger = components.trigger();
    long tokenPosition = components.groupLog().tokenPosition();
    if (tokenTerm != tokenPosition) {
      tokenTerm = tokenPosition;
      termBeganNanos = trigger.nowNanos();
      stayUntilNanos = trigger.nowNanos() + MEASUREMENT_NANOS;
      stayPosition = tokenPosition;
      hasPreferredSent = false;
      hasTurnToReturn = false;
      balancerTarget = null;
    }
    GroupPeer self = components.peers().self();
    boolean mustGo = !self.hasRoom() || components.reconfiguration().isLeaving(self);
    boolean isSettled = true;
    for (GroupPeer peer : components.peers().all()) {
      boolean replacesSlowSequencer =
          self.isShedding()
              && (peer.isSteady()
                  || (!peer.isSlow() && !hasSteadyTaker())
                  || (self.isStopping() && !peer.isStopping() && !hasTakerThatIsNotSlow()));
      if (isEligible(peer)
          && ((mustGo && !(peer.isSlow() && hasTakerThatIsNotSlow()))
              || replacesSlowSequencer
              || peer.equals(balancerTarget)
              || bridgesBrokenLink(peer)
              || (peer.rank() == 0 && isReturnDue(peer)))) {
        // A slow server receives acknowledgements late, so no member ever looks level with its log.
        // What it knows to be safe is just as late.
        GroupLog groupLog = components.groupLog();
        boolean isReady =
            isLevelWith(replacesSlowSequencer ? groupLog.safePosition() : groupLog.last(), peer);
        // A server that resumes from a pause first waits for a heartbeat from the peer,
        // because another member may have become the sequencer in the meantime.
        if (isReady && !peer.isOverdue()) {
          multicast.passToken(viewMembers.of(peer));
          resources.counters().tokensPassed.increment();
          trigger.wake();
          return false;
        }
        isSettled = false;
      }
    }
    return isSettled;
  }

  @Override
  public List<ServerId> onBusy() {
    stayUntilNanos = components.trigger().nowNanos() + STAY_NANOS;
    balancerTarget = null;
    if (components.peers().self().memberStatus().workingView() != viewMembers.viewNumber()
        || !multicast.holdsToken()) {
      return List.of();
    }
    return components
        .peers()
        .othersAlive(
            peer -> isEligible(peer) && peer.isSteady() && isCaughtUp(peer) && !missesAnyone(peer))
        .stream()
        .map(GroupPeer::server)
        .toList();
  }

  @Override
  public void moveTo(ServerId taker) {
    balancerTarget = components.peers().find(taker);
    components.trigger().wake();
  }

  @Override
  public void onFarMessage(ServerId sender, long position) {
    hasPreferredSent |= sender.equals(components.hardState().roster().server(0));
    if (farSenders == null) {
      farSenders = new FarSenders();
    }
    long weight = farSenders.onMessage(position, components.trigger().nowNanos());
    if (weight >= 0
        && resources.balancer().wouldKeep(sender, weight)
        && onBusy().contains(sender)) {
      moveTo(sender);
    }
  }

  /**
   * Whether a steady member could take the token. After a period of failures no member may be
   * steady for a minute, and any member that is not slow is then better than a slow sequencer.
   */
  private boolean hasSteadyTaker() {
    return components.peers().all().stream().anyMatch(peer -> isEligible(peer) && peer.isSteady());
  }

  /** A token that must leave goes to a slow member only if no other member can take it. */
  private boolean hasTakerThatIsNotSlow() {
    return components.peers().all().stream().anyMatch(peer -> isEligible(peer) && !peer.isSlow());
  }

  /** Whether the member reaches more of the group than this one does. The token cannot circle. */
  private boolean bridgesBrokenLink(GroupPeer member) {
    for (GroupPeer other : components.peers().all()) {
      // A member that has yet to hear of a learner does not list it as unreached either.
      if (other.isGone()
          && !other.isClosed()
          && (other.isOnRoster() || member.memberStatus().configuration().includes(other.server()))
          && member.reaches(other).orElse(false)) {
        // The heartbeats of a member that has just joined may be from before it knew the others.
        return member.isSteady()
            && !missesAnyone(member)
            && components.trigger().isPast(termBeganNanos + MEASUREMENT_NANOS);
      }
    }
    return false;
  }

  /** Whether the member says that it lacks a link which this server has. */
  private boolean missesAnyone(GroupPeer member) {
    GroupPeer self = components.peers().self();
    for (GroupPeer other : components.peers().all()) {
      if (!other.equals(self)
          && !member.reaches(other).orElse(true)
          && self.reaches(other).orElse(false)) {
        return true;
      }
    }
    return false;
  }

  private boolean isReturnDue(GroupPeer preferred) {
    StepTrigger trigger = components.trigger();
    SequencerBalancer balancer = resources.balancer();
    if (trigger.isPast(stayUntilNanos)
        && (balancer.relieves(preferred.server())
            || missesAnyone(preferred)
            || !balancer.hasTimeForTokens(preferred.server()))) {
      stayUntilNanos = trigger.nowNanos() + STAY_NANOS;
    }
    long last = components.groupLog().last();
    if (trigger.isPast(stayUntilNanos)
        && last > stayPosition
        && !hasPreferredSent
        && balancer.isFar(preferred.server())) {
      stayPosition = last;
      stayUntilNanos = trigger.nowNanos() + FAR_STAY_NANOS;
    }
    if (!preferred.isSteady() || !trigger.isPast(stayUntilNanos)) {
      resources.tokenReturns().withdraw(trigger);
      hasTurnToReturn = false;
    } else if (!hasTurnToReturn) {
      hasTurnToReturn = resources.tokenReturns().takeTurn(trigger);
    }
    return hasTurnToReturn;
  }

  private boolean isEligible(GroupPeer peer) {
    int memberIndex = viewMembers.of(peer);
    return memberIndex >= 0
        && viewMembers.isListening(memberIndex)
        && viewMembers.votes(memberIndex)
        && peer.isAlive()
        && peer.hasRoom()
        && peer.memberStatus().reachability() == QuorumReachability.ENOUGH
        && peer.memberStatus().activity() == MemberStatus.Activity.CONTENT
        && !components.reconfiguration().isLeaving(peer);
  }

  private boolean isCaughtUp(GroupPeer peer) {
    return isLevelWith(components.groupLog().last(), peer);
  }

  private boolean isLevelWith(long position, GroupPeer peer) {
    return multicast.syncedBy(viewMembers.of(peer))
        >= Math.max(components.groupLog().tokenPosition(), position - CAUGHT_UP_ENTRIES);
  }
}
