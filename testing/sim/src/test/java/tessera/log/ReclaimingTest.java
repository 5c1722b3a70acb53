package tessera.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.log.Log.Namespace;

/** Tests how the log keeps to its disk budget and handles a full disk. */
final class ReclaimingTest {
  private static final LogSettings SETTINGS = LogSettings.small();
  private static final long BUDGET = SETTINGS.budgetBytes();

  private final LogFixture rig = new LogFixture(1, SETTINGS);

  @Test
  void anIdleLedgerDoesNotPinOldSegments() {
    rig.group(1).append(1, bytes("only edit"));
    checkpointWhenAsked(1, "idle");

    writeHistory(5 * BUDGET);
    rig.settle();
    rig.restart();

    assertThat(rig.disk.usedBytes()).isLessThanOrEqualTo(BUDGET);
    assertThat(replay(rig.group(1))).containsExactly("[idle]");
  }

  @Test
  void statesAndMarksOfDamageAreCarriedForwardUnasked() {
    rig.log.ledger(Namespace.SERVER, 0).putState(bytes("identity"));
    rig.group(1).putState(bytes("rots"));
    rig.settle();
    rig.corrupt("rots");
    rig.restart();

    writeHistory(3 * BUDGET);
    rig.restart();

    assertThat(rig.disk.segments()).doesNotContain(0L);
    assertThat(rig.log.ledger(Namespace.SERVER, 0).state()).isEqualTo(bytes("identity"));
    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @Test
  void historyIsKeptUpToTheBudgetAndGoesOldestFirst() {
    writeHistory(BUDGET / 4);
    rig.settle();
    assertThat(rig.history(0).firstIndex()).isOne();

    writeHistory(2 * BUDGET);
    rig.settle();

    long first = rig.history(0).firstIndex();
    assertThat(rig.read(rig.history(0), first - 1, 0)).isEmpty();
    assertThat(rig.read(rig.history(0), first, Integer.MAX_VALUE)).hasSizeGreaterThan(40);
  }

  @Test
  void aSpareThatIsCreatedAfterTheLastSyncStillMakesTheLogKeepItsBudget() {
    // With no lingering, the log often falls idle before the disk has created the spare.
    rig.restartWith(
        new LogSettings(
            SETTINGS.segmentBytes(),
            SETTINGS.batchBytes(),
            SETTINGS.spareSegments(),
            BUDGET,
            SETTINGS.backlogBytes(),
            0,
            SETTINGS.reclaimPauseNanos(),
            SETTINGS.retryNanos()));

    for (int index = 1; index <= 3_000; index++) {
      rig.history(0).append(index, new byte[1_000]);
      rig.settle();
      assertThat(rig.disk.usedBytes()).isLessThanOrEqualTo(BUDGET);
    }
  }

  @Test
  void anOwnerThatDeclinesLosesNothingAndIsAskedAgain() {
    int[] asked = {0};
    rig.group(1).append(1, bytes("needed"));
    rig.group(1).onCheckpointWanted(() -> asked[0]++);
    writeHistory(2 * BUDGET);
    asked[0] = 0;
    rig.runFor(5 * SETTINGS.retryNanos());
    assertThat(asked[0]).isBetween(4, 6);
    assertThat(replay(rig.group(1))).containsExactly("needed");

    checkpointWhenAsked(1, "at last");
    rig.settle();

    assertThat(rig.disk.usedBytes()).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void anOwnerThatCannotCheckpointMayHaveWhatItHoldsCarriedForward() {
    rig.group(1).append(1, bytes("no checkpoint"));
    rig.group(2).replace(5, bytes("old"), List.of(bytes("six")));
    rig.group(2).append(7, bytes("seven"));
    rig.group(1).onCheckpointWanted(rig.group(1)::carryForward);
    rig.group(2).onCheckpointWanted(rig.group(2)::carryForward);

    writeHistory(5 * BUDGET);
    rig.settle();
    rig.restart();

    assertThat(rig.disk.usedBytes()).isLessThanOrEqualTo(BUDGET);
    assertThat(replay(rig.group(1))).containsExactly("no checkpoint");
    assertThat(replay(rig.group(2))).containsExactly("[old]", "six", "seven");
    assertThat(rig.group(2).lastIndex()).isEqualTo(7);
  }

  @Test
  void aChangeMadeWhileALedgerIsBeingCarriedForwardIsNotUndone() {
    rig.group(1).append(1, bytes("dropped"));
    rig.settle();

    rig.group(1).carryForward();
    rig.group(1).append(1, bytes("kept"));
    rig.settle();

    assertThat(replay(rig.group(1))).containsExactly("kept");
  }

  @Test
  void liveDataBeyondTheBudgetIsNotRewrittenForEver() {
    String checkpoint = "x".repeat(10_000);
    for (int group = 1; group <= 40; group++) {
      rig.group(group).checkpoint(0, bytes(checkpoint), List.of());
      checkpointWhenAsked(group, checkpoint);
    }
    rig.settle();
    assertThat(rig.metric("log_ledgers_moved_total")).isZero();

    writeHistory(20 * BUDGET);
    rig.settle();

    assertThat(rig.disk.usedBytes()).isLessThan(2L * 40 * checkpoint.length() + BUDGET);
  }

  @Test
  void theStartOfACheckpointIsNotFreedWhileItsEndIsBeingWritten() {
    String checkpoint = "x".repeat(3 * (int) BUDGET);
    rig.group(1).replace(5, bytes(checkpoint), List.of());
    rig.settle();

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[" + checkpoint + "]");
  }

  @Test
  void whatADamagedLedgerFellBackOnIsNotFreed() {
    rig.restartWith(SETTINGS.withBudgetBytes(1L << 30));
    rig.group(1).append(1, bytes("old"));
    writeHistory(2 * BUDGET);
    rig.group(1).checkpoint(1, bytes("rots"), List.of());
    rig.settle();
    rig.corrupt("rots");

    rig.restartWith(SETTINGS);
    rig.disk.stall(true);
    rig.runFor(SECONDS.toNanos(1));
    rig.disk.stall(false);
    rig.runFor(SECONDS.toNanos(1));
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("old");
  }

  @Test
  void reclaimingDoesNotUseUpTheReserveOfAFullDisk() {
    rig.restartWith(SETTINGS.withBudgetBytes(1L << 30));
    String checkpoint = "x".repeat(2_000);
    for (int group = 1; group <= 50; group++) {
      rig.group(group).checkpoint(0, bytes(checkpoint), List.of());
      checkpointWhenAsked(group, checkpoint);
    }
    writeHistory(4 * BUDGET);
    rig.disk.setFull(true);
    writeHistoryWhileThereIsRoom();
    rig.runFor(SECONDS.toNanos(30));

    rig.group(1).putState(bytes("promise"));
    rig.sync();
    rig.restart();

    assertThat(rig.group(1).state()).isEqualTo(bytes("promise"));
  }

  @Test
  void manyLedgersAreAskedAFewAtATime() {
    for (int group = 1; group <= 100; group++) {
      rig.group(group).append(1, bytes("a"));
      checkpointWhenAsked(group, "c");
    }
    rig.history(0).append(1, new byte[(int) BUDGET]);

    var moved = new ArrayList<Long>();
    for (int i = 0; i < 200; i++) {
      long before = rig.metric("log_ledgers_moved_total");
      rig.runFor(MILLISECONDS.toNanos(1));
      moved.add(rig.metric("log_ledgers_moved_total") - before);
    }

    assertThat(moved).allMatch(count -> count <= 8);
    assertThat(rig.metric("log_ledgers_moved_total")).isGreaterThanOrEqualTo(100);
  }

  @Test
  void aFullDiskStillTakesViewChangesAndRecoversWhenRoomIsMade() {
    rig.group(1).append(1, bytes("confirmed"));
    rig.settle();
    rig.disk.setFull(true);
    writeHistoryWhileThereIsRoom();

    rig.runFor(SECONDS.toNanos(10));
    rig.group(1).putState(bytes("promise"));
    rig.group(1).checkpoint(1, bytes("x".repeat(SETTINGS.segmentBytes())), List.of());
    rig.sync();
    rig.restart();
    rig.runFor(SECONDS.toNanos(1));
    assertThat(rig.log.hasRoom()).isFalse();
    assertThat(rig.group(1).state()).isEqualTo(bytes("promise"));

    rig.disk.setFull(false);
    rig.runUntil(rig.log::hasRoom);
  }

  @Test
  void aFullDiskThatIsSlowToSaySoStillHasItsReserve() {
    rig.settle();
    rig.disk.setFull(true);
    rig.disk.stallDirectory(true);
    writeHistoryWhileThereIsRoom();
    rig.disk.stallDirectory(false);

    rig.group(1).checkpoint(0, bytes("x".repeat(SETTINGS.segmentBytes())), List.of());
    rig.sync();
  }

  @Test
  void aDiskSmallerThanTheBudgetGivesUpHistoryAndGoesOn() {
    rig.restartWith(SETTINGS.withBudgetBytes(1L << 30));
    rig.disk.setCapacity(BUDGET);
    rig.group(1).append(1, bytes("confirmed"));
    checkpointWhenAsked(1, "kept");

    for (int round = 0; round < 30; round++) {
      writeHistoryWhileThereIsRoom();
      rig.runUntil(rig.log::hasRoom);
    }
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[kept]");
  }

  @Test
  void smallLedgersShareSectorsAsTheyMoveSoThatAFullDiskCanStillFreeTheirSegment() {
    rig.restartWith(SETTINGS.withBudgetBytes(1L << 30));
    rig.disk.setCapacity(2 * BUDGET);
    for (int group = 1; group <= 250; group++) {
      rig.group(group).putState(bytes("promise"));
    }

    for (int round = 0; round < 30; round++) {
      writeHistoryWhileThereIsRoom();
      rig.runUntil(rig.log::hasRoom);
    }

    assertThat(rig.disk.segments()).doesNotContain(0L);
  }

  @Test
  void aLogThatUsedUpItsReserveCanStillFreeSegments() {
    rig.restartWith(SETTINGS.withBudgetBytes(1L << 30));
    rig.disk.setCapacity(BUDGET);

    writeHistory(3 * BUDGET);

    assertThat(rig.metric("log_segments_reclaimed_total")).isGreaterThan(16);
  }

  private void checkpointWhenAsked(int group, String checkpoint) {
    Ledger ledger = rig.group(group);
    ledger.onCheckpointWanted(
        () -> ledger.checkpoint(ledger.lastIndex(), bytes(checkpoint), List.of()));
  }

  private void writeHistory(long bytes) {
    for (long written = 0; written < bytes; written += 1000) {
      rig.history(0).append(rig.history(0).lastIndex() + 1, new byte[1000]);
      rig.sync();
    }
  }

  private void writeHistoryWhileThereIsRoom() {
    for (int i = 0; rig.log.hasRoom(); i++) {
      assertThat(i).as("records written to a full disk").isLessThan(1000);
      writeHistory(1);
    }
  }
}
