package tessera.app;

/**
 * An app that can prepare a change of a board's present state, for an undo, a copy or a file. Any
 * thread may call these methods. They throw what {@link #diff} throws.
 */
public interface MergingApp extends DiffingApp {
  /** Returns the operations of an edit that changes nothing. */
  byte[] blankEdit();

  /** Returns the change that gives the board another state, whatever it has now. */
  Change overwrite(byte[] presentJson, byte[] toJson, int maxStepBytes);

  /**
   * Returns the change that does to the present state what lies between two other states, and keeps
   * all else. All three are the output of {@link State#toJson}.
   *
   * @throws ConflictException if anything that differs between the two is no longer as in the
   *     first, or if the result would be no valid state
   */
  Change merge(byte[] fromJson, byte[] toJson, byte[] presentJson, int maxStepBytes);
}
