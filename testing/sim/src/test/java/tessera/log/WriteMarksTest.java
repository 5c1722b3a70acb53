package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.runtime.Disk;
import tessera.sim.world.SimulatedDisk;

/** Tests what follows from the marks' place in the segments. Each record here is one sector. */
final class WriteMarksTest {
  private static final int SEGMENT_BYTES = LogSettings.small().segmentBytes();

  /** This many batches fill more than two segments. */
  private static final int BATCHES = 70;

  private final LogFixture rig = new LogFixture(1, LogSettings.small());
  private final int sector = rig.disk.sectorBytes();
  private final List<String> written = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatLeavesSeveralSectorsUnreadableCanBeGivenUpWhereverItLies(boolean isOldFormat) {
    begin(isOldFormat);
    while (written.size() < BATCHES) {
      long torn = append();
      LogFixture copy = afterPowerLoss();
      spoil(copy, torn);
      spoil(copy, torn + sector);

      copy.restart();

      assertThat(copy.group(1).wasDamaged()).as("batch %d", written.size()).isTrue();
      Ledger imaged = copy.giveUpLastWrite().ledger(Log.Namespace.GROUP, 1);
      assertThat(imaged.wasDamaged()).as("batch %d", written.size()).isFalse();
      assertThat(replay(imaged)).isEqualTo(written.subList(0, written.size() - 1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoUnreadableBatchesAreDamageWhereverTheyLieAndWhicheverMarkIsLost(boolean isOldFormat) {
    long confirmed = begin(isOldFormat);
    while (written.size() < BATCHES) {
      long next = append();
      for (int slot = 0; slot < Disk.MARK_SLOTS; slot++) {
        LogFixture copy = afterPowerLoss();
        spoil(copy, confirmed);
        spoil(copy, next);
        copy.disk.loseMark(slot);

        copy.restart();

        assertThat(copy.group(1).wasDamaged()).as("batch %d", written.size()).isTrue();
      }
      confirmed = next;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoBlankedBatchesAreDamageWhereverTheyLie(boolean isOldFormat) {
    long confirmed = begin(isOldFormat);
    while (LogOffset.segment(confirmed) < 5) { // That is beyond an old log's spare segments.
      long next = append();
      LogFixture copy = afterPowerLoss();
      copy.disk.blank(LogOffset.segment(confirmed), LogOffset.offset(confirmed), sector);
      copy.disk.blank(LogOffset.segment(next), LogOffset.offset(next), sector);

      copy.restart();

      assertThat(copy.group(1).wasDamaged()).as("batch %d", written.size()).isTrue();
      confirmed = next;
    }
  }

  @Test
  void aSegmentThatIsBlankedWithItsMarksIsDamageOnceItHasTwoBatches() {
    begin(false);
    while (append() < LogOffset.of(1, sector)) {}
    LogFixture copy = afterPowerLoss();
    copy.disk.blank(1, 0, copy.disk.sizeOf(1));

    copy.restart();

    assertThat(copy.group(1).wasDamaged()).isTrue();
  }

  @Test
  void anOldCopyOfTheLastSegmentIsDamage() {
    begin(false);
    byte[] old = rig.disk.readNow(0, 0, rig.disk.sizeOf(0));
    append();
    append();
    rig.overwrite(0, old);

    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @Test
  void soItIsAfterAPowerLossWhereverTheLogEnds() {
    begin(false);
    while (written.size() < BATCHES) {
      long segment = LogOffset.segment(append());
      byte[] old = rig.disk.readNow(segment, 0, rig.disk.sizeOf(segment));
      append();
      if (LogOffset.segment(append()) == segment) {
        LogFixture copy = afterPowerLoss();
        copy.disk.putBack(segment, old);

        copy.restart();

        assertThat(copy.group(1).wasDamaged()).as("batch %d", written.size()).isTrue();
      }
    }
  }

  @Test
  void unreadableMarksAloneAreNoDamageAndAreMendedByTheNextBatches() {
    begin(false);
    rig.disk.loseMark(0);
    rig.disk.loseMark(1);

    rig.restart();
    append();
    append();

    assertThat(rig.group(1).wasDamaged()).isFalse();
    assertThat(rig.metric("log_torn_tails_total")).isZero();
    assertThat(rig.disk.unreadableSectors(0)).isEmpty();
  }

  /** A log of format 10 has no trailers, and the same marks in their own file. */
  private long begin(boolean isOldFormat) {
    rig.settle();
    if (isOldFormat) {
      rig.disk.segments().forEach(segment -> rig.disk.truncate(segment, SEGMENT_BYTES));
      rig.restart();
    }
    append(); // A ledger that is lost without a trace would look new.
    return append();
  }

  /** Syncs a batch with one record, and returns its position. */
  private long append() {
    String record = "record " + written.size() + ".";
    written.add(record);
    rig.group(1).append(written.size(), bytes(record));
    rig.sync();
    long position = rig.find(record);
    return position - position % sector;
  }

  private LogFixture afterPowerLoss() {
    SimulatedDisk.Image image = rig.disk.image();
    var copy = new LogFixture(0, LogSettings.small());
    copy.disk.restore(image);
    return copy;
  }

  private static void spoil(LogFixture copy, long position) {
    copy.disk.spoilSector(LogOffset.segment(position), LogOffset.offset(position));
  }
}
