package tessera.app;

/**
 * The reason why an edit cannot be applied to a board's current state.
 *
 * @param reason a one-word code for programs, such as {@code overlap}
 * @param message a description of the conflict for people
 */
public record Rejection(String reason, String message) implements HoldAttempt {
  /**
   * The reason for an edit that conflicts with a {@link Hold}. It takes precedence over every other
   * reason.
   */
  public static final String HELD = "held";
}
