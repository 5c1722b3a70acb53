package tessera.base;

/**
 * Thrown for intact data in another release's format. The message tells the operator what to do.
 */
public final class UnknownFormatException extends RuntimeException {
  UnknownFormatException(String message) {
    super(message);
  }
}
