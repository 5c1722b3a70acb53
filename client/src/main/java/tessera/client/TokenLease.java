package tessera.client;

/**
 * When a connection's token runs out, and when to offer the server a new one. Times are the
 * server's, since the client's clock may be hours off.
 */
final class TokenLease {
  private static final long MIN_GAP_MILLIS = 100;

  private long expiresAtMillis = Long.MAX_VALUE;
  private long renewAtMillis = Long.MAX_VALUE;

  /** A token is renewed when a quarter of the life that it had at first sight is left. */
  void onGranted(long untilMillis, long nowMillis) {
    if (untilMillis != 0 && untilMillis != expiresAtMillis) {
      expiresAtMillis = untilMillis;
      renewAtMillis = untilMillis - (untilMillis - nowMillis) / 4;
    }
  }

  /** Whether to offer one now. If that gains no time, the next offer is due in half of the rest. */
  boolean claimRenewal(long nowMillis) {
    if (nowMillis < renewAtMillis) {
      return false;
    }
    renewAtMillis = nowMillis + Math.max(MIN_GAP_MILLIS, (expiresAtMillis - nowMillis) / 2);
    return true;
  }

  /** Roughly: the server's time is known only to within a round trip. */
  boolean hasEnded(long nowMillis) {
    return nowMillis >= expiresAtMillis - MIN_GAP_MILLIS;
  }
}
