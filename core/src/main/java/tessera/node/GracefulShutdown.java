package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Siblings;
import tessera.group.api.ShutdownImpact;
import tessera.group.replica.ReplicaManager;
import tessera.liveness.FailureDetector;
import tessera.runtime.Clock;

/**
 * Stops a server with little disruption. The server permanently declares itself slow, so its
 * ordering tokens and its clients' edits move elsewhere. It stops once it is only a follower that
 * no group needs, and has left its proofs with the groups that cannot spare it. To the other
 * servers the stop is an ordinary crash, and no guarantee depends on this class.
 */
public final class GracefulShutdown {
  public static final long PATIENCE_NANOS = SECONDS.toNanos(20);

  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RECEIPT_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final long RECEIPT_PATIENCE_NANOS = MILLISECONDS.toNanos(800);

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
  private final FailureDetector liveness;
  private final ReplicaManager groups;
  private final BooleanSupplier hasMultiBoardEdits;
  private final BooleanSupplier isRewritingLog;
  private final Clock clock;

  GracefulShutdown(
      Siblings<GracefulShutdown> lanes,
      FailureDetector liveness,
      ReplicaManager groups,
      BooleanSupplier hasMultiBoardEdits,
      BooleanSupplier isRewritingLog,
      Clock clock) {
    this.lanes = lanes;
    this.liveness = liveness;
    this.groups = groups;
    this.hasMultiBoardEdits = hasMultiBoardEdits;
    this.isRewritingLog = isRewritingLog;
    this.clock = clock;
  }

  /** Starts the handover. The server continues to vote and to answer requests. */
  public void begin() {
    lanes.tellAll(lane -> lane.liveness.leave());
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
        isRewritingLog.getAsBoolean(),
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
    awaitReceipts(clock.nanos() + RECEIPT_PATIENCE_NANOS, stop);
  }

  private void awaitReceipts(long deadlineNanos, Runnable stop) {
    lanes.readAll(
        lane -> lane.groups.prepareToStop(),
        arePrepared -> {
          if (!arePrepared.contains(false) || clock.nanos() >= deadlineNanos) {
            stop.run();
          } else {
            clock.timer(() -> awaitReceipts(deadlineNanos, stop)).setAfter(RECEIPT_POLL_NANOS);
          }
        });
  }
}
