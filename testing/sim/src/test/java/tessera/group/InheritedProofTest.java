package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.PROOFS_INHERITED;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;
import static tessera.sim.world.SimulatedBootMark.FIRST_PLACE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** A server restarts while its group has no member to spare. */
class InheritedProofTest extends GroupScenario {
  enum Stop {
    KILL,
    TERMINATE,
    TERMINATE_AND_REBOOT
  }

  @ParameterizedTest
  @EnumSource
  void twoOfThreeGoOnHoweverOftenEachRestarts(Stop how) {
    begin(THREE);
    lose(F);

    for (ServerId server : List.of(D, E, E, D)) {
      stop(server, how);
      fleet.restart(server);
      confirmVia(server);
      assertThat(count(server, PROOFS_INHERITED)).isEqualTo(1);
      fleet.runFor(AGES);
    }

    recover();
  }

  @Test
  void aStopWaitsForItsDepositOnASlowDisk() {
    begin(THREE);
    lose(F);
    fleet.server(E).folder().disks().forEach(disk -> disk.slowDown(600_000_000));

    stop(E, Stop.TERMINATE_AND_REBOOT);
    fleet.server(E).folder().disks().forEach(disk -> disk.slowDown(0));
    fleet.restart(E);

    confirmVia(E);
    assertThat(count(E, PROOFS_INHERITED)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void soDoThreeOfFive(Stop how) {
    begin(FIVE);
    lose(G, H);

    stop(E, how);
    fleet.restart(E);

    confirmVia(E);
    recover();
  }

  @ParameterizedTest
  @EnumSource
  void aProofOutlastsAProcessThatDiesBeforeItReachesAnyone(Stop how) {
    begin(THREE);
    lose(F);
    stop(E, how);
    network.partition(List.of(E));
    fleet.restart(E);
    fleet.runFor(ofSeconds(1));

    stop(E, Stop.KILL);
    network.heal();
    fleet.restart(E);

    confirmVia(E);
  }

  @ParameterizedTest
  @EnumSource
  void withAZoneDownEveryOtherServerRestartsInTurnAndNoRosterChanges(Stop how) {
    fleet = SimulatedFleet.withSeed(7, FleetLayout.of(9).withLanes(2, 1));
    fleet.foundCluster();
    fleet.runUntil(() -> fleet.servers().stream().allMatch(SimulatedServer::isReady));
    for (int number = 0; number < 30; number++) {
      int replicas = List.of(3, 3, 3, 5, 5, 7).get(number % 6);
      fleet.runUntil(fleet.requestBoard("quay-" + number, replicas, List.of())::isCreated);
    }
    fleet.runFor(ofSeconds(2));
    fleet.crash(C, F, I);
    fleet.runFor(ofSeconds(30));

    for (ServerId server : List.of(A, B, D, E, G, H)) {
      stop(server, how);
      fleet.restart(server);
      fleet.runUntil(fleet.server(server)::isReady);
    }

    for (SimulatedBoard each : fleet.boards()) {
      fleet.runUntil(fleet.planner("ines").via(A).submit(each)::isConfirmed);
    }
    assertThat(fleet.count(ROSTERS_PROPOSED)).isZero();
  }

  @Test
  void aMemberMayDieWhileAnotherIsDown() {
    begin(THREE);
    confirmVia(D);
    stop(E, Stop.TERMINATE);
    fleet.crash(F);

    fleet.restart(E);

    confirmVia(E);
  }

  @ParameterizedTest
  @EnumSource
  void aCopyFromJustBeforeTheLastEditInheritsNothing(Stop how) {
    begin(THREE);
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    SimulatedFolder.Image before = fleet.server(E).image();
    confirmVia(D);

    stop(E, how);
    fleet.server(E).restoreDisk(before);
    fleet.restart(E);

    assertStuck(D, E);
    network.heal();
    network.partition(List.of(D));
    assertStuck(E, F);
    recover();
  }

  @ParameterizedTest
  @EnumSource
  void aDiskInheritsOnlyOnce(Stop how) {
    begin(THREE);
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    stop(E, how);
    SimulatedFolder.Image left = fleet.server(E).image();
    fleet.restart(E);
    confirmVia(D);

    fleet.server(E).restoreDisk(left);
    fleet.restart(E);

    assertStuck(D, E);
    network.heal();
    network.partition(List.of(D));
    assertStuck(E, F);
    recover();
  }

  /** The heir could come back beside the keeper, and lose what the copy has confirmed. */
  @Test
  void aCopyThatClaimsTooLateGetsNeitherTheProofNorAVouch() {
    begin(THREE);
    lose(F);
    stop(E, Stop.TERMINATE_AND_REBOOT);
    SimulatedFolder.Image left = fleet.server(E).image();
    fleet.restart(E);
    runUntilNext(E, PROOFS_INHERITED);
    stop(E, Stop.KILL);
    fleet.server(E).restoreDisk(left);
    fleet.server(E).moveTo(FIRST_PLACE + 1);
    fleet.restart(E);
    assertStuck(D, E);

    var answer = fleet.ask(new Command.Vouch(List.of(E), board.name(), true), A);

    assertThat(answer).asString().contains("former machine");
    assertStuck(D, E);
    recover();
  }

  @Test
  void aProcessThatHasHeardItsKeeperButHasYetToClaimTakesNoVouch() {
    begin(THREE);
    lose(F);
    stop(E, Stop.TERMINATE_AND_REBOOT);
    fleet.server(E).stallDisk(true);
    fleet.server(E).start();
    fleet.runFor(LAZY_MOMENT);

    var taken = new ArrayList<Boolean>();
    fleet.server(E).inNextTurn(() -> taken.add(board.on(E).replica().group().vouch()));
    fleet.runFor(MOMENT);

    assertThat(taken).containsExactly(false);
    fleet.server(E).stallDisk(false);
    confirmVia(E);
  }

  @ParameterizedTest
  @EnumSource
  void aProofIsInheritedInTheFormatOfTheReleaseToo(Stop how) {
    beginOnRelease(THREE);
    lose(F);

    for (var build : List.of(fleet.world().builds().newer(), fleet.world().builds().older())) {
      stop(E, how);
      fleet.server(E).install(build);
      fleet.restart(E);
      confirmVia(E);
      fleet.runFor(AGES);
    }
  }

  @Test
  void aDepositedProofIsNotInheritedThroughTheMarkAsWell() {
    begin(THREE);
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    stop(E, Stop.TERMINATE);

    network.heal();
    network.partition(List.of(D));
    fleet.restart(E);

    assertStuck(E, F);
    recover();
  }

  /** The keeper would return the proof to an old copy, and the two would lose the later edits. */
  @Test
  void aVouchHasNoEffectWhileTheKeeperOfTheProofIsOutOfReach() {
    begin(THREE);
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    stop(E, Stop.TERMINATE_AND_REBOOT);
    network.heal();
    network.partition(List.of(D));
    fleet.restart(E);
    assertStuck(E, F);

    fleet.ask(new Command.Vouch(List.of(E), board.name(), true), A);

    assertStuck(E, F);
    recover();
  }

  /** The original would inherit beside the member that is cut off, and lose the later edits. */
  @Test
  void aVouchHasNoEffectOnACopyInAnotherPlace() {
    SimulatedFolder.Image original = startCopyElsewhereWhileAMemberIsCutOff();

    var answer = fleet.ask(new Command.Vouch(List.of(E), board.name(), true), A);

    assertThat(answer).asString().contains("former machine");
    assertStuck(E, F);
    fleet.crash(E, F);
    fleet.server(E).restoreDisk(original);
    fleet.server(E).moveTo(FIRST_PLACE);
    network.heal();
    fleet.restart(E);
    confirmVia(E);
    recover();
  }

  @Test
  void aCopyInAnotherPlaceGoesOnAfterAnAcceptedLoss() {
    startCopyElsewhereWhileAMemberIsCutOff();
    fleet.crash(D);

    fleet.ask(new Command.AcceptLoss(List.of(D), board.name(), true), A);

    confirmVia(E);
  }

  @Test
  void aCopyThatHasTakenPartInItsNewPlaceCanBeVouchedFor() {
    startCopyElsewhereWhileAMemberIsCutOff();
    recover();
    lose(D);
    fleet.server(E).stayBooted(false);
    fleet.restart(E);
    assertStuck(E, F);

    fleet.ask(new Command.Vouch(List.of(E), board.name(), true), A);

    confirmVia(E);
  }

  private SimulatedFolder.Image startCopyElsewhereWhileAMemberIsCutOff() {
    begin(THREE);
    confirmVia(D);
    network.partition(List.of(D));
    stop(E, Stop.KILL);
    SimulatedFolder.Image original = fleet.server(E).image();
    fleet.server(E).moveTo(FIRST_PLACE + 1);
    fleet.restart(E);
    assertStuck(E, F);
    return original;
  }

  @Test
  void aVouchReplacesAProofThatItsKeeperHasLost() {
    begin(THREE);
    lose(F);
    stop(E, Stop.TERMINATE_AND_REBOOT);
    fleet.restart(D, E);
    assertStuck(D, E);

    fleet.ask(new Command.Vouch(List.of(), board.name(), true), A);

    confirmVia(E);
    recover();
  }

  @Test
  void damageThatLooksLikeATornWriteCostsTheProof() {
    begin(THREE);
    lose(F);
    confirmVia(D);
    stop(E, Stop.KILL);

    assertThat(fleet.server(E).disk().flipBitInLastWrite()).isTrue();
    fleet.restart(E);

    assertStuck(D, E);
    recover();
  }

  @Test
  void aProofThatComesJustAfterTheReportDoesNotHoldUpTheViewChange() {
    begin(THREE);
    confirmVia(D);
    fleet.restart(E);
    runUntilNext(D, VIEWS_PROPOSED);
    fleet.pause(F);
    fleet.runFor(MOMENT);

    fleet.server(E).inNextTurn(() -> board.on(E).replica().group().vouch());

    assertThat(timeOf(() -> confirmVia(D))).isLessThan(ofSeconds(2));
  }

  /** They may have been declared lost meanwhile, which only the directory could deny. */
  @Test
  void serversThatWereAllDownDoNotGoOnAmongThemselves() {
    begin(THREE);
    lose(F);
    stop(D, Stop.KILL);
    stop(E, Stop.KILL);

    network.partition(List.of(D, E));
    fleet.restart(D, E);

    fleet.runFor(AGES.multipliedBy(3));
    assertStuck(D, E);
    recover();
  }

  @Test
  void afterALossOfPowerOneCommandVouchesForAllThatRun() {
    begin(THREE);
    lose(C, F);
    fleet.restart(A, B, D, E);
    assertStuck(D, E);

    var report =
        (Report.Rescue) fleet.ask(new Command.Vouch(List.of(), Command.ALL_BOARDS, true), A);

    assertThat(report.boards()).containsExactlyInAnyOrder(DirectoryApp.NAME, board.name());
    confirmVia(E);
    fleet.runUntil(() -> fleet.directory().hasView(A, B));
    recover();
  }

  private void lose(ServerId... servers) {
    fleet.crash(servers);
    fleet.runFor(ofSeconds(2));
    confirmVia(D);
  }

  private void stop(ServerId id, Stop how) {
    SimulatedServer server = fleet.server(id);
    server.stayBooted(how != Stop.TERMINATE_AND_REBOOT);
    if (how == Stop.KILL) {
      server.crash();
    } else {
      server.terminate(0, () -> {});
      fleet.runUntil(() -> !server.isUp());
    }
  }
}
