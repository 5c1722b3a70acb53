package tessera.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.log.FrontFixture.Lane;
import tessera.sim.world.SimulatedDisk;

/** What the boot mark shows outlasts a crash at any moment of a start. */
final class LineageTest {
  private final FrontFixture rig = new FrontFixture(1, 1).start().getBusy();
  private final Lane lane = rig.lanes.get(0);

  static IntStream moments() {
    return IntStream.range(0, 15).map(step -> 100 * step);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aCurrentDiskKeepsItsLineage(int micros) {
    long lineage = lane.lineage.id();
    lane.disk.garbleEveryTornWrite();
    rig.kill();
    rig.start();
    assertThat(lane.metric("log_replayed_batches_total")).isPositive();
    rig.runFor(MICROSECONDS.toNanos(micros));
    rig.kill();

    rig.start();

    assertThat(lane.lineage.id()).isEqualTo(lineage);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void anOldDiskIsFoundAgainUntilTheStartHasLoggedIt(int micros) {
    List<SimulatedDisk.Image> old = rig.disks().stream().map(SimulatedDisk::image).toList();
    rig.kill();
    rig.start().runFor(SECONDS.toNanos(1));
    rig.kill();
    IntStream.range(0, old.size()).forEach(i -> rig.disks().get(i).restore(old.get(i)));
    rig.start();
    assertThat(lane.lineage.isDiskOld()).isTrue();
    for (int replica = 2; replica < 6; replica++) {
      lane.log.endBatch();
      lane.log.ledger(Log.Namespace.GROUP, replica).putState(LogFixture.bytes("old"));
    }
    rig.runFor(MICROSECONDS.toNanos(micros));
    rig.kill();

    rig.start();

    boolean isLogged = lane.log.ledger(Log.Namespace.GROUP, 5).state() != null;
    assertThat(isLogged || lane.lineage.isDiskOld()).isTrue();
  }

  @Test
  void aDamagedSealMakesNoDiskOld() {
    rig.runFor(SECONDS.toNanos(1));
    rig.kill();
    lane.disk.flipBitInLastWrite();

    rig.start();

    assertThat(lane.lineage.isDiskOld()).isFalse();
    lane.assertNothingIsLost();
  }
}
