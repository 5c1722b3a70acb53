package tessera.group.api;

/**
 * Where the later choice of two chains of rosters and its rival have left the last chain that they
 * had in common. Up to the lower of the two numbers they have delivered the same.
 *
 * @param progress the {@link Application#progress} with which the later choice left it, or the
 *     highest number if it never did
 * @param rivalProgress that with which the rival left it, or the highest number if it never did
 * @param isDirect whether the later choice was forced only once since then
 */
public record Parting(long progress, long rivalProgress, boolean isDirect) {
  /** Whether the rival is the common chain itself, and so has all that was confirmed there. */
  public boolean isFromRival() {
    return rivalProgress == Long.MAX_VALUE;
  }

  /** Whether the later choice is the common chain itself, and only the rival was forced. */
  public boolean isByRival() {
    return progress == Long.MAX_VALUE;
  }

  /** Returns the progress after which the later choice lacks what the rival has delivered. */
  public long keptProgress() {
    return isByRival() ? rivalProgress : progress;
  }
}
