package tessera.app;

/** A kind of board. It holds no state of its own, and is shared by all boards of its kind. */
public interface App {
  /** The name that a board is made with, such as {@code berth-plan}. */
  String name();

  /**
   * Makes a board's state at {@code seq} 0 from the {@code init} that the board was made with.
   *
   * @throws BadInputException if {@code initJson} describes no lawful state
   */
  State create(byte[] initJson);

  /** Makes a state that behaves exactly as the one whose {@link State#toJson} this is. */
  State restore(byte[] stateJson);

  /**
   * Checks an edit's form, before it costs anything to replicate.
   *
   * @throws BadInputException if no state could make sense of {@code opsJson}
   */
  void validate(byte[] opsJson);

  /**
   * Whether different states may be used by different threads at once, which a busy server then
   * does. An app from a jar is kept to one thread whatever it says.
   */
  default boolean isThreadSafe() {
    return false;
  }
}
