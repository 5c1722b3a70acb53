package tessera.group.api;

/**
 * Where a forced chain of rosters and a rival have left the last chain that they had in common. Up
 * to the lower of the two numbers they have delivered the same.
 *
 * @param progress the {@link Application#progress} with which the forced chain left it
 * @param rivalProgress that with which the rival left it, or the highest number if it never did
 * @param isDirect whether the forced chain was forced only once since then
 */
public record Parting(long progress, long rivalProgress, boolean isDirect) {
  /** Whether the rival is the common chain itself, and so has all that was confirmed there. */
  public boolean isFromRival() {
    return rivalProgress == Long.MAX_VALUE;
  }
}
