package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How far away a peer is. Only the quickest round trip counts, since load lengthens the others. */
public enum Distance {
  NEAR,
  FAR,
  UNKNOWN;

  private static final long FAR_NANOS = MILLISECONDS.toNanos(10);

  static Distance of(long leastRoundTripNanos) {
    return leastRoundTripNanos < FAR_NANOS ? NEAR : FAR;
  }
}
