package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows how far the harm goes of the faults that no log can withstand. */
final class StorageLimitsTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @BeforeEach
  void confirm() {
    rig.settle();
    rig.group(1).append(1, bytes("confirmed"));
    rig.settle();
  }

  @Test
  void aCrashJustAfterTheFilesWereEmptiedLeavesAnEmptyLogAndNoOlderOne() {
    rig.group(1).append(2, bytes("later"));
    rig.settle();
    rig.disk.segments().forEach(segment -> rig.disk.destroy(segment, 0));

    rig.restart();

    assertThat(rig.log.ledgers(Log.Namespace.GROUP)).isEmpty();
    assertThat(rig.group(1).state()).as("what would let its replica vote").isNull();
  }

  @Test
  void aDeviceThatHidesItsUnitDestroysOnlyTheUnitOfTheTornWrite() {
    int unitBytes = 16 * rig.disk.sectorBytes();
    var records = new ArrayList<>(List.of("confirmed"));
    while (rig.find(records.get(records.size() - 1)) < unitBytes) {
      records.add("record " + records.size());
      rig.group(1).append(records.size(), bytes(records.get(records.size() - 1)));
      rig.sync();
    }

    tearSixteenSectors(records.size() + 1); // The log asked for the unit when it started.

    assertThat(replay(rig.group(1))).isEqualTo(records.subList(0, records.size() - 1));
  }

  @Test
  void itDestroysNothingOnceItsUnitIsDeclared() {
    rig.disk.writeAtOnce(16);
    rig.restart();
    rig.group(1).append(2, bytes("later"));
    rig.sync();

    tearSixteenSectors(3);

    assertThat(replay(rig.group(1))).containsExactly("confirmed", "later");
  }

  private void tearSixteenSectors(long index) {
    rig.disk.writeAtOnce(16);
    rig.disk.garbleEveryTornWrite();
    rig.group(1).append(index, bytes("torn"));
    rig.log.flush();
    rig.restart();
  }
}
