package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ActiveFormat;
import tessera.base.Build;
import tessera.base.Formats;
import tessera.base.Metrics;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/** Two logs and their front log on real files. Time passes only when they wait for it. */
final class FrontFolderTest {
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(100);
  private static final LogSettings SETTINGS =
      new LogSettings(256 << 10, 16 << 10, 1, 1 << 30, 1 << 20, LINGER_NANOS, 1, LINGER_NANOS);

  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final List<FileDisk> disks = new ArrayList<>();
  private final List<SegmentedLog> logs = new ArrayList<>();
  private final List<String> confirmed = new ArrayList<>();
  private final Clock clock = new Clock();
  private @Nullable FrontFolder front;
  private int waiting;

  @TempDir Path data;

  @BeforeEach
  void startAndGetBusy() throws Exception {
    start();
    confirmUntilOnlyTheFrontLogHasIt();
  }

  @AfterEach
  void kill() {
    disks.forEach(FileDisk::close);
    disks.clear();
    if (front != null) {
      front.close();
      front = null;
    }
    logs.clear();
    completions.clear();
  }

  @Test
  void aStartAndAReaderOfTheStoppedFolderBothFindWhatOnlyTheFrontLogHas() throws Exception {
    kill();

    for (Path folder : folders()) {
      assertIsWhole(recover(new ReadOnlyDisk(folder)));
    }
    start();
    logs.forEach(this::assertIsWhole);
  }

  @Test
  void aCopyWithoutTheFrontLogIsDamaged() throws Exception {
    kill();
    deleteFront();

    start();

    assertThat(logs).allMatch(log -> ledgerOf(log).wasDamaged());
  }

  @Test
  void aJobThatDeletesTextLogsOfAStoppedServerDestroysNothing() throws Exception {
    kill();
    for (Path file : SegmentFiles.list(data.resolve("front")).values()) {
      Files.delete(file);
    }

    start();

    logs.forEach(this::assertIsWhole);
  }

  @Test
  void aFolderThatIsDeletedWhileItRunsIsPutBack() throws Exception {
    deleteFront();
    assertThat(FileGuard.awaitAll(Duration.ofMinutes(1))).isTrue();
    kill();

    start();

    logs.forEach(this::assertIsWhole);
  }

  @Test
  void filesThatAreEmptiedWhileItRunsLoseNothing() throws Exception {
    for (Path file : SegmentFiles.list(data.resolve("front")).values()) {
      Files.write(file, new byte[0]);
    }
    confirmUntilOnlyTheFrontLogHasIt();
    kill();

    start();

    logs.forEach(this::assertIsWhole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatAreOverwrittenInPlaceAreNotReliedOnAgain(boolean byOlderCopy) throws Exception {
    var contents = new HashMap<Path, byte[]>();
    for (Path file : SegmentFiles.list(data.resolve("front")).values()) {
      byte[] now = Files.readAllBytes(file);
      contents.put(file, byOlderCopy ? now : new byte[now.length]);
    }
    confirmUntilOnlyTheFrontLogHasIt();
    for (Map.Entry<Path, byte[]> each : contents.entrySet()) {
      Files.write(each.getKey(), each.getValue(), StandardOpenOption.WRITE);
    }

    assertThat(isInAnySegment(confirm())).as("the next record is in its segment").isTrue();
    confirmUntilOnlyTheFrontLogHasIt();
    kill();
    start();
    logs.forEach(this::assertIsWhole);
  }

  @Test
  void nothingIsConfirmedOnceALogsOwnSegmentsAreEmptied() throws Exception {
    for (Path file : SegmentFiles.list(data).values()) {
      Files.write(file, new byte[0]);
    }
    SegmentedLog log = logs.get(0);

    append(log, "after the loss");
    runUntil(() -> waiting == 0 || log.isRewriting());

    assertThat(waiting).isOne();
  }

  private List<Path> folders() {
    return List.of(data, data.resolve("lane-1"));
  }

  private void start() throws IOException {
    FileDisk.announce(data);
    front = new FrontFolder(data, 0, SETTINGS.withMaxBatchDelayNanos(0), this::onFatal);
    for (Path folder : folders()) {
      FileDisk disk = FileDisk.open(folder, completions::add, this::onFatal);
      disk.use(front.addLane(() -> disk));
      disks.add(disk);
    }
    var format = new ActiveFormat(Build.named(""), this::onFatal);
    format.raiseTo(Formats.FRONT_LOG);
    for (FileDisk disk : disks) {
      SegmentedLog log = recover(disk);
      log.useFormat(format);
      logs.add(log);
    }
  }

  private void onFatal(String why) {
    completions.add(() -> fail(why));
  }

  private SegmentedLog recover(Disk disk) {
    return SegmentedLog.recover(disk, SETTINGS, clock, new SplittableRandom(), new Metrics());
  }

  private void confirmUntilOnlyTheFrontLogHasIt() throws Exception {
    for (int inFront = 0, tries = 0; inFront < 3; tries++) {
      assertThat(tries).as("the records before the front log is used").isLessThan(5_000);
      inFront = isInAnySegment(confirm()) ? 0 : inFront + 1;
    }
  }

  private String confirm() throws InterruptedException {
    String record = "record " + confirmed.size() + ".";
    confirmed.add(record);
    logs.forEach(log -> append(log, record));
    runUntil(() -> waiting == 0);
    return record;
  }

  private void append(Log log, String record) {
    Ledger ledger = ledgerOf(log);
    ledger.append(ledger.lastIndex() + 1, record.getBytes(UTF_8));
    waiting++;
    log.afterSync(() -> waiting--);
  }

  private void runUntil(BooleanSupplier isDone) throws InterruptedException {
    for (long deadline = System.nanoTime() + SECONDS.toNanos(60); !isDone.getAsBoolean(); ) {
      assertThat(deadline - System.nanoTime()).as("the time left").isPositive();
      logs.forEach(SegmentedLog::flush);
      Runnable completion = completions.poll(50, MILLISECONDS);
      if (completion != null) {
        completion.run();
      } else {
        clock.advance(clock.nanos() + LINGER_NANOS, 0);
        clock.runDueTimers();
      }
    }
  }

  private boolean isInAnySegment(String record) throws IOException {
    for (Path folder : folders()) {
      for (Path file : SegmentFiles.list(folder).values()) {
        if (new String(Files.readAllBytes(file), UTF_8).contains(record)) {
          return true;
        }
      }
    }
    return false;
  }

  private void deleteFront() throws IOException {
    try (var paths = Files.walk(data.resolve("front"))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        var unused = path.toFile().delete(); // A running server may have put something back.
      }
    }
  }

  private void assertIsWhole(SegmentedLog log) {
    var found = new ArrayList<String>();
    ledgerOf(log).replay(checkpoint -> {}, record -> found.add(new String(record, UTF_8)));
    assertThat(ledgerOf(log).wasDamaged()).isFalse();
    assertThat(found).isEqualTo(confirmed);
  }

  private static Ledger ledgerOf(Log log) {
    return log.ledger(Log.Namespace.GROUP, 1);
  }
}
