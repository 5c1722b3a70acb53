package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;

/** Tests which side goes on if a board has had more than one accepted loss. */
class RepeatedLossTest extends TwoSidesScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoardDefendsItsEditsAgainstAServerThatItOnceLost(boolean isEditedBetween) {
    SimulatedBoard north = beginWithNorthOn(6, D, E, F);
    fleet.wipe(E);
    fleet.wipe(F);
    fleet.runFor(NOTICED);
    force(D, E, F);
    fleet.restart(E, F);
    await(() -> north.on(D).replica().group().roster().size() == 3);
    if (isEditedBetween) {
      confirm("between", D);
    }
    fleet.runFor(NOTICED);
    cutOff(F);
    goOnWith(F);
    confirm("working", D);

    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatWereForcedTwiceGiveWay() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    goOnWith(G);
    confirm("working", D);

    fleet.restart(H);
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatWereEditedBetweenTheirTwoLossesGoOn() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    confirm("chosen", G);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    goOnWith(G);
    confirm("working", D);

    fleet.restart(H);
    heal();

    assertEveryServerShows("before", "chosen");
  }

  /** The ranks decide whether the later choice has the higher era, the same or a lower one. */
  @ParameterizedTest
  @CsvSource({"0,4,0", "4,0,0", "3,4,0", "0,4,5", "4,0,5", "3,4,5", "0,4,30", "4,0,30", "3,4,30"})
  void twoSurvivorsThatWereForcedApartGiveWayInTurn(int rankOfG, int rankOfH, int pauseSeconds) {
    var roster = new ArrayList<>(List.of(D, E, F));
    roster.add(Math.min(rankOfG, rankOfH), rankOfG < rankOfH ? G : H);
    roster.add(Math.max(rankOfG, rankOfH), rankOfG < rankOfH ? H : G);
    beginWithNorthOn(8, roster.toArray(ServerId[]::new));
    cutOff(G);
    cutOff(H);
    goOnWith(G);
    goOnWith(H);
    confirm("working", D);

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, G));
    fleet.runFor(Duration.ofSeconds(pauseSeconds));
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void survivorsThatHaveRestartedAndCannotReachEachOtherGiveWay() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    confirm("working", D);
    fleet.network().cut(G, H);
    fleet.restart(G, H);
    fleet.runFor(NOTICED);

    for (ServerId survivor : List.of(G, H)) {
      List.of(D, E, F).forEach(server -> fleet.network().repair(server, survivor));
    }
    fleet.runFor(AGES);
    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void aWorkingSideThatWasForcedTooGoesOn() {
    beginWithNorthOn(7, D, E, F, G);
    cutOff(F, G);
    force(D, F, G);
    goOnWith(F, G);
    confirm("working", D);

    heal();

    assertEveryServerShows("before", "working");
  }

  @Test
  void aSurvivorKeepsAnEditThatASideWhichWasForcedEarlierHasMissed() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(D, E);
    confirm("missed", F);
    fleet.runFor(NOTICED);
    goOnWith(D, E);
    confirm("working", D);
    fleet.crash(G, H);
    cutOff(F);
    goOnWith(F);

    heal();

    assertThat(stateVia(D)).contains("before", "missed");
  }

  @Test
  @ExpectedToFail(
      value = "nobody can tell that the disk is from before its side grew",
      withExceptions = AssertionError.class)
  void anOldDiskOfASoleSurvivorDoesNotConcedeForItsSide() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(H);
    cutOff(D, E, G);
    force(F, D, E, G, H);
    SimulatedDisk.Image alone = fleet.server(F).disk().image();
    fleet.restart(H);
    await(() -> north.on(F).replica().group().roster().size() == 2);
    confirm("chosen", F);
    confirm("working", D);

    fleet.crash(F, H);
    fleet.server(F).restoreDisk(alone);
    fleet.restart(F);
    heal();
    fleet.restart(H);
    fleet.runFor(AGES);

    assertThat(stateVia(D)).contains("chosen");
  }

  @Test
  @ExpectedToFail(
      value = "a forced chain records what was delivered, and not what it keeps",
      withExceptions = AssertionError.class)
  void aWorkingSideThatWasForcedAfterARestartGoesOn() {
    beginWithNorthOn(6, D, E, F);
    confirm("logged", D);
    fleet.runFor(NOTICED);
    cutOff(E);
    cutOff(F);
    fleet.restart(E);
    fleet.runFor(NOTICED);
    goOnWith(E);
    confirm("working", E);
    goOnWith(F);

    heal();

    assertEveryServerShows("before", "logged", "working");
  }

  @Test
  @ExpectedToFail(
      value = "the winner of a contest inherits the loser's time of choice",
      withExceptions = AssertionError.class)
  void anEditedSideOutlastsAContestBetweenTwoUneditedOnes() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(H);
    confirm("missed", D);
    fleet.runFor(NOTICED);
    cutOff(G);
    goOnWith(G);
    confirm("chosen", G);
    goOnWith(H);

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(AGES);
    heal();

    assertEveryServerShows("before", "missed", "chosen");
  }

  private SimulatedBoard beginWithNorthOn(int servers, ServerId... roster) {
    beginUnchecked(FleetLayout.of(servers));
    SimulatedBoard north = fleet.createBoard("north", roster);
    confirm("before", D);
    fleet.runFor(NOTICED);
    return north;
  }

  private void cutOff(ServerId... servers) {
    fleet.network().partition(List.of(servers));
    fleet.runFor(NOTICED);
  }

  private void goOnWith(ServerId... side) {
    var rest = new ArrayList<>(fleet.serverIds());
    rest.removeAll(List.of(side));
    force(side[0], rest.toArray(ServerId[]::new));
  }

  private void force(ServerId via, ServerId... lost) {
    order(new Command.AcceptLoss(List.of(lost), "north", true), via);
    fleet.runFor(NOTICED);
  }

  private void confirm(String berth, ServerId via) {
    assertThat(add(berth, via)).isInstanceOf(Answer.Confirmed.class);
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }
}
