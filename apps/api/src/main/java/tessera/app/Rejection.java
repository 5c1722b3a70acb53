package tessera.app;

/**
 * Why an edit does not fit a board as it stands.
 *
 * @param reason one word for programs, such as {@code overlap}
 * @param message what collided, for a person
 */
public record Rejection(String reason, String message) implements HoldAttempt {
  /** The reason for an edit that collides with a {@link Hold}. It outranks every other. */
  public static final String HELD = "held";
}
