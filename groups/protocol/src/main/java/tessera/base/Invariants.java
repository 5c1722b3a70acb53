package tessera.base;

/** Checks that stay on in production: a server that has broken a rule must not go on answering. */
public final class Invariants {
  private Invariants() {}

  public static void invariant(boolean holds, String rule) {
    if (!holds) {
      throw new AssertionError("broken invariant: " + rule);
    }
  }
}
