package tessera.app;

/** Thrown if a later edit is in the way of a merge. The message names what it has changed. */
public final class ConflictException extends RuntimeException {
  public ConflictException(String message) {
    super(message);
  }
}
