package tessera.app;

/** Thrown if a diff would be far larger than the two states that it compares. */
public final class DiffTooLargeException extends RuntimeException {
  DiffTooLargeException(long maxBytes) {
    super(
        "this diff would take over "
            + (maxBytes >> 10)
            + " KiB, which is far more than its two states; make the change in smaller parts, or"
            + " use shorter names");
  }
}
