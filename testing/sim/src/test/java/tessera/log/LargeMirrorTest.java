package tessera.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.BoardSettings;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.ServerEntry;
import tessera.discovery.MirrorStore;
import tessera.group.api.Roster;

/** Tests how a mirror of the directory that is too large for one turn is kept in the log. */
class LargeMirrorTest {
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final int PIECE_BYTES = 64 << 10;
  private static final long MILLI = MILLISECONDS.toNanos(1);
  private static final LogSettings SETTINGS =
      new LogSettings(
          SEGMENT_BYTES, 64 << 10, 3, 16 * SEGMENT_BYTES, 32 << 20, MILLI, 2 * MILLI, 200 * MILLI);

  private final LogFixture fixture = new LogFixture(1, SETTINGS);
  private final Directory directory = (Directory) new DirectoryApp().create(new byte[0]);

  /** The directory's hash at each seq. */
  private final List<StateHash> hashes = new ArrayList<>(List.of(directory.hash()));

  private long cluster = 7;
  private DirectoryMirror mirror = recoverMirror();
  private int boards;
  private long mostBytesInATurn;

  @ParameterizedTest
  @ValueSource(ints = {1_000, 4_000})
  void noTurnWritesMoreForMoreBoards(int count) {
    startWith(count);
    assertThat(directory.toJson().length).isGreaterThan(4 * PIECE_BYTES);

    while (fixture.metric("log_segments_reclaimed_total") < 40) {
      fixture.history(1).append(fixture.history(1).lastIndex() + 1, new byte[SEGMENT_BYTES / 8]);
      makeBoard();
      runFor(10 * MILLI);
    }

    // The reclaimer moves two ledgers in a step, and the mirror may write a piece in that turn.
    assertThat(mostBytesInATurn).isBetween((long) PIECE_BYTES, 3L * PIECE_BYTES + 4_096);
    runFor(1_000 * MILLI);
    restart();
    assertThat(mirror.directory().toJson()).isEqualTo(directory.toJson());
  }

  @Test
  void aCrashAtAnyPieceLeavesTheOldSnapshotOrTheNewOne() {
    startWith(1_000);
    int timesOld = 0;
    for (int millis = 98; millis < 130; millis++) {
      long oldSeq = mirror.seq();
      makeBoard();
      sendSnapshot();
      runFor(millis * MILLI);
      makeBoard();
      runFor(MILLI);
      fixture.sync();

      restart();

      assertThat(mirror.seq()).isGreaterThanOrEqualTo(oldSeq);
      assertThat(mirror.directory().hash()).isEqualTo(hashes.get((int) mirror.seq()));
      int pieces = mirror.directory().toJson().length / PIECE_BYTES;
      assertThat(fixture.log.ledgers(Log.Namespace.SERVER)).hasSize(pieces + 1);
      timesOld += mirror.seq() == oldSeq ? 1 : 0;
      sendSnapshot();
      runFor(1_000 * MILLI);
    }
    assertThat(timesOld).isBetween(5, 30);
  }

  @Test
  void aDamagedPieceEmptiesTheMirrorUntilItIsFetchedAgain() {
    startWith(1_000);
    fixture.corrupt("\"name\":\"b500\"");

    restart();
    assertThat(mirror.seq()).isZero();

    sendSnapshot();
    runFor(1_000 * MILLI);
    restart();
    assertThat(mirror.directory().toJson()).isEqualTo(directory.toJson());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1_000})
  void aDamagedEditLeavesTheEarlierMirrorThroughFurtherRestarts(int count) {
    startWith(count);
    long seq = mirror.seq();
    for (int saves = 0; saves < 2; saves++) {
      makeBoard();
      runFor(1_000 * MILLI);
    }
    fixture.corrupt("\"b" + count + "\"");

    for (int starts = 0; starts < 2; starts++) {
      restart();
      assertThat(mirror.seq()).isEqualTo(seq);
      assertThat(mirror.directory().hash()).isEqualTo(hashes.get((int) seq));
      fixture.sync();
    }
  }

  @Test
  void aPieceThatRotsWhileTheServerRunsIsWrittenAgain() {
    startWith(1_000);
    // On a full disk the pieces are carried forward, since there is no room for a second set.
    fixture.disk.setCapacity(14 * SEGMENT_BYTES);
    fixture.corrupt("\"name\":\"b500\"");

    for (int i = 0; i < 600; i++) {
      fixture.runUntil(fixture.log::hasRoom);
      fixture.history(1).append(i + 1, new byte[SEGMENT_BYTES / 8]);
      fixture.sync();
    }
    fixture.disk.setCapacity(Long.MAX_VALUE);
    runFor(10_000 * MILLI);

    restart();
    assertThat(mirror.directory().toJson()).isEqualTo(directory.toJson());
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void oneWhoseErasureIsDamagedCountsOnlyIfItsServerIsStillInItsCluster(long now) {
    startWith(10);
    mirror.abandon();
    fixture.sync();
    fixture.disk.spoilLastWrite();
    fixture.history(1).append(1, new byte[10]);
    fixture.sync();

    cluster = now;
    restart();

    assertThat(mirror.directory().cluster()).isEqualTo(7);
    assertThat(mirror.isDisowned()).isEqualTo(now != 7);
  }

  private void startWith(int count) {
    List<ServerId> seeds = List.of(new ServerId("A"), new ServerId("B"), new ServerId("C"));
    apply(new DirectoryChange.FoundCluster(7, new Roster(seeds)));
    for (ServerId seed : seeds) {
      var entry = new ServerEntry(new Member(seed, 1), new Address(seed.name(), 1), "zone");
      apply(new DirectoryChange.Register(entry, 0));
    }
    while (boards < count) {
      makeBoard();
    }
    runFor(2_000 * MILLI);
  }

  private void makeBoard() {
    String name = "b" + boards++;
    var settings = new BoardSettings("app", 3, "", List.of(), "0123456789abcdef".repeat(4));
    apply(new DirectoryChange.CreateBoard(name, settings, "{}", List.of()));
    apply(new DirectoryChange.MarkFounded(name, requireNonNull(directory.board(name)).group()));
  }

  private void apply(DirectoryChange change) {
    long seq = hashes.size();
    byte[] json = change.toJson();
    assertThat(directory.apply(json, seq)).isEmpty();
    hashes.add(directory.hash());
    mirror.onEvent(
        new Event.Edit(
            DirectoryApp.NAME,
            seq,
            directory.hash(),
            1,
            "A",
            "c",
            seq,
            json,
            List.of(),
            1_800_000_000_000L));
  }

  private void sendSnapshot() {
    mirror.onEvent(
        new Event.Snapshot(
            DirectoryApp.NAME,
            hashes.size() - 1,
            directory.hash(),
            1,
            directory.toJson(),
            List.of()));
  }

  private void restart() {
    fixture.restart();
    mirror = recoverMirror();
  }

  private DirectoryMirror recoverMirror() {
    var recovered = new DirectoryMirror(64);
    new MirrorStore(recovered, fixture.log, fixture.clock()).recover(cluster);
    return recovered;
  }

  /** Runs the turns of that time, and notes how many bytes each gave to the log. */
  private void runFor(long nanos) {
    boolean[] isOver = {false};
    long[] before = {bytesLogged()};
    fixture.clock().timer(() -> isOver[0] = true).setAfter(nanos);
    fixture.runUntil(
        () -> {
          mostBytesInATurn = Math.max(mostBytesInATurn, bytesLogged() - before[0]);
          before[0] = bytesLogged();
          return isOver[0];
        });
  }

  private long bytesLogged() {
    return fixture.metric("log_written_bytes_total") + fixture.metric("log_backlog_bytes");
  }
}
