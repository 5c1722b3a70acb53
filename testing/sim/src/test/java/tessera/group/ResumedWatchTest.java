package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedWatch;

/** Tests a watch that resumes on a replica which lacks a part of the history. */
final class ResumedWatchTest extends HistoryScenario {
  @Test
  void itGetsTheEditsThatOtherReplicasHave() {
    beginWithALongHistory();
    refillSlowly(F);

    requireThatAWatchResumesOnF();
  }

  @Test
  void itGetsTheEditsThatOnlyItsOwnReplicaHasCut() {
    beginWithALongHistory();
    var folder = fleet.server(F).disk().archive();
    folder.allow(folder.usedBytes() / 4);
    fleet.runFor(ofSeconds(30));
    assertThat(fleet.server(F).metric("archive_edits_cut_total")).isGreaterThan(EDITS / 2);

    requireThatAWatchResumesOnF();
  }

  private void requireThatAWatchResumesOnF() {
    SimulatedWatch watch =
        fleet.planner("wall").via(F).watch(board, OptionalLong.of(EDITS / 2), false);
    fleet.runUntil(watch::isUpToDate);

    Violation.require(
        watch.events().stream().noneMatch(Event.Snapshot.class::isInstance),
        "a watch misses no edit that the history has",
        "it got a snapshot");
  }
}
