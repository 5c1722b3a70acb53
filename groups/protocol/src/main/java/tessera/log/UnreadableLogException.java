package tessera.log;

/** The server cannot start, or go on, with this log. The message tells the operator why. */
public final class UnreadableLogException extends RuntimeException {
  public UnreadableLogException(String message) {
    super(message);
  }

  /** For what passes its checksum, and so is no damage that a peer's copy should silently mend. */
  static UnreadableLogException impossible(String what) {
    return new UnreadableLogException(
        "the log holds " + what + " that this release cannot have written");
  }
}
