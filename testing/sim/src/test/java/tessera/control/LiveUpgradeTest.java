package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.SimulatedBuilds.NEXT;
import static tessera.sim.world.SimulatedBuilds.THIS;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Build;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** Servers change between two builds, of which the second has a later format. */
final class LiveUpgradeTest extends FleetScenario {
  private static final Command FINALIZE = new Command.FinalizeUpgrade();
  private static final Duration MOMENT = Duration.ofSeconds(1);
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(15);

  @Test
  void everyServerCanGoBackUntilTheUpgradeIsFinalized() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4).withSmallSettings().withLanes(2, 3));
    SimulatedBoard north = fleet.createBoard("north", B, C, D);
    for (Build build : List.of(NEXT, THIS, NEXT)) {
      for (ServerId server : fleet.serverIds()) {
        install(build, server);
        confirm(north, server);
      }
      assertThat(status(A).servers()).map(Report.Server::build).containsOnly(build);
    }
    assertThat(formatsOf(north)).containsOnly(THIS.format());

    keepEditing(north, A);
    finalizeVia(D);
    assertNoEditFailed();

    assertThat(status(A).format()).isEqualTo(NEXT.format());
    assertAllWrite(NEXT);
    fleet.restart(A, B, C, D);
    fleet.settle();
    assertThat(formatsOf(north)).containsOnly(NEXT.format());
  }

  @Test
  void anIdleBoardLogsNothingAndAdoptsTheFormatWithItsNextEdit() {
    begin(2, 3);
    SimulatedBoard north = fleet.createBoard("north", A, B, C);
    confirm(north, B);
    upgradeAll();
    fleet.runFor(LONG_ENOUGH);
    long position = north.replicas().get(0).position();

    finalizeVia(A);
    assertThat(north.replicas()).map(ObservedReplica::position).containsOnly(position);
    assertThat(formatsOf(north)).containsOnly(THIS.format());

    confirm(north, B);
    assertThat(formatsOf(north)).containsOnly(NEXT.format());
  }

  @Test
  void finalizingIsRefusedWhileAServerIsOldOrSilent() {
    begin(3, 4);
    install(NEXT, A, B, C);
    assertTurnedDown(FINALIZE, A, NOT_POSSIBLE, "[D], have a build without format");
    assertTurnedDown(FINALIZE, D, NOT_POSSIBLE, "[D], have a build without format");

    install(NEXT, D);
    fleet.network().partition(List.of(D));
    fleet.server(D).install(THIS);
    fleet.restart(D);
    assertTurnedDown(FINALIZE, A, NOT_POSSIBLE, "[D], do not answer");

    order(new Command.Remove(D), A);
    finalizeVia(A);
    order(new Command.Undrain(D), A);
    fleet.heal();
    assertIsStoppedAndUpgraded(D, "the cluster has finalized");
  }

  /** The directory's disks hold the command up between its survey and its commit. */
  @ParameterizedTest
  @ValueSource(strings = {"new server", "member", "member without the directory"})
  void anOldBuildThatStartsDuringTheCommandIsStopped(String kind) {
    boolean isCutOff = kind.equals("member without the directory");
    begin(4, 6, isCutOff ? 1 : FleetSettings.DEFAULT.keepers());
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    upgradeAll();
    fleet.seeds().forEach(seed -> fleet.server(seed).stallDisk(true));
    Submission finalization = fleet.order(FINALIZE, E, 1);
    fleet.runFor(Duration.ofMillis(30));

    SimulatedServer late = kind.equals("new server") ? fleet.addServer() : fleet.server(F);
    late.install(THIS);
    late.start();
    keepEditing(north, D);
    fleet.runFor(Duration.ofMillis(100));
    fleet.heal();
    if (isCutOff) {
      fleet.seeds().forEach(seed -> fleet.network().cut(F, seed));
    }
    fleet.runUntil(finalization::isAnswered);

    assertThat(finalization.lastAnswer()).isInstanceOf(Report.Accepted.class);
    fleet.runFor(LONG_ENOUGH);
    assertNoEditFailed();
    fleet.heal();
    assertIsStoppedAndUpgraded(late.id(), "the cluster has finalized");
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "old", "empty"})
  void anOldBuildCannotReturnWithAnyDisk(String disk) {
    begin(5, 4, 1);
    SimulatedBoard north = fleet.createBoard("north", B, C, D);
    SimulatedFolder.Image image = fleet.server(D).image();
    upgradeAll();
    finalizeVia(A);
    confirm(north, D);

    fleet.server(D).install(THIS);
    if (disk.equals("old")) {
      fleet.server(D).restoreDisk(image);
    } else if (disk.equals("empty")) {
      fleet.wipe(D);
    }
    fleet.restart(D);

    assertIsStoppedAndUpgraded(D, "run the newer release");
    assertThat(formatsOf(north)).hasSize(3).containsOnly(NEXT.format());
  }

  @Test
  void damageToALogDoesNotHideItsFormat() {
    begin(10, 4);
    SimulatedBoard north = fleet.createBoard("north", B, C, D);
    upgradeAll();
    finalizeVia(A);
    for (int edit = 0; edit < 30; edit++) {
      confirm(north, D);
    }
    fleet.server(D).install(THIS);
    for (int flip = 0; flip < 60; flip++) {
      fleet.server(D).disk().flipBit();
    }

    fleet.restart(D);

    assertIsStoppedAndUpgraded(D, "the log has format version");
  }

  @Test
  void aServerThatTheDirectoryCannotReachLearnsTheFormatFromAPeer() {
    begin(6, 6, 1);
    fleet.createBoard("north", D, E, F);
    SimulatedFolder.Image image = fleet.server(F).image();
    upgradeAll();
    finalizeVia(A);

    fleet.crash(A, B, C);
    fleet.server(F).restoreDisk(image);
    fleet.restart(F);
    fleet.runFor(MOMENT);

    assertThat(fleet.server(F).directory().format()).isLessThan(NEXT.format());
    assertThat(fleet.server(F).metric("format")).isEqualTo(NEXT.format());
  }

  @Test
  void aDirectoryThatHasLostTheFinalizationGetsItBack() {
    begin(7, 6);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    upgradeAll();
    SimulatedFolder.Image image = fleet.server(C).image();
    finalizeVia(A);
    confirm(north, D);

    fleet.wipe(A, B);
    fleet.server(C).restoreDisk(image);
    fleet.restart(C);
    fleet.runFor(MOMENT);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.heal();
    fleet.runFor(LONG_ENOUGH);

    assertThat(status(C).format()).isEqualTo(NEXT.format());
    assertAllWrite(NEXT);
    confirm(north, A);
  }

  @Test
  void aServerOfASideThatHasFinalizedIsFencedButNotAdoptedByOneThatHasNot() {
    fleet = SimulatedFleet.unchecked(8, FleetLayout.of(5));
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.runFor(MOMENT);
    List<ServerId> behind = List.of(C, D, E);
    var images = behind.stream().map(id -> fleet.server(id).image()).toList();
    upgradeAll();
    finalizeVia(A);
    fleet.crash(A, B, C, D, E);
    for (ServerId id : behind) {
      fleet.server(id).restoreDisk(images.get(behind.indexOf(id)));
      fleet.server(id).install(THIS);
      fleet.restart(id);
    }
    fleet.runFor(MOMENT);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.runFor(LONG_ENOUGH);

    fleet.restart(A);
    fleet.runFor(LONG_ENOUGH);

    assertThat(fleet.server(A).metric("fenced")).isOne();
    assertTurnedDown(
        new Command.AdoptServers(List.of(A), false, true),
        C,
        NOT_POSSIBLE,
        "finalize that here first");
    assertThat(behind).map(id -> fleet.server(id).build()).containsOnly(THIS);
  }

  @Test
  void aNewClusterHasTheFormatOfItsFounder() {
    fleet = SimulatedFleet.withSeed(9);
    fleet.world().builds().onNextFormatWanted();
    fleet.servers().forEach(server -> server.install(NEXT));
    fleet.heal();
    fleet.foundCluster();

    assertAllWrite(NEXT);
  }

  @Test
  void aServerThatHasNotHeardOfTheFormatDoesNotTellABackupThatThereAreNoLabels() {
    fleet = SimulatedFleet.ofFormat12(1, FleetLayout.of(4));
    fleet.createBoard("north", A, B, C);
    install(THIS, A, B, C, D);
    assertThat(ask(new BackupRequest.Trace("north"), D)).isEqualTo(Report.Provenance.UNKNOWN);
    fleet.world().builds().onNextFormatWanted();
    beginAsking(FINALIZE, A);
    fleet.runUntil(() -> fleet.server(A).directory().format() == THIS.format());
    Stream.of(A, B, C).forEach(peer -> fleet.network().hold(peer, D));
    assertThat(fleet.server(D).directory().format()).isLessThan(THIS.format());

    Submission trace = beginAsking(new BackupRequest.Trace("north"), D);
    fleet.runFor(Duration.ofMillis(20));
    fleet.heal();
    fleet.runUntil(trace::isAnswered);

    assertThat(trace.lastAnswer())
        .isInstanceOf(Report.Provenance.class)
        .isNotEqualTo(Report.Provenance.UNKNOWN);
  }

  private void upgradeAll() {
    install(NEXT, fleet.serverIds().toArray(ServerId[]::new));
  }

  private void install(Build build, ServerId... servers) {
    for (SimulatedServer server : Stream.of(servers).map(fleet::server).toList()) {
      server.install(build);
      server.start();
      fleet.runUntil(server::isReady);
      assertThat(server.build()).isEqualTo(build);
    }
  }

  private void finalizeVia(ServerId server) {
    fleet.world().builds().onNextFormatWanted();
    order(FINALIZE, server);
    fleet.runFor(MOMENT);
  }

  private List<Integer> formatsOf(SimulatedBoard board) {
    fleet.runUntil(board::isCaughtUp);
    board.deliverDeferred();
    return board.replicas().stream().map(ObservedReplica::format).toList();
  }

  private void assertAllWrite(Build build) {
    assertThat(fleet.servers()).map(it -> it.metric("format")).containsOnly((long) build.format());
  }

  private void assertIsStoppedAndUpgraded(ServerId id, String words) {
    SimulatedServer server = fleet.server(id);
    fleet.runUntil(() -> server.build().equals(NEXT) && server.isReady());
    assertThat(server.lastWords().orElseThrow()).contains(words);
    fleet.settle();
    assertAllWrite(NEXT);
  }
}
