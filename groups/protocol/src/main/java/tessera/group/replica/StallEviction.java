package tessera.group.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.group.api.Application;
import tessera.group.membership.ReplicaComponents;
import tessera.group.message.Multicast;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;
import tessera.runtime.Clock;

/**
 * Takes memory back from a replica that delivers nothing, so that a sick group hurts no other. What
 * it has logged is stowed, and its own messages are given up: their clients will send them again.
 *
 * <p>This happens only while memory is tight, and yet nobody need be woken when it becomes so. Of
 * the replicas that kept what they had, the last to look counted all the others, and found room.
 */
final class StallEviction {
  /** Longer than any failover, for a group that stands still for some reason other than a stall. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1500);

  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final DivergenceDetector divergenceDetector;
  private final Application application;
  private final GroupResources resources;
  private final StepTrigger trigger;
  private long position;
  private long sinceNanos = Clock.NEVER;

  StallEviction(ReplicaComponents components, Application application, GroupResources resources) {
    this.groupLog = components.groupLog();
    this.pendingMulticasts = components.pendingMulticasts();
    this.divergenceDetector = components.divergenceDetector();
    this.trigger = components.trigger();
    this.application = application;
    this.resources = resources;
  }

  /** Called after delivery. True if the replica should let go of whatever else it can. */
  boolean step(boolean isStalled) {
    boolean isStuck = isStuck(isStalled);
    // A diverged replica needs the entries after its new snapshot at hand, to log them with it.
    if (!divergenceDetector.hasDiverged()) {
      if (isStuck || resources.memory().isOverdrawn()) {
        groupLog.spill();
      }
      groupLog.reload(resources.settings().batchBytes(), trigger);
    }
    if (isStuck && pendingMulticasts.hasAnyFor(Multicast.Audience.APPLICATION)) {
      pendingMulticasts.startAfresh();
      application.onGivenUp();
    }
    return isStuck;
  }

  private boolean isStuck(boolean isStalled) {
    boolean isTight = resources.memory().isTight();
    long delivered = groupLog.deliveredPosition();
    if (!isTight || (pendingMulticasts.isEmpty() && delivered == groupLog.last())) {
      sinceNanos = Clock.NEVER;
      return isTight && isStalled;
    }
    if (delivered != position || sinceNanos == Clock.NEVER) {
      position = delivered;
      sinceNanos = trigger.nowNanos();
    }
    return isStalled || trigger.isPast(sinceNanos + PATIENCE_NANOS);
  }
}
