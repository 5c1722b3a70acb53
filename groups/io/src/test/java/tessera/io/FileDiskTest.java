package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.Metrics;
import tessera.log.Log.Namespace;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

@Timeout(120)
final class FileDiskTest {
  /** Every write to this device fails as it would on a full disk. */
  private static final Path FULL_DEVICE = Path.of("/dev/full");

  private static final int SEGMENT_BYTES = 300_000;
  private static final Disk.Mark MARK =
      new Disk.Mark(1, SEGMENT_BYTES + Disk.SECTOR_BYTES, new byte[] {4, 5});

  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final List<String> fatal = new ArrayList<>();
  private final List<Object> results = new ArrayList<>();
  @TempDir Path directory;

  @Test
  void whatWasSyncedIsThereAfterReopening() throws Exception {
    try (FileDisk disk = open()) {
      create(disk, 7);
      disk.write(7, 290_000, new byte[] {1, 2, 3}, () -> results.add("synced"));
      runUntil(() -> results.contains("synced"));
    }

    try (FileDisk disk = open()) {
      assertThat(disk.segments()).containsExactly(7L);
      assertThat(disk.sizeOf(7)).isEqualTo(SEGMENT_BYTES);
      assertThat(disk.readNow(7, 289_999, 5)).containsExactly(0, 1, 2, 3, 0);
    }
  }

  @Test
  void aMarkGoesToTheTrailerAndToTheCopy() throws Exception {
    byte[] trailer = new byte[2 * Disk.SECTOR_BYTES];
    trailer[0] = 9;
    try (FileDisk disk = open()) {
      disk.create(7, SEGMENT_BYTES, trailer, results::add);
      runUntil(() -> results.contains(true));
      writeWithMark(disk);
    }

    try (FileDisk disk = open()) {
      assertThat(disk.readNow(7, SEGMENT_BYTES, 2)).containsExactly(9, 0);
      assertThat(disk.readNow(7, MARK.offset(), 3)).containsExactly(4, 5, 0);
      assertThat(disk.readMarkCopy(1)).startsWith(4, 5, 0);
    }
  }

  @Test
  void aWriteInACopyKeepsWhatWasSyncedAndLeavesTheOldFileUntouched() throws Exception {
    try (FileDisk disk = open()) {
      disk.create(7, SEGMENT_BYTES, new byte[2 * Disk.SECTOR_BYTES], results::add);
      runUntil(() -> results.contains(true));
      disk.write(7, 100, new byte[] {1}, () -> results.add("first"));
      runUntil(() -> results.contains("first"));
      Path old = Files.createLink(directory.resolve("old"), SegmentFiles.pathOf(directory, 7));
      byte[] before = Files.readAllBytes(old);

      disk.writeInCopy(7, 101, new byte[] {2, 9}, 1, MARK, () -> {});
      disk.write(7, 102, new byte[] {3}, () -> results.add("last"));
      runUntil(() -> results.contains("last"));

      assertThat(old).hasBinaryContent(before);
    }

    try (FileDisk disk = open()) {
      assertThat(disk.readNow(7, 99, 5)).containsExactly(0, 1, 2, 3, 0);
      assertThat(disk.readNow(7, MARK.offset(), 3)).containsExactly(4, 5, 0);
      assertThat(disk.readMarkCopy(1)).startsWith(4, 5, 0);
    }
  }

  @Test
  void aSegmentWithoutATrailerHasItsMarksInTheCopyAlone() throws Exception {
    try (FileDisk disk = open()) {
      create(disk, 7);
      writeWithMark(disk);
    }

    try (FileDisk disk = open()) {
      assertThat(disk.sizeOf(7)).isEqualTo(SEGMENT_BYTES);
      assertThat(disk.readMarkCopy(0)).containsOnly(0);
      assertThat(disk.readMarkCopy(1)).startsWith(4, 5, 0);
      assertThat(new ReadOnlyDisk(directory).readMarkCopy(1)).startsWith(4, 5, 0);
    }
  }

  @Test
  void aDiskWithNoRoomForTheMarksWorksWithoutThem() throws Exception {
    assumeTrue(Files.isWritable(FULL_DEVICE));
    Files.createSymbolicLink(directory.resolve("log.marks"), FULL_DEVICE);

    try (FileDisk disk = open()) {
      create(disk, 7);
      writeWithMark(disk);

      assertThat(fatal).isEmpty();
    }
  }

  /** With a faked clock a timed wait may never end, and the log would get no segment. */
  @Test
  void segmentsAreCreatedByAThreadThatMakesNoTimedWait() throws Exception {
    var allocator = new CompletableFuture<Thread>();
    Executor onAllocator = completion -> allocator.complete(Thread.currentThread());
    try (FileDisk disk = FileDisk.open(directory, onAllocator, fatal::add)) {
      disk.create(0, SEGMENT_BYTES, made -> {});

      Thread.State state;
      do {
        state = allocator.get().getState();
      } while (state == Thread.State.RUNNABLE || state == Thread.State.BLOCKED);

      assertThat(state).isEqualTo(Thread.State.WAITING);
    }
  }

  /** A power loss while synced sectors are being written again could destroy them. */
  @Test
  void reopeningWritesNoSectorThatTheDeviceHoldsAlready() throws Exception {
    try (FileDisk disk = open()) {
      create(disk, 7);
      disk.write(7, 290_000, new byte[] {1, 2, 3}, () -> results.add("synced"));
      runUntil(() -> results.contains("synced"));
    }
    Path segment = directory.resolve("000000000007.log");
    assumeTrue(!Files.getFileStore(segment).type().equals("tmpfs"), "needs direct reads");
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

    open().close();

    assertThat(Files.getLastModifiedTime(segment).toMillis()).isZero();
  }

  @Test
  void aDeletionWaitsForTheReadsBeforeIt() throws Exception {
    try (FileDisk disk = open()) {
      create(disk, 0);
      disk.write(0, 0, new byte[] {9}, () -> results.add("synced"));
      runUntil(() -> results.contains("synced"));

      var firstBytes = new ArrayList<Byte>();
      for (int i = 0; i < 200; i++) {
        disk.read(0, 0, SEGMENT_BYTES, bytes -> firstBytes.add(bytes[0]));
      }
      disk.delete(0, () -> results.add("deleted"));
      runUntil(() -> results.contains("deleted"));

      assertThat(firstBytes).hasSize(200).containsOnly((byte) 9);
      assertThat(directory.resolve("000000000000.log")).doesNotExist();
    }
  }

  @Test
  void aSegmentThatACrashLeftUnfinishedIsRemoved() throws Exception {
    Path unfinished = Files.write(directory.resolve("next.tmp"), new byte[100]);

    try (FileDisk disk = open()) {
      assertThat(disk.segments()).isEmpty();
      assertThat(unfinished).doesNotExist();
    }
  }

  @Test
  void aFullDiskRefusesASegmentAndIsNotFatal() throws Exception {
    assumeTrue(Files.isWritable(FULL_DEVICE));
    try (FileDisk disk = open()) {
      Files.createSymbolicLink(directory.resolve("next.tmp"), FULL_DEVICE);

      create(disk, 0);
      create(disk, 0);

      assertThat(results).containsExactly(false, true);
      assertThat(fatal).isEmpty();
    }
  }

  @Test
  void aFailedWriteIsFatalAndNothingIsDoneAfterIt() throws Exception {
    try (FileDisk disk = open()) {
      create(disk, 0);

      disk.write(1, 0, new byte[] {1}, () -> results.add("to a missing segment"));
      disk.write(0, 0, new byte[] {1}, () -> results.add("after the failure"));
      runUntil(() -> !fatal.isEmpty());
    }

    assertThat(completions).isEmpty();
    assertThat(results).containsExactly(true);
    assertThat(Files.readAllBytes(directory.resolve("000000000000.log"))[0]).isZero();
  }

  @Test
  void twoServersCannotShareADirectory() throws Exception {
    try (FileDisk unused = open()) {
      assertThatThrownBy(this::open).isInstanceOf(IOException.class).hasMessageContaining("in use");
    }
  }

  @Test
  void aLogOfSeveralSegmentsRecoversFromFiles() throws Exception {
    String checkpoint = "checkpoint".repeat(5_000);
    try (FileDisk disk = open()) {
      SegmentedLog log = recover(disk);
      log.ledger(Namespace.GROUP, 1)
          .replace(4, checkpoint.getBytes(UTF_8), List.of("record".getBytes(UTF_8)));
      log.afterSync(() -> results.add("synced"));
      runUntil(
          () -> {
            log.flush();
            return results.contains("synced");
          });
    }

    try (FileDisk disk = open()) {
      var replayed = new ArrayList<byte[]>();
      recover(disk).ledger(Namespace.GROUP, 1).replay(replayed::add, replayed::add);
      assertThat(replayed.stream().map(bytes -> new String(bytes, UTF_8)))
          .containsExactly(checkpoint, "record");
    }
  }

  private void writeWithMark(FileDisk disk) throws InterruptedException {
    disk.writeFrom(7, 0, new byte[] {1}, 1, MARK, () -> results.add("synced"));
    runUntil(() -> results.contains("synced"));
  }

  private FileDisk open() throws IOException {
    return FileDisk.open(
        directory, completions::add, message -> completions.add(() -> fatal.add(message)));
  }

  private static SegmentedLog recover(FileDisk disk) {
    return SegmentedLog.recover(
        disk, LogSettings.small(), new Clock(), new SplittableRandom(1), new Metrics());
  }

  private void create(FileDisk disk, long segment) throws InterruptedException {
    int before = results.size();
    disk.create(segment, SEGMENT_BYTES, results::add);
    runUntil(() -> results.size() > before || !fatal.isEmpty());
  }

  private void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      completions.take().run();
    }
  }
}
