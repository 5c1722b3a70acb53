package tessera.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests a full disk whose oldest segment is pinned by a ledger that can make no checkpoint. */
final class DamagedCopyTest {
  private static final int SEGMENT_BYTES = LogSettings.small().segmentBytes();

  private final LogFixture rig = new LogFixture(1, LogSettings.small().withBudgetBytes(1 << 30));

  @Test
  void aDamagedRecordIsMovedAndIsStillDamage() {
    write("base", "first", "rots", "third");
    rig.corrupt("rots");

    fillTheDisk();

    assertThat(rig.disk.segments()).doesNotContain(0L);
    assertThat(rig.read(rig.group(1), 2, 1_000)).containsExactly("first");
    assertThat(rig.read(rig.group(1), 4, 1_000)).containsExactly("third");
    rig.group(1).append(5, bytes("after the damage"));
    rig.sync();
    assertRecoversAsDamaged("[base]", "first");
  }

  @Test
  void aDamagedCheckpointIsMovedAndIsStillDamage() {
    write("rots", "first");
    rig.corrupt("rots");

    fillTheDisk();

    assertThat(rig.disk.segments()).doesNotContain(0L);
    assertRecoversAsDamaged();
  }

  @Test
  void aRestartCountsCopiedDamageAsAFlaw() {
    write("base", "first", "rots");
    rig.corrupt("rots");
    fillTheDisk();

    rig.restart();

    assertThat(rig.metric("log_flaws_total")).isOne();
  }

  @Test
  void aCopyKeepsTheCheckpointAndTheSoundRecordsThatWereWrittenWithIt() {
    write("earlier");
    rig.group(1).checkpoint(1, bytes("base"), List.of(bytes("first"), bytes("rots")));
    rig.settle();
    rig.corrupt("rots");

    fillTheDisk();

    assertRecoversAsDamaged("[base]", "first");
  }

  @Test
  void aCheckpointMendsTheCopy() {
    write("base", "rots");
    rig.corrupt("rots");
    fillTheDisk();

    rig.group(1).checkpoint(2, bytes("mended"), List.of());
    rig.sync();
    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isFalse();
    assertThat(replay(rig.group(1))).containsExactly("[mended]");
  }

  @Test
  void aLedgerThatIsLargerThanTheReserveIsMoved() {
    String record = "x".repeat(SEGMENT_BYTES);
    write("base", record, record, record, record, record);

    fillTheDisk();

    assertThat(rig.disk.segments()).doesNotContain(0L);
  }

  @Test
  void aLargeCheckpointIsMovedAsOftenAsTheDiskFills() {
    String state = "x".repeat(5 * SEGMENT_BYTES);
    write(state);
    rig.group(1).onCheckpointWanted(() -> rig.group(1).checkpoint(1, bytes(state), List.of()));
    rig.disk.setCapacity(rig.disk.usedBytes() + 20L * SEGMENT_BYTES);

    for (int index = 1; index < 2_000; index++) {
      rig.history(1).append(index, new byte[1_000]);
      rig.sync();
      if (!rig.log.hasRoom()) {
        rig.runFor(SECONDS.toNanos(5));
        assertThat(rig.log.hasRoom()).isTrue();
      }
    }

    assertThat(rig.disk.segments().get(0)).isGreaterThan(100);
  }

  @Test
  void theReserveShrinksWithTheLargestLedger() {
    write("x".repeat(8 * SEGMENT_BYTES));
    rig.disk.setFull(true);
    for (int index = 1; !rig.log.isDiskFull(); index++) {
      rig.history(1).append(index, new byte[1_000]);
      rig.sync();
    }

    rig.group(1).erase();
    rig.runFor(SECONDS.toNanos(2));

    assertThat(rig.log.hasRoom()).isTrue();
  }

  @Test
  void largeLedgersThatShareTheOldestSegmentAreMoved() {
    List<Ledger> ledgers = List.of(rig.group(1), rig.group(2), rig.group(3));
    for (Ledger ledger : ledgers) {
      ledger.checkpoint(1, bytes("base"), List.of());
      ledger.onCheckpointWanted(ledger::carryForward);
    }
    for (int i = 0; i < 5; i++) {
      ledgers.forEach(ledger -> ledger.append(ledger.lastIndex() + 1, new byte[SEGMENT_BYTES]));
      rig.settle();
    }

    fillTheDisk();

    assertThat(rig.disk.segments()).doesNotContain(0L);
  }

  @Test
  void aLongRunOfSegmentsWithoutGarbageIsMoved() {
    for (int number = 1; number <= 100; number++) {
      rig.group(number).checkpoint(1, new byte[SEGMENT_BYTES / 4], List.of());
      rig.group(number).onCheckpointWanted(rig.group(number)::carryForward);
    }
    rig.settle();

    fillTheDisk(60);

    assertThat(rig.log.hasRoom()).isTrue();
  }

  private void write(String checkpoint, String... records) {
    Ledger ledger = rig.group(1);
    ledger.putState(bytes("promise"));
    ledger.checkpoint(1, bytes(checkpoint), List.of());
    for (String record : records) {
      ledger.append(ledger.lastIndex() + 1, bytes(record));
    }
    ledger.onCheckpointWanted(ledger::carryForward);
    rig.settle();
  }

  private void fillTheDisk() {
    fillTheDisk(20);
  }

  private void fillTheDisk(long freeSegments) {
    rig.disk.setCapacity(rig.disk.usedBytes() + freeSegments * SEGMENT_BYTES);
    for (int index = 1; !rig.log.isDiskFull(); index++) {
      rig.history(1).append(index, new byte[1_000]);
      rig.sync();
    }
    rig.runFor(SECONDS.toNanos(2));
  }

  private void assertRecoversAsDamaged(String... kept) {
    rig.restart();
    assertThat(rig.group(1).wasDamaged()).isTrue();
    assertThat(rig.group(1).state()).isEqualTo(bytes("promise"));
    assertThat(replay(rig.group(1))).containsExactly(kept);

    rig.group(1).putState(bytes("not intact"));
    rig.group(1).append(rig.group(1).lastIndex() + 1, bytes("again"));
    rig.sync();
    rig.restart();
    assertThat(rig.group(1).wasDamaged()).isFalse();
    assertThat(replay(rig.group(1))).hasSize(kept.length + 1).endsWith("again");
  }
}
