package tessera.torture.fault;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One process's wall clock, moved by libfaketime. Monotonic clocks and the machine's stay right.
 */
final class FakeClock {
  /** The library reads its file again after a second, which it counts in whole seconds. */
  static final Duration DELAY = Duration.ofMillis(2_100);

  private final Path file;
  private final Path library;

  FakeClock(Path file) throws IOException {
    this.file = file.toAbsolutePath();
    library = library().orElseThrow(() -> new IOException("libfaketime is not installed"));
    set(Duration.ZERO);
  }

  static Optional<Path> library() {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
        .map(folder -> Path.of("/usr", folder, "faketime", "libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "FAKETIME_TIMESTAMP_FILE", file.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        // With this workaround on, the JVM's timed waits return at once.
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }

  void set(Duration offset) throws IOException {
    var next = file.resolveSibling(file.getFileName() + ".next");
    Files.writeString(next, String.format(Locale.ROOT, "%+d\n", offset.toSeconds()));
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Removes the shared memory that the library leaves behind when its process is killed. */
  static void cleanUpAfter(long pid) {
    new File("/dev/shm/faketime_shm_" + pid).delete();
    new File("/dev/shm/sem.faketime_sem_" + pid).delete();
  }
}
