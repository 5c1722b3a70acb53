package tessera.control;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How patient the fleet is. The values on the directory's sequencer are the ones that count.
 *
 * @param replaceAfterNanos how long a server is reported down before its replicas are rebuilt
 * @param calmNanos how long no server must have joined, and no board been made, before load is
 *     evened out
 * @param keepers how many servers keep the whole directory. All servers must agree on this
 */
public record FleetSettings(long replaceAfterNanos, long calmNanos, int keepers) {
  /**
   * The root of the largest fleet, so that none has more servers to feed than there are keepers.
   */
  private static final int KEEPERS = 64;

  public static final FleetSettings DEFAULT =
      new FleetSettings(MINUTES.toNanos(5), SECONDS.toNanos(20));

  public FleetSettings(long replaceAfterNanos, long calmNanos) {
    this(replaceAfterNanos, calmNanos, KEEPERS);
  }

  public FleetSettings withKeepers(int count) {
    return new FleetSettings(replaceAfterNanos, calmNanos, count);
  }
}
