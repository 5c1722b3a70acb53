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
import tessera.runtime.Clock;

/**
 * Decides whether a sequencer keeps the ordering token, and to whom it goes if not.
 *
 * <p>It leaves a server that is full, slow or leaving. Otherwise a quiet group's token belongs at
 * home, on the roster's first server, and a busy one's wherever the {@link SequencerBalancer} finds
 * room for it.
 */
final class TokenPolicy implements SequencerBalancer.TokenLoad {
  /** A member this near to the end of the order can take the token without a pause. */
  private static final int LEVEL_ENTRIES = 256;

  /** Long enough for the balancer to find out whether a token that has just come is busy. */
  private static final long TRIAL_NANOS = 3 * SequencerBalancer.WINDOW_NANOS;

  /** So that a lull does not send a busy token home and back. */
  private static final long STAY_NANOS = SECONDS.toNanos(5);

  private final ViewMembers viewMembers;
  private final OrderedMulticast multicast;
  private final ReplicaComponents components;
  private final GroupResources resources;

  private long turn;
  private long stayUntilNanos;
  private long homecomingNanos = Clock.NEVER;
  private @Nullable GroupPeer lighter;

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

  /** For its holder. False while it waits for a member to catch up and take it. */
  boolean step() {
    StepTrigger trigger = components.trigger();
    long tokenPosition = components.groupLog().tokenPosition();
    if (turn != tokenPosition) {
      turn = tokenPosition;
      stayUntilNanos = trigger.nowNanos() + TRIAL_NANOS;
      homecomingNanos = Clock.NEVER;
      lighter = null;
    }
    GroupPeer self = components.peers().self();
    boolean mustGo = !self.hasRoom() || components.reconfiguration().isLeaving(self);
    boolean isSettled = true;
    for (GroupPeer peer : components.peers().all()) {
      boolean isRelief =
          self.isSlow() && (peer.isSteady() || (!peer.isSlow() && !hasSteadyTaker()));
      if (isFit(peer)
          && (mustGo
              || isRelief
              || peer.equals(lighter)
              || (peer.rank() == 0 && isHomecomingDue(peer)))) {
        // A slow server hears acknowledgements late, so that nobody ever looks level to it.
        boolean isReady =
            isLevel(peer)
                || (isRelief && multicast.syncedBy(viewMembers.of(peer)) >= tokenPosition);
        // One that has just woken listens first: the token may have long been another's.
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
    lighter = null;
    if (components.peers().self().memberStatus().workingView() != viewMembers.viewNumber()
        || !multicast.holdsToken()) {
      return List.of();
    }
    return components
        .peers()
        .othersAlive(peer -> isFit(peer) && peer.isSteady() && isLevel(peer))
        .stream()
        .map(GroupPeer::server)
        .toList();
  }

  @Override
  public void moveTo(ServerId taker) {
    lighter = components.peers().find(taker);
    components.trigger().wake();
  }

  /**
   * After a bad spell there may be none for a minute, and any other is then better than a slow one.
   */
  private boolean hasSteadyTaker() {
    return components.peers().all().stream().anyMatch(peer -> isFit(peer) && peer.isSteady());
  }

  private boolean isHomecomingDue(GroupPeer home) {
    StepTrigger trigger = components.trigger();
    if (!home.isSteady() || !trigger.isPast(stayUntilNanos)) {
      homecomingNanos = Clock.NEVER;
      return false;
    }
    if (homecomingNanos == Clock.NEVER) {
      homecomingNanos = resources.homecomings().book(trigger.nowNanos());
    }
    return trigger.isPast(homecomingNanos);
  }

  private boolean isFit(GroupPeer peer) {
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

  private boolean isLevel(GroupPeer peer) {
    GroupLog groupLog = components.groupLog();
    return multicast.syncedBy(viewMembers.of(peer))
        >= Math.max(groupLog.tokenPosition(), groupLog.last() - LEVEL_ENTRIES);
  }
}
