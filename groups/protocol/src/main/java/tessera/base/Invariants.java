package tessera.base;

/**
 * Assertions that stay enabled in production, because a server that has violated an invariant must
 * stop answering.
 */
public final class Invariants {
  private Invariants() {}

  public static void invariant(boolean holds, String rule) {
    if (!holds) {
      throw new AssertionError("broken invariant: " + rule);
    }
  }
}
