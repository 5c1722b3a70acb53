package tessera.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins this process's threads as the {@link ThreadPlacement} says, with Linux's {@code taskset}.
 *
 * <p>A new thread inherits the cores of the thread that started it, and the JVM and the libraries
 * start threads at any time. So the list of threads is read again every second.
 */
public final class CpuAffinity {
  private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);
  private static final Path THREADS = Path.of("/proc/self/task");

  private final CpuList cpus;

  /** The name that each thread had when it was pinned. It has its parent's name at first. */
  private Map<Path, String> pinned = Map.of();

  private CpuAffinity(CpuList cpus) {
    this.cpus = cpus;
  }

  /** Keeps the whole process on these cores, so that it also counts only these as available. */
  public static CpuAffinity confineTo(CpuList cpus) {
    if (!Files.isDirectory(THREADS)) {
      throw new StartupException("--cpus works only on Linux");
    }
    try {
      // Unlike its other threads, the process's first thread and this one cannot end meanwhile.
      pin(Path.of("/proc/self").toRealPath(), cpus);
      pin(Path.of("/proc/thread-self").toRealPath(), cpus);
      CpuList granted = ownCores();
      if (!Set.copyOf(granted.cores()).equals(Set.copyOf(cpus.cores()))) {
        throw new IOException("of those, this process may use only " + granted);
      }
    } catch (IOException e) {
      throw new StartupException("cannot pin threads to --cpus " + cpus + ": " + e.getMessage());
    }
    return new CpuAffinity(cpus);
  }

  /** Returns the cores that so many lanes leave to other threads, or null if all share all. */
  public @Nullable CpuList coresBeside(int lanes) {
    var placement = new ThreadPlacement(cpus, lanes);
    return placement.reservesCores() ? placement.otherCores() : null;
  }

  /** Starts to pin threads. Call it after everything that asks how many cores there are. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the process does.
  public void pinThreads(int lanes) {
    var placement = new ThreadPlacement(cpus, lanes);
    Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("affinity", true))
        .scheduleWithFixedDelay(() -> pinNewThreads(placement), 0, 1, SECONDS);
  }

  private void pinNewThreads(ThreadPlacement placement) {
    var names = new HashMap<Path, String>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          names.put(thread, name);
          if (!name.equals(pinned.get(thread))) {
            pin(thread, placement.coresOf(name));
            long number = Long.parseLong(thread.getFileName().toString());
            placement.priorityOf(name).ifPresent(priority -> priority.giveTo(number));
          }
        } catch (IOException e) {
          if (Files.exists(thread)) {
            LOG.warn("Cannot pin thread {}: {}", thread.getFileName(), e.getMessage());
          }
        }
      }
      pinned = names;
    } catch (IOException e) {
      LOG.warn("Cannot list the threads to pin: {}", e.toString());
    }
  }

  private static CpuList ownCores() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/status"));
    return CpuList.parse(status.replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1"));
  }

  private static void pin(Path thread, CpuList cores) throws IOException {
    Process taskset =
        new ProcessBuilder("taskset", "-pc", cores.toString(), thread.getFileName().toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String complaint = new String(taskset.getErrorStream().readAllBytes(), UTF_8).strip();
    try {
      if (taskset.waitFor() != 0) {
        throw new IOException(complaint);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while taskset ran", e);
    }
  }
}
