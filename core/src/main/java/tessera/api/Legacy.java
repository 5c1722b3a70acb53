package tessera.api;

/**
 * Where a deleted board left off. A board that is given its name starts from here, because other
 * boards and clients know it by name alone.
 *
 * @param clock the last vote that it gave; a late step for that vote must find no new hold
 * @param floorMillis above the {@code at} of every multi-board edit that it decided, so that a
 *     resend of one is not applied on the other boards a second time
 */
public record Legacy(long clock, long floorMillis) {
  public static final Legacy NONE = new Legacy(0, 0);
}
