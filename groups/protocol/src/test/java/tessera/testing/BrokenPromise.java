package tessera.testing;

/** The failure that a test of an open bug expects. No mistake in the test's set-up throws it. */
public final class BrokenPromise extends AssertionError {
  private BrokenPromise(String message) {
    super(message);
  }

  public static void require(boolean holds, String promise, Object evidence) {
    if (!holds) {
      throw new BrokenPromise(promise + ": " + evidence);
    }
  }
}
