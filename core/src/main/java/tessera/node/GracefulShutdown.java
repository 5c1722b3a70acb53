package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.group.api.ShutdownImpact;
import tessera.group.replica.ReplicaManager;
import tessera.liveness.FailureDetector;
import tessera.runtime.Clock;

/**
 * A planned stop. It adds nothing to the protocol: the server calls itself slow for good, so its
 * tokens and its clients' edits go elsewhere, and it stops once it is a follower that nobody needs.
 * The stop itself is a crash like any other, and no promise depends on any of this.
 */
public final class GracefulShutdown {
  public static final long PATIENCE_NANOS = SECONDS.toNanos(20);

  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  private final FailureDetector liveness;
  private final ReplicaManager groups;
  private final Clock clock;

  GracefulShutdown(FailureDetector liveness, ReplicaManager groups, Clock clock) {
    this.liveness = liveness;
    this.groups = groups;
    this.clock = clock;
  }

  /** Starts to hand over. The server goes on voting, and answering whoever still asks it. */
  public void begin() {
    liveness.leave();
  }

  /** Runs {@code stop} as soon as waiting would help no group, or patience is at an end. */
  public void finish(Runnable stop) {
    poll(clock.nanos() + PATIENCE_NANOS, stop);
  }

  private void poll(long deadlineNanos, Runnable stop) {
    long passing = groups.count(ShutdownImpact.PASSING);
    if (passing > 0 && clock.nanos() < deadlineNanos) {
      clock.timer(() -> poll(deadlineNanos, stop)).setAfter(POLL_NANOS);
      return;
    }
    long dependent = passing + groups.count(ShutdownImpact.LASTING);
    if (dependent == 0) {
      LOG.info("Stopping: all {} boards carry on elsewhere", groups.count(ShutdownImpact.NONE));
    } else {
      LOG.warn("Stopping, though {} boards lack a majority or a sequencer elsewhere", dependent);
    }
    stop.run();
  }
}
