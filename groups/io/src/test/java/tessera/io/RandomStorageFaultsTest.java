package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.LogTrust;
import tessera.group.store.HardState;
import tessera.group.store.Tombstone;
import tessera.log.Ledger;
import tessera.log.Lineage;
import tessera.log.Log;
import tessera.runtime.BootMark;

/**
 * Runs replicas without peers on real files, while reads fail for a moment or across starts, the
 * process crashes, and other programs delete or empty the files. A replica that calls itself intact
 * must have all that it had synced, and each must be intact after a start on storage that works.
 */
@SuppressWarnings("NullAway.Init") // They are set for each seed.
final class RandomStorageFaultsTest {
  private static final ServerId SERVER = new ServerId("s1");
  private static final Roster ROSTER = new Roster(List.of(SERVER));
  private static final View VIEW =
      new View(1, List.of(new Member(SERVER, 1)), Configuration.of(ROSTER));

  private final List<Replica> replicas = IntStream.range(1, 4).mapToObj(Replica::new).toList();
  private SplittableRandom random;
  private LogOnFiles files;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("log.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingThatWasSyncedIsLost(long seed, @TempDir Path folder) throws IOException {
    assumeTrue(
        Files.getFileStore(MappedBootMark.SHARED_MEMORY).type().equals("tmpfs"),
        "without a boot mark, an unreadable last batch looks like a torn one");
    random = new SplittableRandom(seed);
    try (var opened = new LogOnFiles(folder, random)) {
      files = opened;
      restart();
      for (int step = 0; step < 40; step++) {
        for (int edits = random.nextInt(10); edits > 0; edits--) {
          replicas.get(random.nextInt(replicas.size())).edit();
          files.run(random.nextInt(4));
        }
        disturb();
      }
      restartOnSoundStorage();
    }
  }

  private void disturb() throws IOException {
    switch (random.nextInt(7)) {
      case 0 -> restart();
      case 1 -> restartOnSoundStorage();
      case 2 -> failReads(random.nextInt(20_000));
      case 3, 4 -> {
        failReads(random.nextInt(4) == 0 ? random.nextInt(20_000) : Long.MAX_VALUE);
        restart();
      }
      case 5 -> {
        List<Path> paths = files.segments();
        files.close();
        for (Path path : paths) {
          Files.delete(path);
        }
        restart();
      }
      default -> {
        restartOnSoundStorage();
        try (var channel = FileChannel.open(anySegment(), WRITE)) {
          channel.truncate(random.nextInt(2) * random.nextLong(channel.size()));
        }
        files.run(Integer.MAX_VALUE);
      }
    }
  }

  private void failReads(long millis) throws IOException {
    long from = random.nextLong(LogOnFiles.SEGMENT_BYTES);
    long bytes = random.nextLong((long) SECTOR_BYTES << random.nextInt(6));
    files.deviceOf(anySegment()).failFor(millis, from - from % SECTOR_BYTES, from + bytes);
  }

  private Path anySegment() throws IOException {
    List<Path> paths = files.segments();
    return paths.get(random.nextInt(paths.size()));
  }

  private void restartOnSoundStorage() throws IOException {
    files.recoverDevices();
    assertThat(files.restart()).isTrue();
    replicas.forEach(Replica::open);
    assertThat(replicas).allMatch(Replica::isIntact);
  }

  private void restart() throws IOException {
    if (files.restart()) {
      replicas.forEach(Replica::open);
    } else {
      restartOnSoundStorage();
    }
  }

  /** Its state is the text of all its edits. */
  private final class Replica {
    private final int number;
    private final StringBuilder text = new StringBuilder();
    private String synced = "";
    private Ledger ledger;
    private HardState state;

    Replica(int number) {
      this.number = number;
    }

    void open() {
      ledger = files.log().ledger(Log.Namespace.GROUP, number);
      long incarnation = random.nextLong(1, Long.MAX_VALUE);
      var lineage = new Lineage(incarnation, BootMark.NOWHERE, false);
      state = new HardState(ledger, new Tombstone(ROSTER, 0, 0), incarnation, lineage);
      text.setLength(0);
      ledger.replay(this::apply, this::apply);
      ledger.onCheckpointWanted(this::checkpoint);
      if (isIntact() || synced.isEmpty()) {
        assertThat(text.toString()).startsWith(synced);
        state.onFlushed(VIEW);
      }
    }

    boolean isIntact() {
      return state.trust() != LogTrust.NONE;
    }

    void edit() {
      if (isIntact()) {
        byte[] edit = (random.nextInt() + ";").repeat(1 + random.nextInt(9)).getBytes(UTF_8);
        ledger.append(ledger.lastIndex() + 1, edit);
        apply(edit);
        String written = text.toString();
        files.log().afterSync(() -> synced = written);
      }
    }

    private void apply(byte[] bytes) {
      text.append(new String(bytes, UTF_8));
    }

    private void checkpoint() {
      ledger.checkpoint(ledger.lastIndex(), text.toString().getBytes(UTF_8), List.of());
    }
  }
}
