package tessera.base;

/** Thrown for bytes that cannot be decoded. The receiver counts them and drops them. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
