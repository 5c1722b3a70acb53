package tessera.fuzz;

import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The entry points that Jazzer calls by name, in the JVM of one {@link JazzerRun}. */
public final class Driver {
  static final String TAKEN = "stat::taken:";

  private static @Nullable Target target;
  private static long taken;

  private Driver() {}

  public static void fuzzerInitialize(String[] args) {
    silenceLogs();
    target = Targets.valueOf(args[0]).make();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (requireNonNull(target).feed(input)) {
      taken++;
    }
  }

  public static void fuzzerTearDown() {
    System.err.println(TAKEN + " " + taken);
  }

  static void silenceLogs() {
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.OFF);
    root.detachAndStopAllAppenders();
  }
}
