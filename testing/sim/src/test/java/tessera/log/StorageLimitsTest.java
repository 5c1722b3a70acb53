package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.sim.check.Violation;

/** Faults that cost one log its synced data, and so lose edits if they hit all replicas alike. */
final class StorageLimitsTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @BeforeEach
  void confirm() {
    rig.settle();
    rig.group(1).append(1, bytes("confirmed"));
    rig.settle();
  }

  @Test
  @ExpectedToFail(
      value = "until the log has been written again, only the memory has its content",
      withExceptions = AssertionError.class)
  void aCrashJustAfterTheFilesWereEmptiedLosesNothing() {
    rig.disk.segments().forEach(segment -> rig.disk.destroy(segment, 0));

    assertKept();
  }

  @Test
  @ExpectedToFail(
      value = "an unreadable last batch looks like a torn one, and is overwritten",
      withExceptions = AssertionError.class)
  void aLastBatchThatIsUnreadableAfterALossOfPowerComesBack() {
    rig.group(1).append(2, bytes("last"));
    rig.sync();
    rig.disk.spoilSector(0, LogOffset.offset(rig.find("last")));
    rig.restart();
    rig.settle();

    rig.disk.recoverSectors();

    rig.restart();
    assertThat(replay(rig.group(1))).containsExactly("confirmed", "last");
  }

  @Test
  @ExpectedToFail(
      value = "batches share the unit that the device tears",
      withExceptions = Violation.class)
  void aDeviceThatWritesMoreAtOnceThanItReportsTearsNothingThatWasSynced() {
    rig.disk.writeAtOnce(16); // The log asked for the unit when it started.
    rig.disk.garbleEveryTornWrite();
    rig.group(1).append(2, bytes("torn"));
    rig.log.flush();

    rig.restart();

    List<String> kept = replay(rig.group(1));
    Violation.require(kept.contains("confirmed"), "a synced record stays", "%s", kept);
  }

  private void assertKept() {
    rig.restart();
    assertThat(replay(rig.group(1))).containsExactly("confirmed");
  }
}
