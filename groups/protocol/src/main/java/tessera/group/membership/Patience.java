package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.group.message.QuorumReachability;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;

/**
 * Lets a young view change outlast the suspicion of a member that no view can do without. No other
 * change could begin meanwhile. If that member is only late, each new attempt would need all of its
 * steps again, and make it later still.
 */
final class Patience {
  /** It is limited, because a member that reaches more of the others may want to lead. */
  private static final long LIMIT_NANOS = SECONDS.toNanos(4);

  private final GroupPeers peers;
  private final StepTrigger trigger;
  private final long endNanos;

  Patience(ReplicaComponents components) {
    this.peers = components.peers();
    this.trigger = components.trigger();
    this.endNanos = trigger.nowNanos() + LIMIT_NANOS;
  }

  boolean outlastsSuspicions() {
    return peers.reachability() == QuorumReachability.NO_MAJORITY && !trigger.isPast(endNanos);
  }
}
