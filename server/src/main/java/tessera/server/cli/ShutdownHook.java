package tessera.server.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.io.FileGuard;
import tessera.node.GracefulShutdown;
import tessera.server.gateway.Gateway;
import tessera.server.runtime.ServiceThread;

/**
 * Handles SIGTERM and Ctrl-C while it is open: it hands over the ordering tokens, drains the
 * clients, and exits with 0.
 */
final class ShutdownHook implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("Server");

  /** A protocol thread that is stuck must not keep the process alive. */
  private static final long PATIENCE_NANOS = GracefulShutdown.LONGEST_NANOS + SECONDS.toNanos(1);

  private static final Duration PUT_BACK_PATIENCE = Duration.ofSeconds(20);

  private static final Duration NOTICE_PATIENCE = Duration.ofSeconds(2);

  private final Thread hook;

  ShutdownHook(
      GracefulShutdown gracefulShutdown, ServiceThread protocol, Gateway gateway, Duration notice) {
    hook = new Thread(() -> stop(gracefulShutdown, protocol, gateway, notice), "stop");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  private static void stop(
      GracefulShutdown gracefulShutdown, ServiceThread protocol, Gateway gateway, Duration notice) {
    try {
      LOG.info("Told to stop: handing over tokens and clients");
      protocol.execute(gracefulShutdown::begin);
      gateway.drainConnections(notice);
      // A log that has just been destroyed must know it, so that the stop waits for its rewrite.
      boolean unused = FileGuard.awaitAll(NOTICE_PATIENCE);
      // This comes last, so that it also covers a token that a view change has moved here
      // meanwhile.
      var relieved = new CountDownLatch(1);
      protocol.execute(() -> gracefulShutdown.finish(relieved::countDown));
      if (!relieved.await(PATIENCE_NANOS, NANOSECONDS)) {
        LOG.warn("Stopping without a word from the protocol's thread");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (!FileGuard.awaitAll(PUT_BACK_PATIENCE)) {
      LOG.warn("Stopping, though some files may not be in their places");
    }
    Logging.finish();
    Runtime.getRuntime().halt(0);
  }

  /** Removes the hook, so that a server that stops for another reason keeps its exit code. */
  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(hook);
  }
}
