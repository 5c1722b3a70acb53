package tessera.link;

/** What the operator is told of the path to one peer. It outlasts sessions, and decides nothing. */
final class PathQuality {
  private static final long MILLION = 1_000_000;

  /** The share of losses is averaged over about this many datagrams. */
  private static final int DATAGRAMS_AVERAGED = 512;

  private long datagrams;
  private double lostShare;
  private long roundTripNanos;

  void onFate(boolean isLost) {
    datagrams++;
    lostShare += ((isLost ? 1 : 0) - lostShare) / (double) Math.min(datagrams, DATAGRAMS_AVERAGED);
  }

  void setRoundTrip(long smoothedNanos) {
    roundTripNanos = smoothedNanos;
  }

  long datagrams() {
    return datagrams;
  }

  long lostPerMillion() {
    return Math.round(lostShare * MILLION);
  }

  long roundTripMicros() {
    return roundTripNanos / 1_000;
  }
}
