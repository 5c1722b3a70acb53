package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_BOARD;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedFolder;

/**
 * Tests boards that have had more than one accepted loss, mostly mistaken. The era that was issued
 * last goes on, and every other confirmed edit stays readable in a kept copy.
 */
class RepeatedLossTest extends TwoSidesScenario {
  private static final GroupId NORTH = new GroupId(1);
  private static final List<ServerId> DIRECTORY = List.of(A, B, C);

  @Test
  void aSideWithoutTheDirectoryIsRefusedAndNothingChangesAfterTheHeal() {
    SimulatedBoard north = beginWithNorthOn(6, D, E, F);
    cutOff(F);
    long epoch = north.epoch();

    assertTurnedDown(
        new Command.AcceptLoss(allBut(F), "north", true), F, NOT_POSSIBLE, "of the directory");
    confirm("working", D);
    heal();

    assertNorthGoesOnWith("before", "working");
    assertThat(north.epoch()).isEqualTo(epoch);
    assertThat(status(A).keptCopies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatWasOnceLostCanBeTheSurvivorOfTheNextLoss(boolean isEditedBetween) {
    SimulatedBoard north = beginWithNorthOn(6, D, E, F);
    fleet.wipe(E);
    fleet.wipe(F);
    fleet.runFor(NOTICED);
    fleet.restart(E, F);
    force(D, E, F);
    await(() -> north.roster().size() == 3 && north.roster().containsAll(List.of(D, E, F)));
    if (isEditedBetween) {
      confirm("between", D);
    }
    fleet.runFor(NOTICED);
    cutOff(F);
    goOnWith(F);
    confirm("working", D);

    heal();

    assertNorthGoesOnWith(
        isEditedBetween ? new String[] {"before", "between"} : new String[] {"before"});
  }

  @Test
  void survivorsThatWereForcedTwiceGoOnUnedited() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    goOnWith(G);
    confirm("working", D);

    fleet.restart(H);
    heal();

    assertNorthGoesOnWith("before");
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

    assertNorthGoesOnWith("before", "chosen");
  }

  /** Neither the ranks nor the order in which the sides meet make a difference. */
  @ParameterizedTest
  @CsvSource({"0,4,0", "4,0,0", "3,4,0", "0,4,5", "4,0,5", "3,4,5", "0,4,30", "4,0,30", "3,4,30"})
  void theLaterOfTwoSurvivorsThatWereForcedApartGoesOn(int rankOfG, int rankOfH, int pauseSeconds) {
    beginWithNorthOn(8, ranked(rankOfG, rankOfH));
    cutOff(G);
    cutOff(H);
    goOnWith(G);
    goOnWith(H);
    confirm("working", D);

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, G));
    fleet.runFor(Duration.ofSeconds(pauseSeconds));
    heal();

    assertNorthGoesOnWith("before");
  }

  @Test
  void survivorsThatHaveRestartedAndCannotReachEachOtherFreezeTheOthers() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    confirm("working", D);

    restartGAndHApartAndLetThemMeetTheOthers();
    heal();

    assertNorthGoesOnWith("before");
  }

  @Test
  void aWorkingSideThatWasForcedEarlierIsSetAside() {
    beginWithNorthOn(7, D, E, F, G);
    cutOff(F, G);
    goOnWith(D, E);
    goOnWith(F, G);
    confirm("working", D);

    heal();

    assertNorthGoesOnWith("before");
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

    fleet.restart(G, H);
    heal();

    assertNorthGoesOnWith("before", "missed");
  }

  @Test
  void anOldDiskOfASoleSurvivorDoesNotSpeakForItsSide() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    fleet.wipe(H);
    cutOff(D, E, G);
    goOnWith(F);
    SimulatedFolder.Image alone = fleet.server(F).image();
    fleet.restart(H);
    DIRECTORY.forEach(server -> fleet.network().repair(server, F));
    DIRECTORY.forEach(server -> fleet.network().repair(server, H));
    await(() -> north.on(F).replica().group().roster().size() >= 2);
    confirm("chosen", F);
    confirm("working", D);

    fleet.crash(F, H);
    fleet.server(F).restoreDisk(alone);
    fleet.restart(F);
    heal();
    fleet.restart(H);
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "chosen");
  }

  @Test
  void aWorkingSideThatWasForcedAfterARestartIsSetAside() {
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

    assertNorthGoesOnWith("before", "logged");
  }

  @Test
  void anEditedSideIsKeptBesideTwoUneditedOnes() {
    beginWithNorthOn(8, D, E, F, G, H);
    forceGAndThenH();

    List.of(D, E, F).forEach(server -> fleet.network().repair(server, H));
    fleet.runFor(AGES);
    heal();

    assertNorthGoesOnWith("before");
  }

  /** E alone has logged an edit, and applies it in the place that F's last edit has. */
  @Test
  void aSurvivorKeepsAnEditInWhosePlaceAnEarlierSideHasLoggedAnother() {
    beginWithNorthOn(6, E, D, F);
    fleet.network().partition(List.of(E));
    assertThat(add("unconfirmed", E)).isInstanceOf(Answer.Unknown.class);
    confirm("missed", F);
    fleet.runFor(NOTICED);
    goOnWith(E);
    confirm("working", E);
    assertThat(stateVia(E)).contains("unconfirmed");
    cutOff(F);
    goOnWith(F);

    heal();

    assertNorthGoesOnWith("before", "missed");
  }

  @ParameterizedTest
  @CsvSource({"0,4", "4,0", "1,0", "4,3"})
  void anEditedSideIsKeptThoughItsServerIsDrainedMeanwhile(int rankOfG, int rankOfH) {
    beginWithNorthOn(8, ranked(rankOfG, rankOfH));
    forceGAndThenH();
    bringBackH();
    order(new Command.Drain(G), D);

    heal();

    assertNorthGoesOnWith("before");
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1600})
  void anEarlierEraThatReturnsDuringAViewChangeIsSetAside(int waitMillis) {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    forceGAndThenH();
    bringBackH();
    order(new Command.Drain(G), D);
    fleet.runFor(NOTICED);
    Group latest = north.on(H).replica().group();
    int era = latest.roster().era();

    ServerId sequencer = requireNonNull(latest.sequencer());
    List<ServerId> rest =
        latest.roster().servers().stream().filter(id -> !id.equals(sequencer)).toList();
    rest.forEach(from -> rest.forEach(to -> fleet.network().delay(from, to, 200 * MILLIS)));
    fleet.crash(sequencer);
    fleet.runFor(Duration.ofMillis(waitMillis));
    rest.forEach(server -> fleet.network().repair(G, server));
    fleet.runFor(NOTICED);
    fleet.restart(sequencer);
    heal();

    assertNorthGoesOnWith("before");
    assertThat(north.replicas()).allMatch(replica -> replica.group().roster().era() == era);
  }

  @Test
  void aMoveOfAnEditedSideIsKeptBesideTwoUneditedOnes() {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, F, G, H);
    forceGAndThenHAmidMoves(north, east);

    fleet.network().heal();
    fleet.runFor(NOTICED.multipliedBy(3));

    assertNorthGoesOnWith("before");
    assertThat(stateOf("east", D)).doesNotContain("missed", "chosen");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveStaysWholeIfAServerOfOneOfItsBoardsIsSilent(boolean isEastEditedSince) {
    SimulatedBoard north = beginWithNorthOn(9, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, I, G, H);
    forceGAndThenHAmidMoves(north, east);
    if (isEastEditedSince) {
      editEast();
    }
    fleet.crash(I);

    heal();

    assertNoMoveIsOnEitherBoard(isEastEditedSince);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveStaysWholeIfItsSideIsDrainedMeanwhile(boolean isEastEditedSince) {
    SimulatedBoard north = beginWithNorthOn(8, D, E, F, G, H);
    SimulatedBoard east = fleet.createBoard("east", D, E, F, G, H);
    forceGAndThenHAmidMoves(north, east);
    order(new Command.Drain(G), D);
    if (isEastEditedSince) {
      editEast();
    }

    heal();

    assertNoMoveIsOnEitherBoard(isEastEditedSince);
  }

  @Test
  void theLastEraKeepsAnEditThatItHasConfirmedSince() {
    beginWithNorthOn(8, D, E, F, G, H);
    forceGAndThenH();
    bringBackH();
    confirm("working", D);

    heal();

    assertNorthGoesOnWith("before", "working");
  }

  @Test
  void anEditedSideIsKeptThoughItsServerIsRemovedMeanwhile() {
    beginWithNorthOn(8, D, E, F, G, H);
    forceGAndThenH();
    bringBackH();
    order(new Command.Remove(G), D);

    heal();

    assertNorthGoesOnWith("before");
  }

  @Test
  void anEditedSideThatHasRestartedIsKeptAndCannotBeVouchedFor() {
    beginWithNorthOn(8, D, E, F, G, H);
    forceGAndThenH();
    bringBackH();
    fleet.restart(G);

    heal();
    assertTurnedDown(new Command.Vouch(G, "north", true), G, NOT_POSSIBLE, "has a majority");
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before");
  }

  /** The edit is rejected, since the berth exists. */
  @Test
  void survivorsThatHaveRestartedWithAnUndeliveredMessageFreezeTheOthers() {
    beginWithNorthOn(8, D, E, F, G, H);
    cutOff(G, H);
    goOnWith(G, H);
    assertThat(add("before", G)).isInstanceOf(Answer.Rejected.class);
    confirm("working", D);

    restartGAndHApartAndLetThemMeetTheOthers();
    heal();

    assertNorthGoesOnWith("before");
  }

  @Test
  void aSurvivorThatWasCutOffWhileTheBoardWasMadeIsNotChosen() {
    ObservedReplica survivor = acceptLossOnCBeforeItHasTheBoard();
    assertThat(survivor.group().roster().era()).isZero();
    assertThat(survivor.seq()).isZero();
    confirm("working", D);

    heal();

    assertNorthGoesOnWith("working");
  }

  @Test
  void aBoardThatNoSurvivorHasReceivedDoesNotRefuseForGood() {
    acceptLossOnCBeforeItHasTheBoard();
    assertTurnedDown(
        new Command.AcceptLoss(allBut(C), "north", true), C, NOT_POSSIBLE, "has no copy left");

    order(new Command.AcceptLoss(List.of(D, E, C), "north", true), C);
    List.of(D, E, F).forEach(server -> order(new Command.Remove(server), C));
    fleet.runFor(AGES);

    assertThat(add("later", C))
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.reason()).isEqualTo(NO_SUCH_BOARD));
  }

  @Test
  void aBoardThatNoSurvivorHasReceivedReturnsWithItsServers() {
    acceptLossOnCBeforeItHasTheBoard();
    order(new Command.AcceptLoss(List.of(D, E, C), "north", true), C);
    confirm("working", D);
    fleet.restart(D, E);

    heal();

    assertNorthGoesOnWith("working");
  }

  @Test
  void aSurvivorThatHasLoggedTheBoardButNotDeliveredItGoesOn() {
    beginWithNorthOnItsWayToC();
    Group group = fleet.server(C).replica(NORTH).orElseThrow().group();
    fleet.runUntil(() -> !group.hasOnlyViews());
    List.of(D, E).forEach(server -> fleet.network().cut(server, C));
    fleet.runFor(NOTICED);
    fleet.crash(D, E);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    assertThat(fleet.server(C).replica(NORTH).orElseThrow().name()).isEmpty();

    force(C, D, E);

    confirm("later", C);
  }

  /** C has the board's first view, and not its first message, so the command leaves it out. */
  private ObservedReplica acceptLossOnCBeforeItHasTheBoard() {
    beginWithNorthOnItsWayToC();
    List.of(D, E).forEach(server -> fleet.network().cut(server, C));
    fleet.runFor(NOTICED);
    cutOff(D, E, F);
    assertTurnedDown(
        new Command.AcceptLoss(List.of(D, E, F), Command.ALL_BOARDS, true),
        C,
        NOT_POSSIBLE,
        "has no copy left");
    fleet.runFor(NOTICED);
    return fleet.server(C).replica(NORTH).orElseThrow();
  }

  private void beginWithNorthOnItsWayToC() {
    beginUnchecked(FleetLayout.of(6));
    fleet.requestBoard("north", 3, List.of(D, E, C));
    fleet.runUntil(
        () ->
            fleet
                .server(C)
                .replica(NORTH)
                .filter(it -> !it.deliveredViews().isEmpty())
                .isPresent());
  }

  private static ServerId[] ranked(int rankOfG, int rankOfH) {
    var roster = new ArrayList<>(List.of(D, E, F));
    roster.add(Math.min(rankOfG, rankOfH), rankOfG < rankOfH ? G : H);
    roster.add(Math.max(rankOfG, rankOfH), rankOfG < rankOfH ? H : G);
    return roster.toArray(ServerId[]::new);
  }

  /** G has every edit of D, E and F, and one more. H, which is chosen after G, has neither. */
  private void forceGAndThenH() {
    cutOff(H);
    confirm("missed", D);
    fleet.runFor(NOTICED);
    cutOff(G);
    goOnWith(G);
    confirm("chosen", G);
    goOnWith(H);
  }

  private void forceGAndThenHAmidMoves(SimulatedBoard north, SimulatedBoard east) {
    fleet.runFor(NOTICED);
    cutOff(H);
    move("missed", D, north, east);
    cutOff(G);
    goOnWith(G);
    move("chosen", G, north, east);
    goOnWith(H);
    bringBackH();
  }

  /** Heals the network for all but G. */
  private void bringBackH() {
    fleet.network().heal();
    fleet.network().partition(List.of(G));
    fleet.runFor(AGES);
  }

  /** No server of the board reaches the directory, so only G and H can tell the others. */
  private void restartGAndHApartAndLetThemMeetTheOthers() {
    fleet.network().cut(G, H);
    fleet.restart(G, H);
    fleet.runFor(NOTICED);
    for (ServerId survivor : List.of(G, H)) {
      List.of(D, E, F).forEach(server -> fleet.network().repair(server, survivor));
    }
    fleet.runFor(AGES);
    assertThat(add("late", D)).isInstanceOf(Answer.Refused.class);
  }

  private void assertNoMoveIsOnEitherBoard(boolean isEastEditedSince) {
    assertThat(stateVia(D)).contains("before").doesNotContain("missed", "chosen");
    assertThat(stateOf("east", D)).doesNotContain("missed", "chosen");
    assertThat(stateOf("east", D).contains("working")).isEqualTo(isEastEditedSince);
    assertConfirmedEditsAreKept(D);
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

  /**
   * Lends the directory to this side alone, for one {@code accept-loss} of all its boards. The
   * directory's servers are then cut off from all others, before the boards have grown onto them.
   */
  private void goOnWith(ServerId... side) {
    fleet.network().partition(DIRECTORY);
    DIRECTORY.forEach(seed -> List.of(side).forEach(id -> fleet.network().repair(seed, id)));
    fleet.runFor(NOTICED);
    List<ServerId> lost = allBut(side).stream().filter(id -> !DIRECTORY.contains(id)).toList();
    int era = latestEraOn(fleet.serverIds());
    Submission order = beginAsking(new Command.AcceptLoss(lost, Command.ALL_BOARDS, true), A);
    fleet.runUntil(() -> order.isAnswered() || latestEraOn(DIRECTORY) > era);
    fleet.network().partition(DIRECTORY);
    fleet.runUntil(order::isAnswered);
    assertThat(order.lastAnswer()).isInstanceOf(Report.Rescue.class);
    fleet.runFor(NOTICED);
  }

  private int latestEraOn(List<ServerId> servers) {
    return servers.stream()
        .flatMap(id -> fleet.server(id).replica(NORTH).stream())
        .mapToInt(replica -> replica.group().roster().era())
        .max()
        .orElse(0);
  }

  private List<ServerId> allBut(ServerId... side) {
    return fleet.serverIds().stream().filter(id -> !List.of(side).contains(id)).toList();
  }

  private void force(ServerId via, ServerId... lost) {
    order(new Command.AcceptLoss(List.of(lost), "north", true), via);
    fleet.runFor(NOTICED);
  }

  private void confirm(String berth, ServerId via) {
    assertThat(add(berth, via)).isInstanceOf(Answer.Confirmed.class);
  }

  private void move(String berth, ServerId via, SimulatedBoard from, SimulatedBoard to) {
    String op = "{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}";
    Submission move = fleet.planner("p").via(via).submit(from.part(op), to.part(op));
    fleet.runUntil(move::isConfirmed);
    noteAddition(berth, move.lastAnswer());
    fleet.runFor(NOTICED);
  }

  private void editEast() {
    assertThat(addTo("east", "working", D)).isInstanceOf(Answer.Confirmed.class);
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }
}
