package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedBoard;

/** One member of three is down, so the board needs both others, and one of those is often late. */
final class LimpingMemberTest extends GroupScenario {
  @Test
  void itProposesNoViewOnHearingThatItWasMissed() {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(2));

    network.delay(E, D, ofMillis(200).toNanos());
    fleet.pause(E);
    var edit = submitVia(D);
    fleet.runFor(ofSeconds(1));
    fleet.resume(E);
    fleet.runUntil(edit::isFinal);
    fleet.runFor(ofSeconds(2));

    assertThat(count(D, VIEWS_PROPOSED) + count(E, VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void itsBoardRefusesNothingWhileItStandsStillForASecond() {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(4));

    fleet.pause(E);
    fleet.runFor(ofMillis(600));
    var edit = attemptVia(D);
    fleet.runFor(ofMillis(600));
    assertThat(fleet.server(D).metric("suspicions_total")).as("of F and of E").isEqualTo(2);
    fleet.resume(E);
    fleet.runFor(ofMillis(100));

    assertThat(edit.isConfirmed()).isTrue();
    assertThat(count(D, VIEWS_PROPOSED) + count(E, VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void itsBoardStillRefusesWithinTwoSecondsOfLosingIt() {
    assertStallsAfter(() -> network.cut(D, E));
  }

  @Test
  void alsoIfItOnlyStopsHearing() {
    assertStallsAfter(() -> network.cutOneWay(D, E));
  }

  private void assertStallsAfter(Runnable cut) {
    begin(THREE);
    fleet.crash(F);
    fleet.runFor(ofSeconds(4));

    cut.run();
    fleet.runFor(ofMillis(1_800));

    assertThat(board.on(D).status()).isEqualTo(Group.Status.STALLED);
    assertThat(board.on(E).status()).isEqualTo(Group.Status.STALLED);
    recover();
  }

  @Test
  void aViewChangeOutlastsItsPause() {
    assertOneProposalAlthoughPaused(E);
  }

  @Test
  void soDoesOneThatItCoordinates() {
    assertOneProposalAlthoughPaused(D);
  }

  @Test
  void itsBoardsTakeTheirStandInsInTurn() {
    begin(THREE.with(FleetSettings.DEFAULT));
    List<SimulatedBoard> all =
        IntStream.range(0, 200).mapToObj(i -> fleet.requestBoard("b" + i, 3, List.of())).toList();
    fleet.runUntil(() -> all.stream().allMatch(SimulatedBoard::isCreated));
    fleet.runFor(ofSeconds(30));
    var exposed = all.stream().filter(it -> it.roster().containsAll(List.of(E, F))).toList();
    assertThat(exposed).hasSizeGreaterThan(20);
    fleet.crash(F);
    for (int pause = 0; pause < 3; pause++) {
      fleet.runFor(ofSeconds(2));
      pauseForASecond(E);
    }
    fleet.runFor(ofSeconds(2));

    var adding = new IntSummaryStatistics();
    fleet.runUntil(
        () -> {
          adding.accept((int) exposed.stream().filter(LimpingMemberTest::isWedgedBesideF).count());
          return exposed.stream().noneMatch(it -> it.roster().contains(F));
        });

    assertThat(adding.getMax()).as("one for each sequencer").isBetween(1, 5);
  }

  private static boolean isWedgedBesideF(SimulatedBoard board) {
    return board.on(E).status() == Group.Status.CHANGING_VIEW
        && board.roster().size() == 3
        && board.roster().contains(F);
  }

  private void assertOneProposalAlthoughPaused(ServerId late) {
    begin(THREE);
    fleet.crash(F);
    runUntilNext(D, VIEWS_PROPOSED);
    fleet.runUntil(() -> board.on(E).status() == Group.Status.CHANGING_VIEW);

    pauseForASecond(late);
    fleet.runUntil(() -> board.hasView(D, E));

    assertThat(count(D, VIEWS_PROPOSED) + count(E, VIEWS_PROPOSED)).isOne();
    recover();
  }

  private void pauseForASecond(ServerId server) {
    fleet.pause(server);
    fleet.runFor(ofSeconds(1));
    fleet.resume(server);
  }
}
