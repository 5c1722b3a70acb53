package tessera.app;

/**
 * A built-in state whose rejections for lack of room do not count what its holds will free. Logs of
 * disk format 11 and earlier must be replayed with those, so a board asks for the correction
 * separately. A user's app says {@link Rejection#HELD} in the first place.
 */
public interface ShrinkingHolds {
  /**
   * Returns {@link Rejection#HELD} if the edit that has just been rejected might fit once holds
   * have ended, and otherwise the given rejection. It changes nothing.
   */
  Rejection heldIfRoomMayBeFreed(byte[] opsJson, long seq, boolean isPart, Rejection given);
}
