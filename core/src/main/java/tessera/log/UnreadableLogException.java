package tessera.log;

/** The server cannot start on this log. The message tells the operator why. */
public final class UnreadableLogException extends RuntimeException {
  UnreadableLogException(String message) {
    super(message);
  }
}
