package tessera.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.Log.Namespace.SERVER;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests that the reserve lets a full disk free its segments, whatever lies in them. */
final class FullDiskReserveTest {
  private static final LogSettings SETTINGS = LogSettings.small().withBudgetBytes(1 << 30);
  private static final int SEGMENT_BYTES = SETTINGS.segmentBytes();

  private LogFixture rig = new LogFixture(1, SETTINGS);

  @Test
  void anyMixOfLedgersGoesRoundADiskOfFourTimesTheirSize() {
    for (int run = 0; run < Integer.getInteger("log.seeds", 30); run++) {
      rig = new LogFixture(rig.random.nextLong(), SETTINGS);
      int ledgers = 1 << rig.random.nextInt(8);
      int largestRecord = 100 << rig.random.nextInt(9);
      IntStream.rangeClosed(1, ledgers).forEach(number -> writeLedger(number, 10));
      for (int total = 0; total < 20 * SEGMENT_BYTES; ) {
        Ledger ledger = rig.group(rig.random.nextInt(ledgers) + 1);
        byte[] record = new byte[rig.random.nextInt(largestRecord)];
        ledger.append(ledger.lastIndex() + 1, record);
        total += record.length + LogFrame.HEADER_BYTES;
      }
      rig.settle();
      List<String> before = replay(rig.group(1));
      rig.disk.setCapacity(90L * SEGMENT_BYTES);

      goRound(250);

      rig.restart();
      assertThat(replay(rig.group(1))).isEqualTo(before);
    }
  }

  @Test
  void aDiskThatOnlyTheReserveHasFilledGivesUpItsHistory() {
    writeLedger(1, 20 * SEGMENT_BYTES);
    rig.settle();
    rig.disk.setCapacity(rig.disk.usedBytes() + 12L * SEGMENT_BYTES);

    goRound(200);
  }

  @Test
  void anotherLargeWriteLeavesTheReserveForMoves() {
    writeLedger(1, 10 * SEGMENT_BYTES);
    rig.settle();
    rig.disk.setCapacity(rig.disk.usedBytes());

    assertThat(rig.log.reserve(SEGMENT_BYTES / 2)).isTrue();
    assertThat(rig.log.reserve(8L * SEGMENT_BYTES)).isFalse();
    assertThat(rig.log.reserveForMove(8L * SEGMENT_BYTES)).isTrue();
  }

  @Test
  void aReserveThatIsStillGrowingHoldsUpNoWrites() {
    writeLedger(1, 20 * SEGMENT_BYTES);
    rig.settle();
    List<Long> segments = rig.disk.segments();
    for (int i = 0; i < 10; i++) {
      rig.disk.delete(segments.get(segments.size() - 1 - i), () -> {});
    }
    rig.settle();

    rig.restart();
    rig.disk.stallDirectory(true);
    rig.runFor(SECONDS.toNanos(1));

    assertThat(rig.log.hasRoom()).isTrue();
  }

  @Test
  void crashesInTheMiddleOfAMoveDoNotUseUpTheReserve() {
    writeLedger(1, 10 * SEGMENT_BYTES);
    rig.settle();
    List<String> before = replay(rig.group(1));
    rig.disk.setCapacity(60L * SEGMENT_BYTES);
    while (rig.metric("log_ledgers_moved_total") == 0) {
      writeHistory();
    }

    for (int crashes = 0; crashes < 3; crashes++) {
      long enough = rig.metric("log_written_bytes_total") + 3L * SEGMENT_BYTES;
      rig.runUntil(() -> rig.metric("log_written_bytes_total") > enough);
      rig.restart();
      rig.group(1).onCheckpointWanted(rig.group(1)::carryForward);
    }

    goRound(100);
    rig.restart();
    assertThat(replay(rig.group(1))).isEqualTo(before);
  }

  @Test
  void aCopyAdoptsNoPiecesThatAreOnlyOfTheRightSizes() {
    writeLedger(1, 100);
    Ledger ledger = rig.group(1);
    ledger.append(2, bytes("right"));
    rig.sync();
    List<String> before = replay(ledger);
    ledger.writePiece(0, bytes(before.get(0).substring(1, 101)));
    ledger.writePiece(1, bytes("wrong"));
    rig.settle();
    rig.restart();

    rig.group(1).carryForward();
    rig.settle();

    assertThat(rig.find("right")).isGreaterThan(rig.find("wrong"));
    rig.restart();
    assertThat(replay(rig.group(1))).isEqualTo(before);
  }

  @Test
  void copiesThatWouldFreeNothingLeaveTheRoomForLaterCheckpoints() {
    List<Integer> numbers = List.of(1, 2, 3);
    numbers.forEach(number -> writeLedger(number, 10));
    rig.settle();
    rig.disk.setCapacity(14L * SEGMENT_BYTES);
    // Fetches that their groups wait for go on into the reserve.
    for (int i = 0; i < 100; i++) {
      Ledger ledger = rig.group(numbers.get(i % 3));
      ledger.onCheckpointWanted(null);
      ledger.append(ledger.lastIndex() + 1, new byte[1_000]);
    }
    rig.runUntil(rig.log::isExhausted);
    numbers.forEach(
        number -> rig.group(number).onCheckpointWanted(rig.group(number)::carryForward));
    rig.runFor(SECONDS.toNanos(5));

    for (int number : numbers) {
      Ledger ledger = rig.group(number);
      assertThat(rig.log.reserveForMove(SEGMENT_BYTES / 2)).isTrue();
      ledger.checkpoint(ledger.lastIndex(), new byte[SEGMENT_BYTES / 2], List.of());
    }

    goRound(100);
  }

  @Test
  void crashesInTheMiddleOfACheckpointDoNotUseUpTheReserve() {
    rig.inNewestFormat();
    byte[] checkpoint = new byte[10 * SEGMENT_BYTES];
    writeLedger(1, checkpoint.length);
    rig.group(1).onCheckpointWanted(null);
    rig.settle();
    rig.disk.setCapacity(60L * SEGMENT_BYTES);
    while (!rig.log.isExhausted()) {
      writeHistory();
    }

    for (int crashes = 0; crashes < 3 && rig.log.reserveForMove(checkpoint.length); crashes++) {
      long enough = rig.metric("log_written_bytes_total") + 3L * SEGMENT_BYTES;
      rig.group(1).checkpoint(1, checkpoint, List.of());
      rig.runUntil(() -> rig.metric("log_written_bytes_total") > enough);
      rig.restart();
    }

    rig.group(1).onCheckpointWanted(rig.group(1)::carryForward);
    goRound(100);
  }

  @Test
  void aLedgerOfOverAQuarterOfTheBudgetIsMoved() {
    rig = new LogFixture(1, SETTINGS.withBudgetBytes(40L * SEGMENT_BYTES)).inNewestFormat();
    writeLedger(1, 12 * SEGMENT_BYTES);
    rig.settle();
    rig.disk.setCapacity(36L * SEGMENT_BYTES);

    goRound(100);
  }

  @Test
  void interleavedLedgersFarLargerThanTheReserveGoRoundThroughCrashes() {
    rig = new LogFixture(1, SETTINGS.withBudgetBytes(60L * SEGMENT_BYTES)).inNewestFormat();
    List<Integer> numbers = List.of(1, 2, 3);
    numbers.forEach(number -> writeLedger(number, SEGMENT_BYTES));
    for (int i = 0; i < 900; i++) {
      Ledger ledger = rig.group(numbers.get(i % 3));
      ledger.append(ledger.lastIndex() + 1, bytes(i + "x".repeat(rig.random.nextInt(1_000))));
    }
    rig.sync();
    var before = numbers.stream().map(number -> replay(rig.group(number))).toList();
    rig.disk.setCapacity(85L * SEGMENT_BYTES);

    while (rig.disk.segments().get(0) < 300) {
      rig.runUntil(rig.log::hasRoom);
      writeHistory();
      while (rig.log.isExhausted() && rig.random.nextInt(8) > 0) {
        rig.runFor(rig.random.nextLong(SETTINGS.retryNanos() / 10));
        rig.restart();
        numbers.stream()
            .map(rig::group)
            .forEach(each -> each.onCheckpointWanted(each::carryForward));
      }
    }

    rig.restart();
    assertThat(numbers.stream().map(number -> replay(rig.group(number)))).isEqualTo(before);
    assertThat(numbers).noneMatch(number -> rig.group(number).wasDamaged());
  }

  @Test
  void aLedgerThatIsPartlyMovedCanBeTakenOverAndDivided() {
    rig.inNewestFormat();
    writeLedger(1, 3 * SEGMENT_BYTES);
    rig.group(1).append(2, bytes("record"));
    rig.settle();
    ((StoredLedger) rig.group(1)).evacuate(() -> {});
    rig.settle();
    List<String> before = replay(rig.group(1));
    rig.log.makeRoom(0);
    rig.settle();
    assertThat(rig.disk.segments()).doesNotContain(0L);

    rig.log.ledger(SERVER, 100).takeOver(rig.group(1), bytes("copy"));
    rig.group(1).erase();
    rig.settle();
    rig.restart();
    assertThat(replay(rig.log.ledger(SERVER, 100))).isEqualTo(before);

    List<Extent> extents = rig.log.ledger(SERVER, 100).extents();
    for (int i = 0; i < extents.size(); i++) {
      rig.log.ledger(SERVER, 101 + i).referTo(extents.get(i), bytes("part"));
    }
    rig.log.ledger(SERVER, 100).erase();
    rig.settle();
    rig.restart();
    var joined = new StringBuilder();
    for (int i = 0; i < extents.size(); i++) {
      rig.log
          .ledger(SERVER, 101 + i)
          .replay(part -> joined.append(LogFixture.text(part)), none -> {});
    }
    String checkpoint = before.get(0).substring(1, before.get(0).length() - 1);
    assertThat(joined).hasToString(checkpoint + "record");
  }

  @Test
  void copiesThatOnlyJustSeemToFitFreeASegmentOrAreNotBegun() {
    for (int records = 60; records < 150; records++) {
      rig = new LogFixture(1, SETTINGS);
      List<Ledger> ledgers = List.of(rig.group(1), rig.group(2), rig.group(3));
      IntStream.rangeClosed(1, 3).forEach(number -> writeLedger(number, 10));
      rig.settle();
      rig.disk.setCapacity(20L * SEGMENT_BYTES);
      ledgers.forEach(ledger -> ledger.onCheckpointWanted(null));
      for (int i = 0; i < records; i++) {
        Ledger ledger = ledgers.get(i % 3);
        ledger.append(ledger.lastIndex() + 1, new byte[1_100]);
      }
      rig.runFor(SECONDS.toNanos(1));
      long written = rig.metric("log_written_bytes_total");

      ledgers.forEach(ledger -> ledger.onCheckpointWanted(ledger::carryForward));
      rig.runFor(SECONDS.toNanos(5));

      if (rig.metric("log_written_bytes_total") > written + SEGMENT_BYTES) {
        assertThat(rig.disk.segments()).as("with %d records", records).doesNotContain(0L);
      }
    }
  }

  private void writeLedger(int number, int checkpointBytes) {
    Ledger ledger = rig.group(number);
    ledger.putState(bytes("promise"));
    byte[] checkpoint = new byte[checkpointBytes];
    rig.random.nextBytes(checkpoint);
    ledger.checkpoint(1, checkpoint, List.of());
    ledger.onCheckpointWanted(ledger::carryForward);
  }

  private void goRound(long segments) {
    while (rig.disk.segments().get(0) < segments) {
      rig.runUntil(rig.log::hasRoom);
      writeHistory();
    }
  }

  private void writeHistory() {
    rig.history(0).append(rig.history(0).lastIndex() + 1, new byte[1_500]);
    rig.sync();
  }
}
