package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Siblings;
import tessera.group.GroupNode;
import tessera.group.api.ShutdownImpact;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Stops a server with little disruption. The server permanently declares itself slow, so its
 * ordering tokens and its clients' edits move elsewhere. It stops once it is only a follower that
 * no group needs, and has left its proofs with the groups that cannot spare it. Last, it seals its
 * logs. To the other servers the stop is an ordinary crash, and no guarantee depends on this class.
 */
public final class GracefulShutdown {
  public static final long PATIENCE_NANOS = SECONDS.toNanos(20);

  private static final long SEAL_PATIENCE_NANOS = SECONDS.toNanos(10);

  /** How long {@link #finish} may take, for the handover, the proofs and the seal. */
  public static final long LONGEST_NANOS = 2 * PATIENCE_NANOS + SEAL_PATIENCE_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SYNC_POLL_NANOS = MILLISECONDS.toNanos(5);

  /** The default timeout of an edit. Waiting for longer would help no client that uses it. */
  private static final long EDIT_PATIENCE_NANOS = SECONDS.toNanos(5);

  /** What a stop of one lane, or of all, would interrupt at this moment. */
  private record Impact(long passing, long lasting, long spared, boolean rewrite, boolean edits) {
    Impact plus(Impact other) {
      return new Impact(
          passing + other.passing,
          lasting + other.lasting,
          spared + other.spared,
          rewrite || other.rewrite,
          edits || other.edits);
    }
  }

  private final Siblings<GracefulShutdown> lanes;
  private final GroupNode stack;
  private final ReplicaManager groups;
  private final BooleanSupplier hasMultiBoardEdits;
  private final Clock clock;

  GracefulShutdown(
      Siblings<GracefulShutdown> lanes, GroupNode stack, BooleanSupplier hasMultiBoardEdits) {
    this.lanes = lanes;
    this.stack = stack;
    this.groups = stack.groups();
    this.hasMultiBoardEdits = hasMultiBoardEdits;
    this.clock = stack.clock();
  }

  /** Starts the handover. The server continues to vote and to answer requests. */
  public void begin() {
    lanes.tellAll(lane -> lane.stack.liveness().leave());
  }

  /**
   * Runs {@code stop} as soon as further waiting would help no group, no multi-board edit and no
   * log that is being rewritten, or when the timeout expires.
   */
  public void finish(Runnable stop) {
    poll(clock.nanos(), stop);
  }

  private void poll(long beganNanos, Runnable stop) {
    lanes.readAll(
        GracefulShutdown::impact,
        all -> decide(all.stream().reduce(Impact::plus).orElseThrow(), beganNanos, stop));
  }

  private Impact impact() {
    return new Impact(
        groups.count(ShutdownImpact.PASSING),
        groups.count(ShutdownImpact.LASTING),
        groups.count(ShutdownImpact.NONE),
        stack.log().isRewriting(),
        hasMultiBoardEdits.getAsBoolean());
  }

  private void decide(Impact impact, long beganNanos, Runnable stop) {
    long waitedNanos = clock.nanos() - beganNanos;
    if (((impact.passing() > 0 || impact.rewrite()) && waitedNanos < PATIENCE_NANOS)
        || (impact.edits() && waitedNanos < EDIT_PATIENCE_NANOS)) {
      clock.timer(() -> poll(beganNanos, stop)).setAfter(POLL_NANOS);
      return;
    }
    long dependent = impact.passing() + impact.lasting();
    if (dependent == 0) {
      LOG.info("Stopping: all {} boards carry on elsewhere", impact.spared());
    } else {
      LOG.warn("Stopping, though {} boards lack a majority or a sequencer elsewhere", dependent);
    }
    await(
        lane -> lane.groups.prepareToStop(),
        clock.nanos() + PATIENCE_NANOS,
        "Stopping without having left all proofs of this disk: after a reboot, boards may wait",
        () -> seal(stop));
  }

  private void seal(Runnable stop) {
    await(
        lane -> lane.stack.seal(),
        clock.nanos() + SEAL_PATIENCE_NANOS,
        "Stopping without having sealed the log, since the disk is stalled or full",
        stop);
  }

  private void await(
      Predicate<GracefulShutdown> step, long deadlineNanos, String warning, Runnable then) {
    lanes.readAll(
        step::test,
        areDone -> {
          if (!areDone.contains(false)) {
            then.run();
          } else if (clock.nanos() >= deadlineNanos) {
            LOG.warn(warning);
            then.run();
          } else {
            clock.timer(() -> await(step, deadlineNanos, warning, then)).setAfter(SYNC_POLL_NANOS);
          }
        });
  }
}
