package tessera.server.cli;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a file that an operator replaces while the server is running. It polls the content,
 * because the tools that deliver such files swap links and folders, which a file system watch would
 * miss. A missing or partly written file is ignored, and logged once.
 */
final class FileWatcher<T> implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger("Server");
  private static final long POLL_MILLIS = 1_000;

  private final String what;
  private final Supplier<T> read;
  private final Consumer<T> use;
  private T inUse;
  private String complaint = "";

  FileWatcher(String what, T inUse, Supplier<T> read, Consumer<T> use) {
    this.what = what;
    this.inUse = inUse;
    this.read = read;
    this.use = use;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  static <T> void follow(String what, T inUse, Supplier<T> read, Consumer<T> use) {
    Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(what, true))
        .scheduleWithFixedDelay(
            new FileWatcher<>(what, inUse, read, use),
            POLL_MILLIS,
            POLL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void run() {
    try {
      T found = read.get();
      if (!found.equals(inUse)) {
        use.accept(found);
        inUse = found;
      }
      complaint = "";
    } catch (RuntimeException e) {
      if (!complaint.equals(e.getMessage())) {
        complaint = String.valueOf(e.getMessage());
        LOG.warn("Keeping the present {}: {}", what, complaint);
      }
    }
  }
}
