package tessera.io;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.fail;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;
import tessera.base.Metrics;
import tessera.group.store.ImageRecovery;
import tessera.log.Lineage;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.log.UnreadableLogException;
import tessera.runtime.Clock;

/** A log on real files whose reads can fail, with a stand-in for its server's event loop. */
final class LogOnFiles implements Closeable {
  static final int SEGMENT_BYTES = 128 << 10;

  private static final long MILLI = 1_000_000;
  private static final LogSettings SETTINGS =
      new LogSettings(
          SEGMENT_BYTES, 16 << 10, 1, 5L * SEGMENT_BYTES, 1 << 20, 20 * MILLI, MILLI, 200 * MILLI);

  private final Path folder;
  private final RandomGenerator random;
  private final Map<String, FailingDevice> devices = new ConcurrentHashMap<>();
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private Clock clock = new Clock();
  private @Nullable FileDisk disk;
  private @Nullable SegmentedLog log;

  LogOnFiles(Path folder, RandomGenerator random) {
    this.folder = folder;
    this.random = random;
  }

  SegmentedLog log() {
    return requireNonNull(log);
  }

  List<Path> segments() throws IOException {
    requireNonNull(disk).awaitIdle();
    return List.copyOf(SegmentFiles.list(folder).values());
  }

  /** A segment keeps its bad sectors when it is renamed. */
  FailingDevice deviceOf(Path segment) {
    String number = String.valueOf(segment.getFileName()).replaceFirst("\\..*", "");
    return devices.computeIfAbsent(number, unused -> new FailingDevice());
  }

  void recoverDevices() {
    devices.values().forEach(FailingDevice::recover);
  }

  /** Kills the process and starts another. Returns false if that refuses to start. */
  boolean restart() {
    close();
    completions.clear();
    clock = new Clock();
    try {
      var files = SegmentFiles.open(folder, (path, file) -> deviceOf(path).reading(file::read));
      disk =
          FileDisk.open(folder, files, completions::add, why -> completions.add(() -> fail(why)));
      log = SegmentedLog.recover(disk, SETTINGS, clock, random, new Metrics());
    } catch (IOException | UncheckedIOException | UnreadableLogException refused) {
      return false;
    }
    new ImageRecovery(log, 0).takeBack(log.readImages(Build.named("")), unused -> {});
    var unused = Lineage.enter(log, disk.bootMark(), random.nextLong(1, Long.MAX_VALUE));
    return true;
  }

  /** Runs so many turns, or until nothing is left to do. Time passes only while the disk rests. */
  void run(int turns) {
    for (int turn = 0; turn < turns; turn++) {
      while (log().wantsFlush()) {
        log().flush();
      }
      requireNonNull(disk).awaitIdle();
      if (!completions.isEmpty()) {
        for (int left = completions.size(); left > 0; left--) {
          completions.remove().run();
        }
      } else if (clock.nextDueNanos() == Clock.NEVER) {
        return;
      } else {
        clock.advance(clock.nextDueNanos(), 0);
        clock.runDueTimers();
      }
    }
  }

  @Override
  public void close() {
    if (disk != null) {
      disk.close();
      disk = null;
    }
  }
}
