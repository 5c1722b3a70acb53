package tessera.log;

/**
 * Thrown when the server cannot start or continue with this log. The message tells the operator
 * why.
 */
public final class UnreadableLogException extends RuntimeException {
  public UnreadableLogException(String message) {
    super(message);
  }

  /**
   * Returns an exception for invalid data that passes its checksum. Such data is not disk damage,
   * and must not be silently repaired from a peer.
   */
  static UnreadableLogException impossible(String what) {
    return new UnreadableLogException(
        "the log holds " + what + " that this release cannot have written");
  }
}
