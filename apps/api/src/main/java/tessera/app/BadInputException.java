package tessera.app;

/** Input that is malformed whatever the state. The message tells its sender what to change. */
public final class BadInputException extends RuntimeException {
  public BadInputException(String message) {
    super(message);
  }
}
