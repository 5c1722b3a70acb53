package tessera.base;

/** Sound data of another release. The message tells the operator what to do. */
public final class UnknownFormatException extends RuntimeException {
  UnknownFormatException(String message) {
    super(message);
  }
}
