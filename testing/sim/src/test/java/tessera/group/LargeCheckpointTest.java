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
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.log.LogSettings;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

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

  private void createLargeBoard() {
    begin(THREE.withSmallSettings());
    SimulatedBoard large = fleet.createBoard("south-quay", D, E, F);
    for (int i = 0; i < NOTES; i++) {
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
    var ops = new ArrayList<>(List.of(book("aurora", "B1", 0, 10)));
    ops.addAll(Collections.nCopies(40, annotate("aurora", NOTE_BYTES)));
    ops.add(cancel("aurora"));
    fleet.server(F).disk().stallWrites(true);
    confirmVia(D, ops.toArray(String[]::new));
    confirmVia(D, ops.toArray(String[]::new));
    fleet.runFor(LAZY_MOMENT);
    fleet.server(F).disk().stallWrites(false);
    fleet.runFor(ofMillis(150));
  }
}
