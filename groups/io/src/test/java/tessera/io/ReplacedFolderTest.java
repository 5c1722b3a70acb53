package tessera.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server must write only to the files that its next start will read. */
final class ReplacedFolderTest {
  private static final String SEGMENT = "000000000001.log";
  private static final String FAILURE = "no longer the file that this server opened";

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  @TempDir Path parent;

  @Test
  void aWriteIntoAHiddenFolderIsNotReportedAsSynced() throws Exception {
    try (FileDisk disk = openWithOneSegment()) {
      replaceFolder();
      disk.write(1, 0, new byte[] {1}, () -> events.add("synced"));

      assertThat(nextEvent()).contains(FAILURE);
    }
  }

  @Test
  void aWriteIntoADeletedSegmentIsReportedOnlyOnceTheFileIsBack() throws Exception {
    try (FileDisk disk = openWithOneSegment()) {
      Files.delete(folder().resolve(SEGMENT));
      disk.write(1, 0, new byte[] {1}, () -> events.add("synced"));

      assertThat(nextEvent()).isEqualTo("synced");
      assertThat(Files.readAllBytes(folder().resolve(SEGMENT))).hasSize(4096).startsWith(1, 0);
    }
  }

  @Test
  void aLogInsideAnotherLogsFolderPutsBothFoldersBack() throws Exception {
    FileDisk.announce(parent);
    try (FileDisk disk = openWithOneSegment()) {
      try (var files = Files.walk(parent)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }

      disk.write(1, 0, new byte[] {1}, () -> events.add("synced"));

      assertThat(nextEvent()).isEqualTo("synced");
      assertThat(Files.readAllBytes(folder().resolve(SEGMENT))).startsWith(1, 0);
    }
  }

  @Test
  void theFolderThatTookThePlaceKeepsItsSegments() throws Exception {
    try (FileDisk disk = openWithOneSegment()) {
      replaceFolder();
      disk.delete(1, () -> events.add("deleted"));

      assertThat(nextEvent()).contains(FAILURE);
      assertThat(folder().resolve(SEGMENT)).hasContent("theirs");
    }
  }

  @Test
  void errorsOfStatOnlyDelayTheWork() throws Exception {
    try (FileDisk disk = openWithOneSegment()) {
      // A link that leads to itself fails every look at a path, and says nothing about the file.
      Path lock = folder().resolve("log.lock");
      Path saved = Files.createLink(parent.resolve("saved"), lock);
      Files.move(Files.createSymbolicLink(parent.resolve("loop"), lock), lock, ATOMIC_MOVE);

      disk.delete(1, () -> events.add("deleted"));
      assertThat(events.poll(3 * FileGuard.CHECK_MILLIS, MILLISECONDS)).isNull();
      Files.move(saved, lock, ATOMIC_MOVE);

      assertThat(nextEvent()).isEqualTo("deleted");
    }
  }

  @Test
  void anIdleServerNoticesToo() throws Exception {
    try (FileDisk unused = openWithOneSegment()) {
      Files.move(folder(), parent.resolve("moved"));

      assertThat(nextEvent()).contains(FAILURE);
    }
  }

  /** The periodic check runs on a thread of its own, beside the one that deletes segments. */
  @Test
  void aFileThatTheServerItselfDeletesIsNotMissed() throws Exception {
    try (SegmentFiles files = SegmentFiles.open(folder())) {
      var deleter =
          new FutureTask<Void>(
              () -> {
                for (int i = 0; i < 5_000; i++) {
                  files.create(i, 0, new byte[0], false);
                  files.delete(i);
                }
                return null;
              });
      new Thread(deleter).start();
      try {
        while (!deleter.isDone()) {
          assertThat(files.areSound()).isTrue();
        }
      } finally {
        deleter.get();
      }
    }
  }

  private FileDisk openWithOneSegment() throws Exception {
    FileDisk disk = FileDisk.open(folder(), Runnable::run, events::add);
    disk.create(1, 4096, made -> events.add("made"));
    assertThat(nextEvent()).isEqualTo("made");
    return disk;
  }

  /** Has the effect of mounting a volume with another log over the folder. */
  private void replaceFolder() throws IOException {
    Files.move(folder(), parent.resolve("hidden"));
    Files.createDirectory(folder());
    Files.createFile(folder().resolve("log.lock"));
    Files.writeString(folder().resolve(SEGMENT), "theirs");
  }

  private Path folder() {
    return parent.resolve("data");
  }

  private String nextEvent() throws InterruptedException {
    return String.valueOf(events.poll(30, SECONDS));
  }
}
