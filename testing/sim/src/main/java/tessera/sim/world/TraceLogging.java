package tessera.sim.world;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * An SLF4J provider that writes the core's log, at every level, to the trace, with the simulated
 * time and the server's name. It costs nothing when tracing is off. The property {@code
 * slf4j.provider} selects it.
 */
public final class TraceLogging implements SLF4JServiceProvider {
  private static final ThreadLocal<@Nullable Consumer<String>> LINES = new ThreadLocal<>();

  /** Must come before the first use of any logger. */
  public static void select() {
    System.setProperty("slf4j.provider", TraceLogging.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  static void during(Runnable turn, Consumer<String> lines) {
    LINES.set(lines);
    try {
      turn.run();
    } finally {
      LINES.remove();
    }
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new TraceLogger();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class TraceLogger extends LegacyAbstractLogger {
    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        Marker marker,
        String pattern,
        Object[] arguments,
        @Nullable Throwable thrown) {
      String line = level + " " + MessageFormatter.basicArrayFormat(pattern, arguments);
      requireNonNull(LINES.get()).accept(thrown == null ? line : line + ": " + thrown);
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return LINES.get() != null;
    }

    @Override
    public boolean isDebugEnabled() {
      return isTraceEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return isTraceEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isTraceEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return isTraceEnabled();
    }
  }
}
