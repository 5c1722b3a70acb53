package tessera.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.log.LogSettings;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;

/**
 * Tests that a full disk frees its old segments although an idle board's part of them cannot be
 * copied. A member with a full disk cannot log a comparison of hashes to have its state confirmed.
 */
final class PinnedLogTest extends GroupScenario {
  @Test
  void aBadBitInAnIdleBoardDoesNotKeepAFullDiskFull() {
    begin(THREE.withSmallSettings());
    createIdleBoard(D, E, F);
    fleet.restart(D, E, F);
    fleet.runFor(AGES);

    damageTheIdleBoardAndFillTheDisk();

    assertThat(fleet.server(F).metric("log_segments_reclaimed_total")).isGreaterThan(10);
  }

  @Test
  void norDoesItIfTheBoardsOtherServersAreDown() {
    begin(THREE.withSmallSettings());
    createIdleBoard(A, B, F);
    fleet.crash(A, B);
    fleet.restart(F);
    fleet.runFor(AGES);

    damageTheIdleBoardAndFillTheDisk();

    assertThat(fleet.server(F).metric("log_segments_reclaimed_total")).isGreaterThan(10);
  }

  private void createIdleBoard(ServerId... roster) {
    SimulatedBoard idle = fleet.createBoard("south-quay", roster);
    var planner = fleet.planner("ines").via(roster[0]);
    for (int i = 0; i < 3; i++) {
      String call = "borealis-" + i;
      var edit =
          planner.submit(idle, book(call, "B1", 10L * i, 10L * i + 5), annotate(call, 4_000));
      fleet.runUntil(edit::isConfirmed);
    }
    fleet.runFor(AGES);
  }

  private void damageTheIdleBoardAndFillTheDisk() {
    SimulatedDisk disk = fleet.server(F).disk();
    disk.setCapacity(disk.usedBytes() + 2L * LogSettings.small().segmentBytes());
    for (long segment : disk.segments()) {
      String text = new String(disk.readNow(segment, 0, disk.sizeOf(segment)), ISO_8859_1);
      for (int at = text.indexOf("borealis"); at >= 0; at = text.indexOf("borealis", at + 1)) {
        disk.flipBit(segment, at);
      }
    }
    for (int i = 0; i < 300; i++) {
      confirmVia(D, book("aurora", "B1", 0, 10), annotate("aurora", 500), cancel("aurora"));
      fleet.runFor(ofMillis(30));
    }
  }
}
