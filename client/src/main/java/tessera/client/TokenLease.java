package tessera.client;

/**
 * Tracks when a connection's token expires, and when to renew it. Times are by the server's clock,
 * since the client's may be hours off.
 */
final class TokenLease {
  private static final long MIN_GAP_MILLIS = 100;

  private long expiresAtMillis = Long.MAX_VALUE;
  private long renewAtMillis = Long.MAX_VALUE;

  /**
   * Schedules renewal for when a quarter is left of the lifetime that the token had when first
   * seen.
   */
  void onGranted(long untilMillis, long nowMillis) {
    if (untilMillis != 0 && untilMillis != expiresAtMillis) {
      expiresAtMillis = untilMillis;
      renewAtMillis = untilMillis - (untilMillis - nowMillis) / 4;
    }
  }

  /**
   * Whether to renew now. If the renewal does not extend the expiry, the next attempt is due after
   * half the remaining time.
   */
  boolean claimRenewal(long nowMillis) {
    if (nowMillis < renewAtMillis) {
      return false;
    }
    renewAtMillis = nowMillis + Math.max(MIN_GAP_MILLIS, (expiresAtMillis - nowMillis) / 2);
    return true;
  }

  /**
   * Whether the token has expired, allowing a margin because the server's time is known only to
   * within a round trip.
   */
  boolean hasEnded(long nowMillis) {
    return nowMillis >= expiresAtMillis - MIN_GAP_MILLIS;
  }
}
