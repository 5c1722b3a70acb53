package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.message.QuorumReachability;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;
import tessera.runtime.Clock;

/**
 * Decides when a replica may start to coordinate a view change.
 *
 * <p>A proposal wedges every member, so a replica proposes only when a majority of the roster wants
 * a new view, as in Raft's pre-vote. One member with a bad link therefore cannot disturb the group.
 * The best candidate proposes first. The others wait for staggered delays, and propose only if it
 * has not.
 */
final class ElectionPolicy {
  /** The delay that each better candidate adds before this replica proposes. */
  private static final long STAGGER_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The same delay for a group that no client is waiting for. Its proposals may be slow to arrive,
   * and a competing proposal would only add work.
   */
  private static final long LOW_PRIORITY_STAGGER_NANOS = MILLISECONDS.toNanos(400);

  /** The same delay on a slow server, which hears late of a sound one's proposal. */
  private static final long SLOW_STAGGER_NANOS = SECONDS.toNanos(1);

  /**
   * The same if it is fully busy too. That proposal may then wait for seconds in its own socket.
   */
  private static final long BUSY_STAGGER_NANOS = SECONDS.toNanos(5);

  /** How long a server that has been late waits for a member that reaches no majority. */
  private static final long ISOLATION_NANOS = SECONDS.toNanos(5);

  private static final long FOUNDING_NANOS = SECONDS.toNanos(3);
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long PEER_WAIT_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_DOUBLINGS = 6;

  /**
   * Orders the candidates. A starved candidate, which cannot make entries safe because of full
   * disks, comes last, since it would only be replaced again. Among the others, a more trusted log
   * and a later last view come first, because such a candidate has less to fetch before it can
   * lead. A server that has been flapping ranks below a steady one, because the coordinator becomes
   * the first sequencer.
   */
  private static final Comparator<GroupPeer> BEST_FIRST =
      Comparator.<GroupPeer, Boolean>comparing(
              peer -> peer.memberStatus().reachability() != QuorumReachability.STARVED)
          .thenComparing(peer -> peer.memberStatus().voter().trust())
          .thenComparingLong(peer -> peer.memberStatus().lastView())
          .thenComparing(peer -> !peer.isSlow())
          .thenComparing(GroupPeer::isSteady)
          .reversed()
          .thenComparingInt(GroupPeer::rank);

  private final GroupPeers peers;
  private final Reconfiguration reconfiguration;
  private final StepTrigger trigger;
  private final RandomGenerator random;
  private long wantedSinceNanos = Clock.NEVER;
  private long isolatedSinceNanos = Clock.NEVER;
  private long foundingUntilNanos;
  private long backoffNanos;
  private int attempts;
  private boolean wasHighPriority;

  ElectionPolicy(
      GroupPeers peers,
      Reconfiguration reconfiguration,
      StepTrigger trigger,
      RandomGenerator random) {
    this.reconfiguration = reconfiguration;
    this.peers = peers;
    this.trigger = trigger;
    this.random = random;
  }

  /**
   * Allows this replica to use {@link tessera.group.message.QuorumRule#FOUNDING} for a few seconds.
   */
  void allowFounding() {
    foundingUntilNanos = trigger.nowNanos() + FOUNDING_NANOS;
  }

  boolean isFounding() {
    return trigger.nowNanos() < foundingUntilNanos;
  }

  /** Returns the servers to invite if this replica should propose now, and otherwise nothing. */
  Optional<List<GroupPeer>> due() {
    List<GroupPeer> seekers =
        peers.alive(peer -> isVoter(peer) && peer.memberStatus().activity().isSeeking());
    List<GroupPeer> alive = peers.alive(peer -> isVoter(peer) || reconfiguration.isAwaited(peer));
    if (!seekers.contains(peers.self())
        || !reconfiguration.mayPropose()
        || seekers.size() < peers.roster().majority()
        || !peers.couldFormQuorum(alive, isFounding())) {
      withdraw();
      return Optional.empty();
    }
    if (awaitsIsolatedMember(seekers)) {
      wantedSinceNanos = Clock.NEVER;
      return Optional.empty();
    }
    boolean isHighPriority = trigger.isHighPriority() || isFounding();
    if (wantedSinceNanos == Clock.NEVER || (isHighPriority && !wasHighPriority)) {
      wantedSinceNanos = trigger.nowNanos();
      wasHighPriority = isHighPriority;
    }
    long staggerNanos =
        seekers.stream().filter(this::isBetterCandidate).mapToLong(this::staggerBehind).sum();
    long delayNanos = backoffNanos + staggerNanos + (isDiscoveringPeers() ? PEER_WAIT_NANOS : 0);
    if (staggerNanos == 0 && alive.stream().anyMatch(this::isAboutToSeek)) {
      delayNanos += wasHighPriority ? PEER_WAIT_NANOS : LOW_PRIORITY_STAGGER_NANOS;
    }
    return trigger.isPast(wantedSinceNanos + delayNanos) ? Optional.of(alive) : Optional.empty();
  }

  /**
   * Whether the majority needs a member that says that it reaches none. That member usually
   * suspects this server, and would abandon its proposal. If this server was only late, the old
   * view goes on by itself, whereas a proposal in each of its groups would keep it late. But in a
   * majority of three or more, that member may instead lack a link which this server has.
   */
  private boolean awaitsIsolatedMember(List<GroupPeer> seekers) {
    int majority = peers.roster().majority();
    if (seekers.stream().filter(peer -> !isIsolated(peer)).count() >= majority) {
      isolatedSinceNanos = Clock.NEVER;
      return false;
    }
    isolatedSinceNanos = Math.min(isolatedSinceNanos, trigger.nowNanos());
    return majority <= 2
        || (!peers.self().isSteady() && !trigger.isPast(isolatedSinceNanos + ISOLATION_NANOS));
  }

  private static boolean isIsolated(GroupPeer peer) {
    return peer.memberStatus().reachability() == QuorumReachability.NO_MAJORITY;
  }

  private long staggerBehind(GroupPeer better) {
    if (peers.self().isSlow() && !better.isSlow() && !isIsolated(better)) {
      return peers.self().isFullyBusy() ? BUSY_STAGGER_NANOS : SLOW_STAGGER_NANOS;
    }
    return wasHighPriority ? STAGGER_NANOS : LOW_PRIORITY_STAGGER_NANOS;
  }

  private boolean isVoter(GroupPeer peer) {
    return peer.isOnRoster() && !peers.isBarred(peer);
  }

  /** Only an era's starter proposes its first view, so it has nobody to wait for. */
  private boolean isBetterCandidate(GroupPeer peer) {
    return !peers.roster().isDecreed() && BEST_FIRST.compare(peer, peers.self()) < 0;
  }

  /**
   * Whether the peer is a better candidate that still trusts its sequencer. Members detect a failed
   * sequencer at slightly different times, so this peer is likely to propose soon, and would
   * compete with an immediate proposal from here.
   */
  private boolean isAboutToSeek(GroupPeer peer) {
    return peer.memberStatus().activity() == MemberStatus.Activity.CONTENT
        && isBetterCandidate(peer);
  }

  /**
   * Whether this replica is unproven, as after a start, and the failure detector has no verdict on
   * some peer yet. Servers that start together connect at slightly different times. Without a short
   * wait, the last one would need a second view change.
   */
  private boolean isDiscoveringPeers() {
    return peers.self().memberStatus().voter().trust() != LogTrust.PROVEN
        && peers.all().stream().anyMatch(peer -> !peer.isAlive() && !peer.isSuspected());
  }

  void withdraw() {
    wantedSinceNanos = Clock.NEVER;
    isolatedSinceNanos = Clock.NEVER;
  }

  /**
   * Chooses a random, exponentially growing backoff, so that competing coordinators stop preempting
   * each other.
   */
  void onProposed() {
    backoffNanos = random.nextLong(BACKOFF_NANOS << Math.min(attempts++, MAX_DOUBLINGS));
  }

  void onInstalled() {
    attempts = 0;
    backoffNanos = 0;
  }
}
