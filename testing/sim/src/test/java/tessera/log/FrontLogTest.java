package tessera.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Formats;
import tessera.log.FrontFixture.Lane;
import tessera.sim.world.SimulatedDisk;

/** The front log while its disk keeps what it is given. */
final class FrontLogTest {
  private final FrontFixture rig = new FrontFixture(1, 2);

  @Test
  void busyLogsShareTheirWritesAndSeldomSyncTheirSegments() {
    var server = new FrontFixture(1, 2, LogSettings.DEFAULT).start().getBusy();
    long batches = server.batches();
    long writes = server.frontWrites();

    for (int i = 0; i < 1_000; i++) {
      server.lanes.forEach(lane -> lane.append("x"));
      server.runFor(MICROSECONDS.toNanos(200));
    }

    assertThat(server.frontWrites() - writes).isBetween(50L, 1_000L);
    assertThat(server.batches() - batches).as("one for each log in 100 ms").isBetween(2L, 6L);
  }

  @Test
  void whatOnlyTheFrontLogHasOutlivesALossOfPower() {
    rig.start().getBusy().cutPower();

    rig.start();

    assertThat(rig.sum("log_replayed_batches_total")).isEqualTo(2);
    rig.lanes.forEach(Lane::assertNothingIsLost);
  }

  @Test
  void aQuietLogWritesWhatItDidWithoutAFrontLog() {
    rig.start().runFor(SECONDS.toNanos(1));
    long batches = rig.batches();

    for (int i = 0; i < 20; i++) {
      rig.confirm("seldom");
      rig.runFor(5 * rig.settings.lingerNanos());
    }

    assertThat(rig.frontWrites()).isZero();
    assertThat(rig.batches() - batches).as("a batch and its seal each").isEqualTo(20 * 2 * 2);
  }

  @Test
  void nothingIsWrittenBeforeTheUpgradeIsFinalized() {
    rig.format = Formats.FRONT_LOG - 1;
    rig.start();

    for (int i = 0; i < 50; i++) {
      rig.confirm("edit");
    }

    assertThat(rig.front.segments()).isEmpty();
  }

  @Test
  void aLaneThatIsAddedAfterACrashOverwritesNothingThatAnotherNeeds() {
    rig.start().getBusy().cutPower();
    rig.addLane();
    rig.lanes.get(0).disk.stall(true);
    rig.start();
    Lane added = rig.lanes.get(2);
    for (int i = 0; i < 100; i++) {
      added.append("new");
      rig.runUntil(added::isAcknowledged);
    }

    rig.cutPower();
    rig.start();

    rig.lanes.forEach(Lane::assertNothingIsLost);
  }

  @Test
  void aLogWhoseSegmentsStallKeepsItsWritesAndHoldsUpNoOther() {
    rig.start().getBusy();
    Lane stalled = rig.lanes.get(0);
    Lane other = rig.lanes.get(1);
    stalled.disk.stall(true);

    for (int i = 0; i < 300; i++) {
      other.append("goes on");
      rig.runUntil(other::isAcknowledged);
    }

    assertThat(stalled.log.pendingForNanos()).isGreaterThan(rig.settings.lingerNanos());
    rig.cutPower();
    rig.start().lanes.forEach(Lane::assertNothingIsLost);
  }

  @Test
  void aStalledFrontLogShowsAndIsThenPassedBy() {
    rig.start().getBusy();
    rig.front.stall(true);
    Lane lane = rig.lanes.get(0);

    lane.append("waits");
    rig.runFor(MILLISECONDS.toNanos(2));
    assertThat(lane.isAcknowledged()).isFalse();
    assertThat(lane.log.pendingForNanos()).isEqualTo(MILLISECONDS.toNanos(2));

    rig.runFor(2 * rig.settings.lingerNanos());
    assertThat(lane.isAcknowledged()).isTrue();
    for (int i = 0; i < 10; i++) {
      lane.append("does not wait");
      rig.runFor(rig.settings.lingerNanos() * 3 / 4);
      assertThat(lane.isAcknowledged()).isTrue();
    }
  }

  @Test
  void withoutRoomForItsFilesTheLogsGoOnByThemselves() {
    rig.front.setFull(true);
    rig.start();

    for (int i = 0; i < 50; i++) {
      rig.confirm("edit");
    }

    assertThat(rig.frontWrites()).isZero();
    rig.cutPower();
    rig.start().lanes.forEach(Lane::assertNothingIsLost);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noLossOfPowerOrStallLosesWhatWasAcknowledged(int lanes) {
    crashOften(lanes, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norDoesItLoseAnyIfTheWriteUnitGrows(int lanes) {
    crashOften(lanes, true);
  }

  @Test
  void aReplayOnADeviceWithALargerUnitHarmsNoEarlierBatch() {
    for (int seed = 0; seed < 10; seed++) {
      var server = new FrontFixture(seed, 2).start().getBusy();
      for (int i = 0; i < 3 * seed; i++) {
        server.runFor(server.settings.lingerNanos() / 4);
        server.confirm("later");
      }
      server.cutPower();
      server.disks().forEach(SimulatedDisk::garbleEveryTornWrite);
      server.lanes.forEach(lane -> lane.disk.writeAtOnce(2));
      server.start().runFor(1);

      server.cutPower();

      server.start().lanes.forEach(Lane::assertNothingIsLost);
    }
  }

  /** Crashes meet replays too, since a run may be shorter than the first write. */
  private static void crashOften(int lanes, boolean mayUnitGrow) {
    long replayed = 0;
    for (int seed = 0; seed < 40; seed++) {
      var server = new FrontFixture(seed, lanes);
      if (seed % 2 == 0) {
        server.disks().forEach(SimulatedDisk::garbleEveryTornWrite);
      }
      for (int run = 0; run < 12; run++) {
        int drawn = 1 << server.random.nextInt(2);
        int sectors = mayUnitGrow ? drawn : run < seed % 13 ? 2 : 1;
        server.disks().forEach(disk -> disk.writeAtOnce(sectors));
        server.start();
        server.lanes.forEach(Lane::assertNothingIsLost);
        replayed += server.sum("log_replayed_batches_total");
        work(server, server.random.nextInt(server.random.nextBoolean() ? 5 : 150));
        server.cutPower();
        server.disks().forEach(disk -> disk.stall(false));
      }
    }
    assertThat(replayed).isGreaterThan(40);
  }

  private static void work(FrontFixture server, int steps) {
    var random = server.random;
    for (int step = 0; step < steps; step++) {
      Lane lane = server.lanes.get(random.nextInt(server.lanes.size()));
      lane.append(step + "r".repeat(random.nextInt(random.nextInt(20) == 0 ? 5_000 : 100)));
      if (random.nextInt(20) == 0) {
        server.disks().get(random.nextInt(server.disks().size())).stall(random.nextInt(3) == 0);
      }
      long longestNanos =
          random.nextInt(30) == 0 ? 3 * server.settings.lingerNanos() : MILLISECONDS.toNanos(1);
      server.runFor(random.nextLong(longestNanos));
    }
  }
}
