package tessera.server.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/**
 * Configures logging as one line per event. A server logs on stdout, which leaves stderr for its
 * final error. Other commands log on stderr, since scripts read their stdout. {@code
 * -Dtessera.log=debug} sets the level, and {@code -Dlogback.configurationFile} replaces this
 * configuration.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final int MAX_WAITING_LINES = 8192;

  private static volatile String target = "System.out";

  /** Call this before anything logs. */
  public static void useStandardError() {
    target = "System.err";
  }

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    // A configuration of your own can send the log elsewhere. There is none by default, because
    // this one never blocks the protocol thread. Set it if you need another format or destination,
    // and keep its appenders from blocking. The gain was not measured. No journal entry covers it,
    // and no other document does.
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n");
    encoder.start();
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(context);
    console.setEncoder(encoder);
    console.setTarget(target);
    console.addFilter(new EchoFilter());
    console.start();

    // If stdout is a full pipe or a stalled disk, lines are dropped rather than blocking the
    // protocol thread.
    var background = new AsyncAppender();
    background.setContext(context);
    background.setQueueSize(MAX_WAITING_LINES);
    background.setNeverBlock(true);
    background.addAppender(console);
    background.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(background);
    // -Dtessera.log=debug adds the debug lines. It is off to keep the log short. Turn it on while
    // you trace a fault. Neither its gain nor its cost was measured. No journal entry covers it,
    // and no other document does.
    root.setLevel(Level.toLevel(System.getProperty("tessera.log"), Level.INFO));
    context.getLogger("io.netty").setLevel(Level.WARN);
    // With only a loopback interface, Netty warns that its channels' ids are random. None is used.
    context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Flushes the queued lines, for a second at most, and stops logging. */
  static void finish() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  /** Prints the one line with which a command fails. */
  public static void printError(String line) {
    System.err.println("tessera: " + line);
  }
}
