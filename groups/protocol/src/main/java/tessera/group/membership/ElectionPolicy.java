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
 * Decides when a replica may coordinate a view change.
 *
 * <p>Proposing wedges everyone, so it takes a majority that wants it: one member with a bad link
 * disturbs nobody. The best placed goes first, and the others only if it does not.
 */
final class ElectionPolicy {
  private static final long TURN_NANOS = MILLISECONDS.toNanos(100);

  /** Where nobody waits, a proposal may be long on its way, and a rival would only add work. */
  private static final long LEISURELY_TURN_NANOS = MILLISECONDS.toNanos(400);

  private static final long FOUNDING_NANOS = SECONDS.toNanos(3);
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long GREETING_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_DOUBLINGS = 6;

  /**
   * One that is starved would only be replaced again. Of the others, the more it is trusted and the
   * more it holds, the less it must fetch before it can lead. The coordinator starts with the
   * token, so one that flaps stands back.
   */
  private static final Comparator<GroupPeer> BEST_FIRST =
      Comparator.<GroupPeer, Boolean>comparing(
              peer -> peer.memberStatus().reachability() != QuorumReachability.STARVED)
          .thenComparing(peer -> peer.memberStatus().voter().trust())
          .thenComparingLong(peer -> peer.memberStatus().lastView())
          .thenComparing(GroupPeer::isSteady)
          .reversed()
          .thenComparingInt(GroupPeer::rank);

  private final GroupPeers peers;
  private final Reconfiguration reconfiguration;
  private final StepTrigger trigger;
  private final RandomGenerator random;
  private long wantedSinceNanos = Clock.NEVER;
  private long foundingUntilNanos;
  private long backoffNanos;
  private int attempts;
  private boolean wasPressed;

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

  /** For a while, this replica may use {@link tessera.group.message.QuorumRule#FOUNDING}. */
  void allowFounding() {
    foundingUntilNanos = trigger.nowNanos() + FOUNDING_NANOS;
  }

  boolean isFounding() {
    return trigger.nowNanos() < foundingUntilNanos;
  }

  /** Whom to invite, if it is this replica's turn to propose. */
  Optional<List<GroupPeer>> due() {
    List<GroupPeer> seekers =
        peers.alive(peer -> peer.isOnRoster() && peer.memberStatus().activity().isSeeking());
    List<GroupPeer> alive =
        peers.alive(peer -> peer.isOnRoster() || reconfiguration.isAwaited(peer));
    if (!seekers.contains(peers.self())
        || seekers.size() < peers.roster().majority()
        || !peers.couldFormQuorum(alive, isFounding())) {
      withdraw();
      return Optional.empty();
    }
    boolean isPressed = trigger.isPressed() || isFounding();
    if (wantedSinceNanos == Clock.NEVER || (isPressed && !wasPressed)) {
      wantedSinceNanos = trigger.nowNanos();
      wasPressed = isPressed;
    }
    long turn = seekers.stream().filter(this::isBetterPlaced).count();
    long delayNanos =
        backoffNanos
            + turn * (wasPressed ? TURN_NANOS : LEISURELY_TURN_NANOS)
            + (isStillGreeting() ? GREETING_NANOS : 0);
    if (turn == 0 && alive.stream().anyMatch(this::isAboutToSeek)) {
      delayNanos += wasPressed ? GREETING_NANOS : LEISURELY_TURN_NANOS;
    }
    return trigger.isPast(wantedSinceNanos + delayNanos) ? Optional.of(alive) : Optional.empty();
  }

  private boolean isBetterPlaced(GroupPeer peer) {
    return BEST_FIRST.compare(peer, peers.self()) < 0;
  }

  /** Members miss a sequencer a moment apart, and the best placed would be a rival to the first. */
  private boolean isAboutToSeek(GroupPeer peer) {
    return peer.memberStatus().activity() == MemberStatus.Activity.CONTENT && isBetterPlaced(peer);
  }

  /** Servers that start together meet a moment apart, and the last would need a second view. */
  private boolean isStillGreeting() {
    return peers.self().memberStatus().voter().trust() != LogTrust.PROVEN
        && peers.all().stream().anyMatch(peer -> !peer.isAlive() && !peer.isSuspected());
  }

  void withdraw() {
    wantedSinceNanos = Clock.NEVER;
  }

  /** Rivals that keep overtaking each other draw apart. */
  void onProposed() {
    backoffNanos = random.nextLong(BACKOFF_NANOS << Math.min(attempts++, MAX_DOUBLINGS));
  }

  void onInstalled() {
    attempts = 0;
    backoffNanos = 0;
  }
}
