package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;

/** Tests that neither a leaver nor a copy gives history up because somebody is silent. */
final class HistoryHandoverTest extends HistoryScenario {
  @ParameterizedTest
  @ValueSource(ints = {2, 25})
  void aPauseOfTheNewcomerDoesNotEndADrain(int seconds) {
    beginWithALongHistory();
    moveSlowly(new Command.Drain(D));
    fleet.runFor(ofSeconds(2));

    network.narrow(A, NARROW_BYTES_PER_SECOND); // It takes G's place once that is reported down.
    fleet.pause(G);
    fleet.runFor(ofSeconds(seconds));
    fleet.resume(G);

    assertThat(board.roster()).contains(D);
    fleet.heal();
    fleet.runFor(ofMinutes(2)); // The page that was under way may have to time out.
    fleet.runUntil(() -> !board.roster().contains(D));
    assertThat(board.roster()).containsAnyElementsOf(seconds == 2 ? List.of(G) : List.of(G, A));
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void aLeaverThatRebootsKeepsTheOnlyWholeHistory() {
    leaveOnlyDWithTheHistory();

    fleet.runFor(ofMinutes(3));
    recover();

    fleet.runUntil(() -> !board.roster().contains(D));
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void removingTheDeadServerWithTheOnlyWholeHistoryEndsTheWaitAndShowsTheGap() {
    leaveOnlyDWithTheHistory();
    fleet.runFor(ofMinutes(1));
    assertThat(fleet.server(E).isReady()).isFalse();
    assertThat(status().lostHistory()).isEmpty();

    fleet.order(new Command.Remove(D), A, 3);
    fleet.runFor(ofMinutes(1));

    assertThat(board.roster()).containsExactlyInAnyOrder(E, F, G);
    assertThat(fleet.server(E).isReady()).isTrue();
    assertThat(fleet.server(E).metric("history_edits_lost_total")).isPositive();
    assertThat(read(E, EDITS - 10))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    assertThat(status().lostHistory())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(read(E, gap.lastSeq() - 1)).isInstanceOf(Answer.Invalid.class);
              assertThat(read(E, gap.lastSeq())).isInstanceOf(Answer.Edits.class);
              assertThat(gap.firstSeq()).isEqualTo(editsOn(E) + 1);
            });
  }

  @Test
  void aCopyWaitsForADeadMemberOverEditsThatTheOthersHaveCutUntilItIsRemoved() {
    beginWithALongHistory();
    for (var server : List.of(D, E, F)) {
      var folder = fleet.server(server).disk().archive();
      folder.allow(folder.usedBytes() / 2);
    }
    fleet.runFor(ofMinutes(1));
    assertThat(read(D, 0)).hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    fleet.crash(F);

    fleet.order(new Command.Resize(board.name(), 5), A, 3);
    fleet.runFor(ofMinutes(2));

    assertThat(board.roster()).hasSizeGreaterThan(3);
    assertThat(status().copying()).isNotEmpty();
    assertThat(status().lostHistory()).isEmpty();

    fleet.order(new Command.Remove(F), A, 3);
    fleet.runFor(ofMinutes(1));

    assertThat(status().copying()).isEmpty();
    assertThat(status().lostHistory()).isNotEmpty().allMatch(gap -> gap.firstSeq() == 1);
  }

  @Test
  void editsThatThePeersCutWhileAServerWasDownAreLost() {
    beginWithALongHistory();
    fleet.crash(F);
    makeHistory();
    for (var server : List.of(D, E)) {
      var folder = fleet.server(server).disk().archive();
      folder.allow(folder.usedBytes() / 4);
    }
    fleet.runFor(ofSeconds(30));

    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(F).isReady());

    assertThat(status().lostHistory()).extracting(Report.Gap::firstSeq).containsExactly(EDITS + 1L);
    assertThat(fleet.server(F).metric("history_edits_lost_total")).isPositive();
    assertThat(editsOn(F)).as("it keeps its own older edits").isPositive();
  }

  @Test
  void aCopyWaitsForTheOnlyHolderThoughAnotherPeerHasCutThoseEdits() {
    beginWithALongHistory();
    var folder = fleet.server(D).disk().archive();
    folder.allow(folder.usedBytes() / 4);
    fleet.runFor(ofSeconds(30));
    assertThat(fleet.server(D).metric("archive_edits_cut_total")).isGreaterThan(EDITS / 2);
    refillSlowly(E);

    fleet.crash(F);
    network.heal();
    fleet.runFor(ofMinutes(3));

    assertThat(fleet.server(E).isReady()).isFalse();
    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(E).isReady());
    assertThat(editsOn(E)).isEqualTo(EDITS);
  }

  @Test
  void aReplicaTakesNoSnapshotWhileItImportsItsHistory() {
    begin(THREE.withSmallSettings());
    board.on(F).replica().setImporting(true);
    fleet.isolate(F);
    makeHistory();
    long installed = fleet.server(F).metric("snapshots_installed_total");

    fleet.heal();
    fleet.runFor(AGES);
    confirmVia(D);
    fleet.crash(E);
    fleet.runFor(AGES);
    assertThat(fleet.server(F).metric("snapshots_installed_total")).isEqualTo(installed);

    board.on(F).replica().setImporting(false);
    fleet.runFor(AGES);
    confirmVia(F);
  }

  @Test
  void aPeersSnapshotLeavesTheEditsThatNoPeerHas() {
    begin(THREE.withSmallSettings());
    confirmManyVia(D, 2); // Too few for a checkpoint.
    fleet.runFor(ofSeconds(15));
    fleet.crash(F);
    makeHistory();
    List.of(D, E).forEach(this::deleteHistoryFiles);
    fleet.runFor(ofMinutes(1));
    assertThat(status().lostHistory()).as("F has not answered").isEmpty();

    recover();
    fleet.runFor(ofMinutes(1));

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(status().lostHistory()).extracting(Report.Gap::firstSeq).containsExactly(3L);
    assertThat(editsOn(D)).isEqualTo(2);
  }

  @Test
  void editsThatWereLostAreAwaitedOnceTheirFilesArePutBack() {
    beginWithALongHistory();
    var folder = fleet.server(D).disk().archive();
    fleet.crash(D, E, F);
    var files = folder.image();
    List.of(D, E, F).forEach(this::deleteHistoryFiles);
    recover();
    fleet.runFor(ofSeconds(30));
    assertThat(status().lostHistory()).isNotEmpty();

    fleet.crash(D);
    folder.restore(files);
    List.of(E, F).forEach(server -> network.narrow(server, NARROW_BYTES_PER_SECOND));
    fleet.restart(D);
    for (int polls = 0; polls < 1_000 && isFirstEditLost(); polls++) {
      fleet.runFor(ofMillis(300));
    }

    for (int polls = 0; polls < 1_000 && !mayStop(D); polls++) {
      fleet.runFor(ofMillis(300));
    }
    assertThat(wholeCopies()).isEqualTo(3);
  }

  private boolean isFirstEditLost() {
    return requireNonNull(status().lostHistory()).stream().anyMatch(gap -> gap.firstSeq() == 1);
  }

  /** D is drained and down. The others have the state, and are a majority. */
  private void leaveOnlyDWithTheHistory() {
    beginWithALongHistory();
    moveSlowly(new Command.Drain(D));
    refillSlowly(E);
    refillSlowly(F);
    fleet.crash(D);
    network.heal();
  }

  @Test
  void aDeadMembersCopyIsAwaitedAlthoughAllItsPeersHaveRestarted() {
    beginWithALongHistory();
    refillSlowly(F);
    fleet.crash(F);
    for (ServerId server : List.of(D, E)) {
      fleet.runFor(ofSeconds(5));
      fleet.server(server).terminate(0, () -> {});
      fleet.runUntil(() -> !fleet.server(server).isUp());
      fleet.restart(server);
    }
    fleet.runFor(ofSeconds(10));

    assertThat(status().copying()).containsExactly(new Report.Copying(board.name(), List.of(F)));
  }
}
