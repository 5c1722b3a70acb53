package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Timing and size settings for fleet management. The timings on the directory's sequencer are the
 * ones that take effect.
 *
 * @param replaceAfterNanos how long a server must be reported down before its replicas are rebuilt
 * @param calmNanos how long there must have been no new server or board before load is balanced
 * @param keepers how many servers keep the whole directory. All servers must agree on this
 * @param listeningNanos how long a seed that has just started refuses a founding, so that a cluster
 *     that exists can claim it first
 * @param standInAfterNanos how long a server must be reported down before the boards that have no
 *     other member to spare take stand-ins for it
 */
public record FleetSettings(
    long replaceAfterNanos,
    long calmNanos,
    int keepers,
    long listeningNanos,
    long standInAfterNanos) {
  /**
   * The square root of the largest fleet size, so that a keeper has no more subscribers than there
   * are keepers.
   */
  private static final int KEEPERS = 64;

  /** A server that only one neighbour cannot reach refutes the report within that second. */
  public static final FleetSettings DEFAULT =
      new FleetSettings(MINUTES.toNanos(5), SECONDS.toNanos(20))
          .withStandInsAfter(SECONDS.toNanos(1));

  /** These settings take no stand-ins for a year. */
  public FleetSettings(long replaceAfterNanos, long calmNanos) {
    this(replaceAfterNanos, calmNanos, KEEPERS);
  }

  public FleetSettings(long replaceAfterNanos, long calmNanos, int keepers) {
    this(replaceAfterNanos, calmNanos, keepers, SECONDS.toNanos(1), DAYS.toNanos(365));
  }

  public FleetSettings withStandInsAfter(long nanos) {
    return new FleetSettings(replaceAfterNanos, calmNanos, keepers, listeningNanos, nanos);
  }

  /** For a simulated fleet whose seeds are known to be new. */
  public FleetSettings withoutListening() {
    return new FleetSettings(replaceAfterNanos, calmNanos, keepers, 0, standInAfterNanos);
  }

  public FleetSettings withKeepers(int count) {
    return new FleetSettings(
        replaceAfterNanos, calmNanos, count, listeningNanos, standInAfterNanos);
  }
}
