package tessera.archive;

/**
 * How long an owner wants its entries.
 *
 * @param nowMillis the time that the owner's clocks have reached, or 0 if that is not known
 * @param givesWay whether the oldest entries may go early, when the archives outgrow a share
 */
public record Retention(long keepMillis, long nowMillis, boolean givesWay) {
  /** Lets nothing expire, for an owner that cannot tell just now. */
  public static final Retention UNKNOWN = new Retention(Long.MAX_VALUE, 0, true);

  /** Keeps every entry, outside the room that the other streams share. */
  public static final Retention FOR_EVER = new Retention(Long.MAX_VALUE, 0, false);

  long expiredBeforeMillis() {
    return Math.max(0, nowMillis - keepMillis);
  }
}
