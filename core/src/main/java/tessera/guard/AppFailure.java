package tessera.guard;

/** A guarded application threw, or broke its contract. The call has had no effect. */
public final class AppFailure extends RuntimeException {
  AppFailure(Throwable cause) {
    super(cause);
  }
}
