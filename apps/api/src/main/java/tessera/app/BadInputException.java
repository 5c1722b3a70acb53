package tessera.app;

/**
 * Thrown for input that is malformed regardless of the state. The message tells the sender what to
 * change.
 */
public final class BadInputException extends RuntimeException {
  public BadInputException(String message) {
    super(message);
  }
}
