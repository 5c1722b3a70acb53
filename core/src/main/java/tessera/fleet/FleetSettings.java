package tessera.fleet;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How patient the fleet is. The values on the directory's sequencer are the ones that count.
 *
 * @param replaceAfterNanos how long a server is reported down before its replicas are rebuilt
 * @param calmNanos how long no server must have joined, and no board been made, before load is
 *     evened out
 */
public record FleetSettings(long replaceAfterNanos, long calmNanos) {
  public static final FleetSettings DEFAULT =
      new FleetSettings(MINUTES.toNanos(5), SECONDS.toNanos(20));
}
