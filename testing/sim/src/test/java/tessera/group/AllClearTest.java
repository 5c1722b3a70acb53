package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;

/** Tests that no server is said to be ready, or to be spare, before its boards are safe. */
final class AllClearTest extends HistoryScenario {
  @Test
  void aServerMayNotStopWhileItsPeerCopiesTheHistory() {
    beginWithALongHistory();
    refillSlowly(F);

    assertThat(mayStop(D)).isFalse();
    assertThat(mayStop(F)).isTrue();
    assertThat(status().copying()).containsExactly(new Report.Copying(board.name(), List.of(F)));

    recover();
    fleet.runFor(AGES);
    assertThat(status().copying()).isEmpty();
    fleet.runFor(ofSeconds(35)); // The yes for F holds for so long.
    assertThat(mayStop(D)).isTrue();
  }

  @Test
  void aServerMayNotStopWhileItsPeerIsStopping() {
    begin(THREE);
    assertThat(mayStop(D)).isTrue();

    fleet.server(E).terminate(ofSeconds(15).toNanos(), () -> {});
    fleet.runFor(MOMENT);

    assertThat(mayStop(D)).isFalse();
    assertThat(fleet.server(E).isUp()).isTrue();
  }

  @Test
  void theRemovalOfADeadServerIsUnderWayUntilItsHistoryIsRebuilt() {
    beginWithALongHistory();
    fleet.crash(D);
    fleet.runFor(ofSeconds(20));
    moveSlowly(new Command.Remove(D));

    for (int polls = 0; polls < 200 && status().moving() > 0; polls++) {
      fleet.runFor(ofSeconds(1));
    }

    assertThat(status().moving()).isZero();
    assertThat(status().cleared()).as("a silent server may have kept copies").isEmpty();
    assertThat(fleet.server(G).isReady()).isTrue();
    assertThat(editsOn(G)).isEqualTo(EDITS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatReturnsEmptyAfterItWasReplacedWaitsForItsReplacement(boolean restartsAgain) {
    beginWithALongHistory();
    fleet.wipe(D);
    fleet.runFor(ofSeconds(20));
    moveSlowly(new Command.Drain(D));
    fleet.runUntil(() -> !board.roster().contains(D));

    fleet.restart(D);
    if (restartsAgain) {
      fleet.runFor(ofSeconds(3));
      assertThat(ask(new Command.Undrain(D))).isInstanceOf(Report.Accepted.class);
      fleet.runFor(ofSeconds(1));
      fleet.restart(D);
    }
    fleet.runFor(AGES);

    assertThat(fleet.server(D).isReady() && wholeCopies() < 3)
        .as("it is ready while the history is a copy short")
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aServerThatReturnsEmptyAfterARepairIsReadyOnlyWhenTheRepairHasTheHistory(
      boolean hasStandIn, boolean awaitsDirectory) {
    FleetSettings settings = FleetSettings.DEFAULT;
    FleetSettings onlyRepairs = settings.withStandInsAfter(settings.replaceAfterNanos());
    begin(THREE.withSmallSettings().with(hasStandIn ? settings : onlyRepairs));
    board = fleet.requestBoard("not-pinned", 3, List.of());
    fleet.runUntil(board::isCreated);
    ServerId lost = Collections.max(board.roster());
    makeHistory();
    fleet.serverIds().stream()
        .filter(server -> !board.roster().contains(server))
        .forEach(server -> network.narrow(server, NARROW_BYTES_PER_SECOND));
    fleet.wipe(lost);
    for (int polls = 0; polls < 1_000 && board.roster().contains(lost); polls++) {
      fleet.runFor(ofSeconds(1));
    }
    assertThat(board.roster()).doesNotContain(lost);
    // The directory is behind the narrow links too, and may not have heard of the roster yet.
    if (awaitsDirectory) {
      fleet.runUntil(
          () ->
              !requireNonNull(fleet.server(A).directory().board("not-pinned"))
                  .roster()
                  .contains(lost));
      assertThat(hasStandIn ? status().absentees() : status().copying()).isNotEmpty();
    }

    fleet.restart(lost);
    for (int polls = 0; polls < 3_000 && !fleet.server(lost).isReady(); polls++) {
      fleet.runFor(ofMillis(100));
    }

    assertThat(fleet.server(lost).isReady()).isTrue();
    assertThat(wholeCopies()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aDrainedServerIsClearedOnlyAfterTheCopyWhoseServerStaysReady() {
    beginWithALongHistory();
    moveSlowly(new Command.Drain(D));

    assertThat(status().cleared()).isEmpty();
    assertThat(fleet.server(G).isReady()).isTrue();

    recover();
    fleet.runFor(AGES);
    assertThat(status().cleared()).containsExactly(D);
  }

  @Test
  void aServerWithFewerLanesIsReadyOnlyWhenTheirHistoriesAreRebuilt() {
    begin(THREE.withSmallSettings().withLanes(2));
    for (int made = 0;
        fleet.server(F).node(1).boards().get(board.group().orElseThrow()) == null;
        made++) {
      board = fleet.createBoard("quay-" + made, D, E, F);
    }
    makeHistory();
    fleet.serverIds().stream()
        .filter(server -> !List.of(D, E).contains(server))
        .forEach(server -> network.narrow(server, NARROW_BYTES_PER_SECOND));

    fleet.server(F).wipe(1);
    ask(new Command.Drain(F)); // Or its other lane would take the board.
    fleet.restart(F);
    for (int polls = 0; polls < 3_000 && !fleet.server(F).isReady(); polls++) {
      fleet.runFor(ofMillis(100));
    }

    assertThat(fleet.server(F).isReady()).isTrue();
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void aServerThatStartsWithoutItsHistoryFilesIsReadyOnlyWithItsHistory() {
    beginWithALongHistory();
    fleet.crash(F);
    deleteHistoryFiles(F);
    network.narrow(F, 5 * NARROW_BYTES_PER_SECOND);

    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(F).isReady());

    assertThat(editsOn(F)).isEqualTo(EDITS);
  }

  @Test
  void aWipedServerIsReadyOnlyOnceItsOwnDiskHasItsBoards() {
    begin(THREE);
    confirmManyVia(D, 10);
    fleet.wipe(F);
    fleet.restart(F);
    fleet.server(F).disk().slowDown(ofMillis(300).toNanos());
    fleet.runUntil(() -> fleet.server(F).isReady());

    fleet.crash(F);
    fleet.wipe(E);

    recover();
    confirmVia(F);
  }
}
