package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.message.LogEntry;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepScheduler;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.runtime.Clock;

/**
 * Computes a replica's {@link Group.Status}, which decides whether it may serve clients. A replica
 * on the minority side of a partition must refuse edits, and one that has restarted must catch up
 * before it answers (promises 5 and 6).
 */
public final class ReplicaAvailability {
  /**
   * How long a replica may be between views before it counts as stalled. This is longer than a
   * failover takes.
   */
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(1200);

  /**
   * The same limit if the servers that are left are no quorum. It lets their latest statuses
   * arrive. A suspicion may take 1.5 s, and clients must be refused within 2 s of a partition.
   */
  private static final long NO_QUORUM_NANOS = MILLISECONDS.toNanos(300);

  /**
   * After this long a low-priority view change becomes high priority, so that it ends before the
   * replica would count as stalled.
   */
  private static final long LOW_PRIORITY_NANOS = MILLISECONDS.toNanos(900);

  /**
   * Those two limits do not run while nobody waits for the group and its view change is queued
   * behind many others, for up to this long. Or else all idle groups would become urgent together.
   */
  private static final long MAX_QUEUED_NANOS = MILLISECONDS.toNanos(20_000);

  private final GroupPeers peers;
  private final Reconfiguration reconfiguration;
  private final DivergenceDetector divergenceDetector;
  private final StepTrigger trigger;
  private final StepScheduler scheduler;
  private MemberStatus.@Nullable Activity activity;
  private boolean hasCaughtUp;
  private long unhealthySinceNanos = Clock.NEVER;
  private long patientUntilNanos = Clock.NEVER;
  private boolean isChanging;
  private boolean seesGroupAtWork;

  public ReplicaAvailability(
      GroupPeers peers,
      Reconfiguration reconfiguration,
      DivergenceDetector divergenceDetector,
      StepTrigger trigger,
      StepScheduler scheduler) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.reconfiguration = reconfiguration;
    this.divergenceDetector = divergenceDetector;
    this.trigger = trigger;
  }

  /**
   * Returns the replica's status, given whether it is delivering in a view, and whether a request
   * waits for it.
   */
  public Group.Status assess(boolean isDelivering, boolean isAwaited) {
    hasCaughtUp |= isDelivering;
    isChanging = false;
    boolean isHealthy = isDelivering && peers.self().memberStatus().activity().isSatisfied();
    if (activity != peers.self().memberStatus().activity()) {
      activity = peers.self().memberStatus().activity();
      scheduler.onAdvanced();
    }
    if (isHealthy || isAwaited) {
      patientUntilNanos = isHealthy ? Clock.NEVER : Math.min(patientUntilNanos, trigger.nowNanos());
    }
    unhealthySinceNanos =
        isHealthy ? Clock.NEVER : Math.min(unhealthySinceNanos, trigger.nowNanos());
    seesGroupAtWork = isHealthy || isLeftOut();
    if (divergenceDetector.isInDoubt()) {
      return Group.Status.DIVERGED;
    }
    if (!hasCaughtUp) {
      return Group.Status.CATCHING_UP;
    }
    if (reconfiguration.isFrozen()) {
      return Group.Status.STALLED;
    }
    if (isHealthy) {
      return Group.Status.MEMBER;
    }
    boolean reachesMajority =
        !peers.self().isSuspected() && peers.isMajority(peer -> !peer.isSuspected());
    isChanging =
        reachesMajority
            && !isLeftOut()
            && !(hasLostQuorum() && trigger.isPast(unhealthySinceNanos + NO_QUORUM_NANOS))
            && !(trigger.isPast(lateSinceNanos() + LOW_PRIORITY_NANOS)
                && trigger.isPast(lateSinceNanos() + STALL_TIMEOUT_NANOS));
    seesGroupAtWork |= isChanging;
    if (!isChanging) {
      patientUntilNanos = unhealthySinceNanos; // A later flood must not end the stall.
    }
    return isChanging ? Group.Status.CHANGING_VIEW : Group.Status.STALLED;
  }

  private long lateSinceNanos() {
    long queuedUntilNanos = Math.min(scheduler.floodAdvancedNanos(), patientUntilNanos);
    return Math.min(
        Math.max(unhealthySinceNanos, queuedUntilNanos), unhealthySinceNanos + MAX_QUEUED_NANOS);
  }

  /** A majority is not enough for a view change if some of it has restarted or lost its disk. */
  private boolean hasLostQuorum() {
    List<GroupPeer> left =
        peers.all().stream().filter(peer -> peer.isOnRoster() && !peer.isSuspected()).toList();
    return left.size() < peers.roster().size() && !peers.couldFormQuorum(left, false);
  }

  /**
   * Whether, at the last assessment, the group was working or briefly changing its view, with or
   * without this replica.
   */
  public boolean seesGroupAtWork() {
    return seesGroupAtWork;
  }

  /** Whether the replica has been between views for so long that it will soon count as stalled. */
  boolean isOverdue() {
    return isChanging && trigger.nowNanos() - lateSinceNanos() >= LOW_PRIORITY_NANOS;
  }

  /**
   * Whether the group works in a later view that excludes this replica. Rejoining is rate limited
   * and may take seconds, so the replica reports a stall at once and its clients can go to the
   * other members.
   */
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

  /**
   * Whether this server is on the roster, but the group works in a view without this incarnation.
   */
  public boolean isAbsent() {
    return peers.self().isOnRoster() && worksWithoutUsAfter(0);
  }

  public List<ServerId> waitingFor() {
    var awaited = new ArrayList<ServerId>(0); // Every move asks, and a stream would cost more.
    for (GroupPeer peer : peers.all()) {
      if (!peer.isAlive() || (peer.isOnRoster() && peers.voterOf(peer).trust() == LogTrust.NONE)) {
        awaited.add(peer.server());
      }
    }
    return awaited;
  }
}
