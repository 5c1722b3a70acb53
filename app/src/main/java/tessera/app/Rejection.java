package tessera.app;

/**
 * Why an edit does not fit a board as it stands.
 *
 * @param reason one word for programs, such as {@code overlap}
 * @param message what collided, for a person
 */
public record Rejection(String reason, String message) {}
