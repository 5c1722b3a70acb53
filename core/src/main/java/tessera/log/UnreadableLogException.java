package tessera.log;

/** The server cannot start, or go on, with this log. The message tells the operator why. */
public final class UnreadableLogException extends RuntimeException {
  public UnreadableLogException(String message) {
    super(message);
  }
}
