package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.sim.check.Violation;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** A vouch is about one disk at one moment. */
class VouchTest extends GroupScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsAdmittedAfterTheVouchBeatsIt(boolean hasRestarted) {
    begin(THREE);
    confirmVia(D);
    network.partition(List.of(F));
    if (hasRestarted) {
      fleet.restart(F);
    }
    fleet.runFor(ofSeconds(2));
    vouchOn(fleet.server(F));

    SimulatedServer first = replaceFByACopy();
    wakeBesideE(first);

    assertThatOnlyTheCopysSideWorks(first);
  }

  @Test
  void aVouchDoesNotBringBackAProcessThatWasReplacedWhileItRan() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer first = replaceFByACopy();
    wakeBesideE(first);
    fleet.runFor(AGES);

    vouchOn(first);

    assertThatOnlyTheCopysSideWorks(first);
  }

  @Test
  void aVouchExcusesAnEarlierProcessThatDiedWhileItWasAdmitted() {
    begin(THREE);
    confirmVia(D);
    fleet.restart(F);
    runUntilNext(D, VIEWS_PROPOSED);
    fleet.crash(E, F);
    fleet.restart(F);
    assertStuck(D, F);

    fleet.ask(new Command.Vouch(List.of(F), board.name(), true), A);

    confirmVia(F);
    recover();
  }

  @Test
  void itDoesSoEvenIfOnlyThatProcessHeardTheProposal() {
    begin(THREE);
    confirmVia(D);
    fleet.restart(F);
    runUntilNext(D, VIEWS_PROPOSED);
    network.cut(D, E);
    fleet.runFor(MOMENT);
    fleet.crash(D, E, F);
    fleet.restart(E, F);
    assertStuck(E, F);
    var vouch = new Command.Vouch(List.of(E, F), board.name(), true);

    fleet.ask(vouch, A);
    fleet.runFor(AGES);
    Answer first = answerTo(attemptVia(F));
    fleet.ask(vouch, A);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(F))).isInstanceOf(Answer.Confirmed.class);
    Violation.require(first instanceof Answer.Confirmed, "one vouch is enough", "%s", first);
  }

  @Test
  void itDoesSoEvenIfItsPeersAreChangingViews() {
    restartFDuringAStalledViewChange();

    var order = new Command.Rescue.Order(board.group().orElseThrow().number(), board.epoch());
    SimulatedServer server = fleet.server(F);
    server.inNextTurn(() -> server.node(0).obey(new Command.Rescue(List.of(order)), unused -> {}));
    fleet.runFor(MOMENT);

    requireThatNoSecondVouchIsNeeded();
  }

  @Test
  @ExpectedToFail(
      value = "a vouch takes no number from a peer that is changing views",
      withExceptions = Violation.class)
  void soDoesOneThatIsNotRepeated() {
    restartFDuringAStalledViewChange();

    vouchOn(fleet.server(F));

    requireThatNoSecondVouchIsNeeded();
  }

  private void restartFDuringAStalledViewChange() {
    begin(THREE);
    confirmVia(D);
    fleet.restart(F);
    runUntilNext(D, VIEWS_PROPOSED);
    fleet.server(D).stallDisk(true);
    fleet.runFor(MOMENT);
    fleet.restart(F);
    fleet.runFor(MOMENT);
  }

  private void requireThatNoSecondVouchIsNeeded() {
    fleet.crash(E);
    fleet.server(D).stallDisk(false);

    fleet.runFor(AGES);
    Answer first = answerTo(attemptVia(F));
    fleet.ask(new Command.Vouch(List.of(F), board.name(), true), A);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(F))).isInstanceOf(Answer.Confirmed.class);
    Violation.require(first instanceof Answer.Confirmed, "one vouch is enough", "%s", first);
  }

  @Test
  void aDiskThatItsMachineKnewToBeOldTakesNoVouchEvenAfterAReboot() {
    begin(THREE);
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    SimulatedServer server = fleet.server(E);
    SimulatedFolder.Image before = server.image();
    confirmVia(D);
    server.stayBooted(true);
    fleet.crash(D, E);
    server.restoreDisk(before);
    network.heal();
    fleet.restart(E);
    fleet.runFor(ofSeconds(2));
    server.stayBooted(false);
    fleet.restart(E);
    assertStuck(E, F);

    Answer answer = fleet.ask(new Command.Vouch(List.of(E), board.name(), true), A);

    assertThat(answer).asString().contains("is an old copy");
    assertStuck(E, F);
    recover();
  }

  private void vouchOn(SimulatedServer machine) {
    var replica = machine.replica(board.group().orElseThrow()).orElseThrow();
    machine.inNextTurn(() -> assertThat(replica.group().vouch()).isTrue());
    fleet.runFor(MOMENT);
  }

  /** Returns the frozen machine. E restarts afterwards, so that its links forget that machine. */
  private SimulatedServer replaceFByACopy() {
    SimulatedServer first = fleet.server(F).replace(true);
    first.ignoreNotices();
    first.pause();
    network.heal();
    network.confine(first, List.of());
    for (var server : List.of(F, E)) {
      fleet.restart(server);
      fleet.runUntil(fleet.server(server)::isReady);
      confirmVia(server);
      fleet.runFor(ofSeconds(2));
    }
    return first;
  }

  private void wakeBesideE(SimulatedServer first) {
    network.partition(List.of(E));
    network.confine(first, List.of(E));
    first.resume();
  }

  private void assertThatOnlyTheCopysSideWorks(SimulatedServer first) {
    confirmVia(D);
    fleet.runFor(AGES);
    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Refused.class);
    first.crash();
    recover();
  }
}
