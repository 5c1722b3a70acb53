package tessera.app;

/**
 * A type of board, and the factory for its states. An app holds no state of its own, and all boards
 * of its type share one instance.
 */
public interface App {
  /** Returns the name that clients give when they create a board, such as {@code berth-plan}. */
  String name();

  /**
   * Creates a board's state at {@code seq} 0 from the {@code init} that the board was created with.
   *
   * @throws BadInputException if {@code initJson} does not describe a valid state
   */
  State create(byte[] initJson);

  /**
   * Restores a state from the output of {@link State#toJson}. It must behave exactly like the
   * original.
   */
  State restore(byte[] stateJson);

  /**
   * Checks that an edit is well formed, before any work is done to replicate it.
   *
   * @throws BadInputException if {@code opsJson} is malformed regardless of the state
   */
  void validate(byte[] opsJson);

  /**
   * Returns the highest version that an edit tests, or 0 if it tests none. An app whose states are
   * {@link VersionedState}s must override this.
   */
  default long latestVersionNamedIn(byte[] opsJson) {
    return 0;
  }
}
