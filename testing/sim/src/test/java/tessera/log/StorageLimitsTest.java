package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that cost one log its synced data, and so lose edits if they hit all replicas alike. */
final class StorageLimitsTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());
  private final int sectorBytes = rig.disk.sectorBytes();
  private int sector;

  @BeforeEach
  void confirm() {
    rig.settle();
    rig.group(1).append(1, bytes("confirmed"));
    rig.settle();
    sector = LogOffset.offset(rig.find("confirmed")) / sectorBytes * sectorBytes;
  }

  @Test
  @ExpectedToFail(
      value = "a start records the damage of a bad sector for good",
      withExceptions = AssertionError.class)
  void aBadSectorThatRecoversGivesItsRecordsBack() {
    byte[] hidden = rig.disk.readNow(0, sector, sectorBytes);
    rig.disk.spoilSector(0, sector);
    rig.restart();
    rig.settle();

    rig.overwrite(LogOffset.of(0, sector), hidden);

    assertKept();
  }

  @Test
  @ExpectedToFail(
      value = "batches are padded to a fixed sector, whatever unit the device writes",
      withExceptions = AssertionError.class)
  void aDeviceThatWritesFourSectorsAtOnceTearsNothingThatWasSynced() {
    rig.group(1).append(2, bytes("torn"));
    rig.sync();
    int unit = 4 * sectorBytes;

    rig.disk.blank(0, LogOffset.offset(rig.find("torn")) / unit * unit, unit);

    assertKept();
  }

  @Test
  @ExpectedToFail(
      value = "until the log has been written again, only the memory has its content",
      withExceptions = AssertionError.class)
  void aCrashJustAfterTheFilesWereEmptiedLosesNothing() {
    rig.disk.segments().forEach(segment -> rig.disk.destroy(segment, 0));

    assertKept();
  }

  private void assertKept() {
    rig.restart();
    assertThat(replay(rig.group(1))).containsExactly("confirmed");
  }
}
