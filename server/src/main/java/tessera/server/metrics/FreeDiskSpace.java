package tessera.server.metrics;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import tessera.base.Metrics;

/**
 * Measures the free space under the data folder. It polls on a thread of its own, because a stalled
 * file system can block the call.
 */
public final class FreeDiskSpace {
  private static final int PERIOD_SECONDS = 5;

  private final File folder;
  private volatile long freeBytes;
  private volatile long sizeBytes;

  private FreeDiskSpace(Path folder) {
    this.folder = folder.toFile();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the process ends.
  public static void report(Path folder, Metrics metrics) {
    var space = new FreeDiskSpace(folder);
    space.measure();
    metrics.gauge(
        "disk_free_bytes",
        "Room left for the data folder.",
        Metrics.Merge.MAX,
        () -> space.freeBytes);
    metrics.gauge(
        "disk_size_bytes",
        "The size of its file system.",
        Metrics.Merge.MAX,
        () -> space.sizeBytes);
    Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("disk-space", true))
        .scheduleWithFixedDelay(space::measure, PERIOD_SECONDS, PERIOD_SECONDS, SECONDS);
  }

  private void measure() {
    freeBytes = folder.getUsableSpace();
    sizeBytes = folder.getTotalSpace();
  }
}
