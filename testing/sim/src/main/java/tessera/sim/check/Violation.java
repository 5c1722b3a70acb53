package tessera.sim.check;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Thrown when a promise is broken. It is an error rather than an exception, so that no handler in
 * the core catches it.
 */
public final class Violation extends AssertionError {
  public Violation(String promise, String evidence) {
    super(promise + ": " + evidence);
  }

  public static void require(
      boolean holds, String promise, String format, @Nullable Object... evidence) {
    if (!holds) {
      throw new Violation(promise, String.format(Locale.ROOT, format, evidence));
    }
  }
}
