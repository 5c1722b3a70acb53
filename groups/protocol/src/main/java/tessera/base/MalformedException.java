package tessera.base;

/** Bytes that do not decode. Whoever received them counts and drops them. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
