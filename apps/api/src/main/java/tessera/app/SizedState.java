package tessera.app;

/**
 * A state that estimates its own memory, so that a server can refuse edits before its heap is full.
 * The estimates decide no edit's outcome, and so may differ between replicas.
 *
 * <p>The built-in apps implement this. A user's app need not, because the server estimates its
 * states from the length of their JSON.
 */
public interface SizedState extends State {
  /**
   * Returns the heap that this state takes, or would take after a restore if that is more. It
   * includes what the held parts will add. It is called after every edit, so it must be cheap.
   */
  long memoryBytes();

  /**
   * Returns the most that a validated edit can add to {@link #memoryBytes}. An edit for which this
   * is 0 is accepted even while there is no room for the board to grow.
   *
   * @param bytesBefore the most that the state may take by the time that the edit is applied
   */
  long growthBound(byte[] opsJson, long bytesBefore);

  /** Returns whether a short edit can add far more than its own length, as a copy can. */
  default boolean mayMultiply() {
    return false;
  }
}
