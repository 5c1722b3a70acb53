package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Event;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedWatch;

/** Tests a watch that resumes on a replica which lacks a part of the history. */
final class ResumedWatchTest extends HistoryScenario {
  @Test
  void itGetsTheEditsThatOtherReplicasHave() {
    beginWithALongHistory();
    refillSlowly(F);

    requireThatAWatchResumesOnF(false);
  }

  @Test
  void itGetsTheEditsThatOnlyItsOwnReplicaHasCut() {
    beginWithALongHistory();
    var folder = fleet.server(F).disk().archive();
    folder.allow(folder.usedBytes() / 4);
    fleet.runFor(ofSeconds(30));
    assertThat(fleet.server(F).metric("archive_edits_cut_total")).isGreaterThan(EDITS / 2);

    requireThatAWatchResumesOnF(false);
  }

  @Test
  void aLocalOneGetsTheEditsThatOtherReplicasHave() {
    beginWithALongHistory();
    refillSlowly(F);

    requireThatAWatchResumesOnF(true);
  }

  @Test
  @ExpectedToFail(
      value = "a replica that takes a snapshot passes it on to its watchers",
      withExceptions = Violation.class)
  void soDoesALocalOneOnAReplicaThatHasStalled() {
    begin(THREE.withSmallSettings());
    confirmVia(F);
    network.partition(List.of(F));
    fleet.runFor(AGES);
    makeHistory();
    SimulatedWatch watch = fleet.planner("wall").via(F).watch(board, OptionalLong.of(1), true);
    fleet.runFor(MOMENT);

    network.heal();

    requireEveryEdit(watch);
  }

  private void requireThatAWatchResumesOnF(boolean isLocal) {
    SimulatedWatch watch =
        fleet.planner("wall").via(F).watch(board, OptionalLong.of(EDITS / 2), isLocal);
    requireEveryEdit(watch);
  }

  private void requireEveryEdit(SimulatedWatch watch) {
    fleet.runUntil(watch::isUpToDate);

    Violation.require(
        watch.events().stream().noneMatch(Event.Snapshot.class::isInstance),
        "a watch misses no edit that the history has",
        "it got a snapshot");
  }
}
