package tessera.group.schedule;

import static tessera.group.schedule.SequencerBalancer.WINDOW_NANOS;

import tessera.group.api.Group.Traffic;

/**
 * Measures the rate at which one replica delivers entries. It has no timer. It reports the lower of
 * the last two windows, so that a single burst does not count as heavy traffic.
 */
public final class TrafficMeter {
  /** A replica need not report its position more often than every this many entries. */
  public static final int RESOLUTION_ENTRIES = 8;

  private final SequencerBalancer balancer;
  private final boolean mayReserveServer;
  private long startNanos;
  private long startPosition;
  private long lastEntries;
  private Traffic traffic = Traffic.LIGHT;

  public TrafficMeter(SequencerBalancer balancer, boolean mayReserveServer) {
    this.balancer = balancer;
    this.mayReserveServer = mayReserveServer;
  }

  public void onDelivered(long position, long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long entries = (long) ((double) (position - startPosition) * WINDOW_NANOS / elapsedNanos);
      traffic = balancer.trafficOf(Math.min(entries, lastEntries));
      lastEntries = entries;
      startNanos = nowNanos;
      startPosition = position;
      if (mayReserveServer) {
        balancer.onTraffic(traffic, entries);
      }
    }
  }

  public Traffic traffic(long nowNanos) {
    return nowNanos - startNanos < 2 * WINDOW_NANOS ? traffic : Traffic.LIGHT;
  }
}
