package tessera.guard;

/**
 * Thrown when a guarded application threw an exception or broke its contract. The call has had no
 * effect.
 */
public final class AppFailure extends RuntimeException {
  AppFailure(Throwable cause) {
    super(cause);
  }
}
