package tessera.group.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.group.api.Application;
import tessera.group.membership.ReplicaComponents;
import tessera.group.message.Multicast;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.MemoryWait;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;
import tessera.runtime.Clock;

/**
 * Reclaims memory from a replica that is not delivering, so that one stalled group cannot starve
 * the others. The replica's logged entries are spilled to disk, and its own undelivered multicasts
 * are abandoned. Their clients will retry them.
 *
 * <p>Stalled replicas are evicted only while memory is tight, yet no replica has to be woken when
 * it becomes tight. Each replica checks the budget in its own steps. Among the replicas that kept
 * their memory, the last one to check saw a total that included all the others, and found that it
 * was not tight.
 */
final class StallEviction {
  /**
   * How long a replica that does not report a stall may go without delivering. This is longer than
   * any failover.
   */
  private static final long NO_PROGRESS_NANOS = MILLISECONDS.toNanos(1500);

  private static final long MAX_PAUSE_NANOS = 16 * NO_PROGRESS_NANOS;

  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final DivergenceDetector divergenceDetector;
  private final MemoryWait memoryWait;
  private final Application application;
  private final GroupResources resources;
  private final StepTrigger trigger;
  private long position;
  private long sinceNanos = Clock.NEVER;

  /**
   * An application may send again at once what was abandoned. Those messages get this long, and
   * twice as long each time that nothing has been delivered, or they would never be sent.
   */
  private long pauseNanos;

  private long abandonedNanos;
  private long abandonedAtPosition = -1;

  StallEviction(
      ReplicaComponents components,
      MemoryWait memoryWait,
      Application application,
      GroupResources resources) {
    this.groupLog = components.groupLog();
    this.pendingMulticasts = components.pendingMulticasts();
    this.divergenceDetector = components.divergenceDetector();
    this.trigger = components.trigger();
    this.memoryWait = memoryWait;
    this.application = application;
    this.resources = resources;
  }

  /**
   * Called after delivery. Returns true if the replica is stuck and should free any other memory
   * that it can.
   */
  boolean step(boolean isStalled) {
    boolean isStuck = isStuck(isStalled);
    // A diverged replica can install a snapshot only if the entries after it are in memory, so it
    // spills as late as it can.
    if ((isStuck && !divergenceDetector.hasDiverged()) || resources.memory().isOverdrawn()) {
      groupLog.spill();
    }
    if (!divergenceDetector.hasDiverged() && !memoryWait.isWaiting()) {
      groupLog.reload(resources.settings().batchBytes(), trigger);
    }
    if (isStuck && pendingMulticasts.hasAnyFor(Multicast.Audience.APPLICATION)) {
      abandonUnlessPausing();
    }
    return isStuck;
  }

  /**
   * Whether messages have been abandoned since the last delivery. That ends without a further
   * multicast, because the announcement of it is delivered as soon as the group works.
   */
  boolean hasAbandoned() {
    return abandonedAtPosition == groupLog.deliveredPosition();
  }

  private void abandonUnlessPausing() {
    boolean isRepeated = hasAbandoned();
    if (isRepeated && !trigger.isPast(abandonedNanos + pauseNanos)) {
      return;
    }
    pauseNanos = isRepeated ? Math.min(2 * pauseNanos, MAX_PAUSE_NANOS) : NO_PROGRESS_NANOS;
    abandon();
  }

  void abandonIfDisowned() {
    if (!pendingMulticasts.isEmpty() && application.disownsMulticasts()) {
      abandon();
    }
  }

  /** Abandons the application's messages, if it has any, so that it confirms none of them. */
  void abandon() {
    if (!pendingMulticasts.hasAnyFor(Multicast.Audience.APPLICATION)) {
      return;
    }
    abandonedNanos = trigger.nowNanos();
    abandonedAtPosition = groupLog.deliveredPosition();
    pendingMulticasts.abandonAndAnnounce();
    application.onGivenUp();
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
    return isStalled || trigger.isPast(sinceNanos + NO_PROGRESS_NANOS);
  }
}
