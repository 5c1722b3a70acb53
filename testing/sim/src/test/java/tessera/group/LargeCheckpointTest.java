package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.log.LogSettings;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.RarePath;
import tessera.sim.world.SimulatedServer;

/** Tests checkpoints that are written in pieces while the disk is slow. */
final class LargeCheckpointTest extends GroupScenario {
  private static final int NOTE_BYTES = 4_000;

  /** The board is twice as large as the limit on the log's backlog. */
  private static final int NOTES = 128;

  private static final long BOARD_BYTES = (long) NOTES * NOTE_BYTES;

  private long largestBacklog;

  @Test
  void thePiecesWaitForTheDiskAndTheLogIsReclaimed() {
    createLargeBoard();

    editUntilTheLogHasTurnedOver(this::runWithSlowDisk);

    assertThat(fleet.server(F).disk().usedBytes()).isLessThan(6 * BOARD_BYTES);
    assertThat(largestBacklog).isLessThan(LogSettings.small().backlogBytes() / 2);
    recover();
  }

  @Test
  void theLogIsReclaimedAlthoughBurstsInterruptEveryCheckpoint() {
    createLargeBoard();

    editUntilTheLogHasTurnedOver(this::exhaustTheLog);

    // A burst writes twice the board's size, and a repeated checkpoint ends within three bursts.
    assertThat(fleet.server(F).disk().usedBytes()).isLessThan(8 * BOARD_BYTES);
    recover();
  }

  @Test
  void theLogKeepsItsSizeAlthoughEachSyncHasManyEdits() {
    createLargeBoard();

    long[] mostUsed = {0};
    editUntilTheLogHasTurnedOver(
        () -> {
          fleet.runFor(ofMillis(5));
          writeTheBacklogAndStall(fleet.server(F));
          mostUsed[0] = Math.max(mostUsed[0], fleet.server(F).disk().usedBytes());
        });
    fleet.server(F).disk().stallWrites(false);

    // This is the disk that docs/operations.md asks for.
    assertThat(mostUsed[0]).isLessThan(4 * BOARD_BYTES);
    recover();
  }

  @Test
  void aCheckpointCatchesUpAfterASyncThatWasSlow() {
    createLargeBoard();

    int[] edits = {0};
    int[] editsMeanwhile = {0};
    var durations = new IntSummaryStatistics();
    editUntilTheLogHasTurnedOver(
        () -> {
          fleet.runFor(ofMillis(5));
          if (++edits[0] % 16 >= 8) {
            writeTheBacklogAndStall(fleet.server(F));
          }
          if (fleet.server(F).metric("group_checkpoint_bytes") >= BOARD_BYTES) {
            editsMeanwhile[0]++;
          } else if (editsMeanwhile[0] > 0) {
            durations.accept(editsMeanwhile[0]);
            editsMeanwhile[0] = 0;
          }
        });
    fleet.server(F).disk().stallWrites(false);

    assertThat(durations.getCount()).isGreaterThan(4);
    assertThat(durations.getAverage()).as("edits during a checkpoint").isLessThan(30);
    recover();
  }

  @Test
  void manyLargeBoardsAreNotCopiedAtOnce() {
    begin(THREE.withSmallSettings());
    int notes = 8;
    for (int i = 0; i < 12; i++) {
      fill("quay-" + i, notes);
    }
    long enough = fleet.server(F).metric("log_segments_reclaimed_total") + 150;

    long[] mostHeld = {0};
    while (fleet.server(F).metric("log_segments_reclaimed_total") < enough) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", NOTE_BYTES), cancel("aurora"));
      mostHeld[0] = Math.max(mostHeld[0], fleet.server(F).metric("group_checkpoint_bytes"));
    }

    assertThat(mostHeld[0]).isBetween(1L, 3L * notes * NOTE_BYTES / 2);
    recover();
  }

  @Test
  void boardsThatBecomeLargeTogetherAreNotCopiedAtOnce() {
    begin(THREE.withSmallSettings());
    int notes = 8;
    var boards = new ArrayList<SimulatedBoard>();
    var ops = new ArrayList<String>();
    for (int i = 0; i < notes; i++) {
      boards.add(fleet.createBoard("quay-" + i, D, E, F));
      ops.add(book("call-" + i, "B1", 10L * i, 10L * i + 5));
      ops.add(annotate("call-" + i, NOTE_BYTES));
    }

    boards.forEach(each -> fleet.planner("ines").submit(each, ops.toArray(String[]::new)));
    long[] mostHeld = {0};
    long endNanos = fleet.world().nanos() + AGES.toNanos();
    fleet.runUntil(
        () -> {
          mostHeld[0] = Math.max(mostHeld[0], fleet.server(F).metric("group_checkpoint_bytes"));
          return fleet.world().nanos() >= endNanos;
        });

    assertThat(mostHeld[0]).isBetween(1L, 3L * notes * NOTE_BYTES / 2);
    recover();
  }

  @Test
  void aTransferStopsWhenTheDiskFills() {
    createLargeBoard();
    SimulatedServer server = fleet.server(F);
    fleet.crash(F);
    for (int i = 0; i < 22; i++) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", NOTE_BYTES), cancel("aurora"));
    }
    fleet.restart(F);
    runUntilNext(F, RarePath.TAIL_ENTRIES_FETCHED);

    server.disk().setFull(true);
    fleet.runFor(AGES);

    assertThat(server.metric("log_disk_full")).isOne();
    assertThat(server.metric("log_backlog_bytes"))
        .as("bytes that wait for a segment")
        .isLessThan(500);
    server.disk().setFull(false);
    recover();
  }

  @Test
  void aSnapshotLargerThanTheReserveDoesNotBlockALogWhoseDiskHasJustFilled() {
    createLargeBoard();
    fleet.crash(F);
    fleet.wipe(F);
    network.partition(List.of(F));
    fleet.restart(F);
    fleet.runFor(ofMillis(500));

    fleet.server(F).disk().setFull(true);
    network.heal();
    fleet.runFor(AGES.multipliedBy(3));

    assertThat(fleet.server(F).metric("log_backlog_bytes")).isLessThan(BOARD_BYTES / 2);
  }

  @Test
  void aSnapshotThatHadNoRoomIsFetchedAgainOnlyOnceThereIsSome() {
    createLargeBoard();
    SimulatedServer server = fleet.server(F);
    fleet.crash(F);
    fleet.wipe(F);
    network.partition(List.of(F));
    fleet.restart(F);
    fleet.runFor(ofMillis(500));
    server.disk().setFull(true);
    network.heal();
    fleet.runFor(AGES);
    long sent = bytesSentByDonors();

    fleet.runFor(AGES);

    assertThat(bytesSentByDonors() - sent).isLessThan(BOARD_BYTES);
    assertThat(server.metric("log_disk_full")).isOne();
    server.disk().setFull(false);
    recover();
  }

  @Test
  void aCheckpointInOneTurnDoesNotBlockALogWhoseDiskHasJustFilled() {
    createLargeBoard();
    SimulatedServer server = fleet.server(F);
    while (server.metric("group_checkpoint_bytes") < BOARD_BYTES) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", NOTE_BYTES), cancel("aurora"));
    }
    // The burst ends the checkpoint in pieces, so that the next one is written at once.
    stallAndSendABurst();
    server.disk().setCapacity(server.disk().usedBytes() + BOARD_BYTES / 4);
    server.disk().stallWrites(false);

    fleet.runFor(AGES);

    assertThat(server.metric("log_backlog_bytes")).isLessThan(BOARD_BYTES / 8);
    server.disk().setCapacity(Long.MAX_VALUE);
    recover();
  }

  private long bytesSentByDonors() {
    return fleet.server(D).metric("sent_bytes_total") + fleet.server(E).metric("sent_bytes_total");
  }

  private void createLargeBoard() {
    begin(THREE.withSmallSettings());
    fill("south-quay", NOTES);
  }

  private void fill(String name, int notes) {
    SimulatedBoard large = fleet.createBoard(name, D, E, F);
    for (int i = 0; i < notes; i++) {
      String call = "call-" + i;
      Submission edit =
          fleet
              .planner("ines")
              .via(D)
              .submit(large, book(call, "B1", 10L * i, 10L * i + 5), annotate(call, NOTE_BYTES));
      fleet.runUntil(edit::isConfirmed);
    }
  }

  private void editUntilTheLogHasTurnedOver(Runnable betweenEdits) {
    long enough = fleet.server(F).metric("log_written_bytes_total") + 12 * BOARD_BYTES;
    while (fleet.server(F).metric("log_written_bytes_total") < enough) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", NOTE_BYTES), cancel("aurora"));
      betweenEdits.run();
      largestBacklog = Math.max(largestBacklog, fleet.server(F).metric("log_backlog_bytes"));
    }
  }

  /** Acts as a disk that is slow to sync, but takes any amount at once. */
  private void writeTheBacklogAndStall(SimulatedServer server) {
    long enough = server.metric("log_written_bytes_total") + server.metric("log_backlog_bytes");
    server.disk().stallWrites(false);
    fleet.runUntil(() -> server.metric("log_written_bytes_total") >= enough);
    server.disk().stallWrites(true);
  }

  /** Lets F's disk complete about one write in 15 milliseconds. */
  private void runWithSlowDisk() {
    for (int i = 0; i < 8; i++) {
      fleet.server(F).disk().stallWrites(false);
      fleet.runFor(ofNanos(300_000));
      fleet.server(F).disk().stallWrites(true);
      fleet.runFor(ofMillis(15));
    }
    fleet.server(F).disk().stallWrites(false);
  }

  /** Takes F's backlog over its limit, and then gives the disk time to work it off. */
  private void exhaustTheLog() {
    stallAndSendABurst();
    fleet.server(F).disk().stallWrites(false);
    fleet.runFor(ofMillis(150));
  }

  private void stallAndSendABurst() {
    var ops = new ArrayList<>(List.of(book("aurora", "B1", 0, 10)));
    ops.addAll(Collections.nCopies(40, annotate("aurora", NOTE_BYTES)));
    ops.add(cancel("aurora"));
    fleet.server(F).disk().stallWrites(true);
    confirmVia(D, ops.toArray(String[]::new));
    confirmVia(D, ops.toArray(String[]::new));
    fleet.runFor(LAZY_MOMENT);
  }
}
