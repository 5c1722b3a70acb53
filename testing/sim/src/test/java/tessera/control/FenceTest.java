package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NOT_POSSIBLE;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.DirectoryApp;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;

/** Tests which side serves when two directories meet, and how long the other stays fenced. */
class FenceTest extends TwoDirectoriesScenario {
  @Test
  void oneStrayServerWithoutEditsCostsAWorkingFleetNoEditAndBothSidesReportIt() {
    uneditedStrayC(5);

    fleet.network().heal();
    for (int edit = 0; edit < 100; edit++) {
      confirm("meanwhile " + edit, allBut(C).get(edit % 4));
      fleet.runFor(Duration.ofMillis(100));
    }

    assertOnlyTheseServe(allBut(C), "working");
    assertThat(status(D).fenced()).isEmpty();
    assertThat(status(D).unadopted())
        .containsExactly(new Report.Foreigner(C, "10.0.0.3:7400", "descendant", true, false));
    assertThat(status(C).fenced()).containsExactly(C);
    assertThat(status(C).unadopted())
        .allMatch(it -> it.fences() && !it.fenced() && it.relation().equals("ancestor"))
        .extracting(Report.Foreigner::name)
        .isEqualTo(allBut(C));
  }

  /** The lost servers hold the fewest replicas, and no neighbour has reported them down yet. */
  @Test
  void aRecoveredDirectoryGrowsAtOnceSoThatItsFormerMajorityDoesNotOutrankIt() {
    beginUnchecked(FleetLayout.of(5));
    fleet.createBoard("north", A, B, C);
    fleet.createBoard("south", C, D, E);
    fleet.createBoard("east", C, D, E);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    confirm("recovered", C);
    assertThat(status(C).directory()).containsExactlyInAnyOrder(C, D, E);

    fleet.network().heal();
    fleet.runFor(NOTICED.multipliedBy(2));

    assertThat(fleet.serverIds()).filteredOn(this::isFenced).containsExactly(A, B);
    assertThat(stateVia(D)).contains("recovered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFencedServerShowsWhatItHasAndChangesNoBoard(boolean hasEdit) {
    uneditedStrayC(4);
    if (hasEdit) {
      confirm("alone", C);
    }
    heal();

    assertThat(stateAtLeast(C)).contains(hasEdit ? "alone" : "before").doesNotContain("working");
    assertThat(ask(new Command.ListBoards(), C)).asString().contains("north");
    for (Request request :
        List.of(
            new Request.ReadCut(List.of("north")),
            new Request.CreateBoard("south", "berth-plan", 3, "", List.of(), new byte[] {'{', '}'}),
            new BackupRequest.ListBoards(""),
            new Command.Resize("north", 5),
            new Command.Delete("north"))) {
      assertThat(ask(request, C)).asString().contains("Refused", "C is fenced", "server adopt");
    }
    // While both sides are fenced, either may need that command before it can adopt the other.
    String why = hasEdit ? "lacks a majority" : "is fenced";
    assertTurnedDown(
        new Command.AcceptLoss(allBut(C), Command.ALL_BOARDS, true), C, NOT_POSSIBLE, why);
  }

  /** They cannot form a view without C, and a replica applies its last edits only in a view. */
  @Test
  void fencedServersThatHaveRestartedShowTheirLogsAsKeptCopies() {
    strayC(3);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.network().heal();

    fleet.restart(A, B);
    fleet.runFor(AGES);

    assertNeitherServes();
    assertThat(keptStatesOf("north", A)).hasSize(2).allMatch(state -> state.contains("working"));
  }

  @Test
  void aWatchIsStalledForAsLongAsItsServerIsFenced() {
    strayC(4);
    var events = new ArrayList<Event>();
    watchOnC(new ArrayList<>(), events);

    heal();
    var replies = new ArrayList<Reply>();
    watchOnC(replies, new ArrayList<>());

    assertThat(events).last().asString().contains("Stalled", "is fenced");
    assertThat(replies).singleElement().asString().contains("Refused", "is fenced");
    adopt(allBut(C), C);
    assertThat(events)
        .filteredOn(it -> it instanceof Event.Stalled || it instanceof Event.Live)
        .last()
        .isInstanceOf(Event.Live.class);
  }

  /** In some of these fleets the members ask for the replica before C has its new mirror. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8})
  void anAdoptedServerGetsBackABoardThatOnlyItsOwnSideHadDeleted(int servers) {
    strayC(servers);
    order(new Command.Delete("north"), C);
    fleet.runFor(NOTICED);
    assertThat(fleet.server(C).directory().wasDeleted("north")).isTrue();
    fleet.network().heal();
    fleet.runFor(NOTICED);

    adopt(List.of(C), A);

    assertThat(fleet.server(C).isReady()).isTrue();
    fleet.crash(A);
    fleet.runFor(NOTICED);
    assertThat(stateVia(C)).contains("working");
  }

  @Test
  void aWatchOfAnEraThatIsSetAsideEndsWithoutGoingBack() {
    strayC(4);
    var events = new ArrayList<Event>();
    watchOnC(new ArrayList<>(), events);
    heal();

    adopt(List.of(C), A);
    confirm("reunited", C);
    fleet.runFor(AGES);

    assertThat(events).last().isEqualTo(new Event.Ended("north", true));
    assertThat(events).filteredOn(Event.Snapshot.class::isInstance).hasSize(1);
    assertThat(events).noneMatch(Event.Edit.class::isInstance);
  }

  /** The first has the fence in its directory's header, and the second only on its own disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherARestartNorTheOtherSidesSilenceLiftsTheFence(boolean isDirectoryStalled) {
    strayC(4);
    if (isDirectoryStalled) {
      fleet.restart(C);
    }
    heal();

    fleet.network().partition(List.of(C));
    fleet.restart(C);

    assertThat(isFenced(C)).isTrue();
    fleet.runFor(AGES);
    vouchFor(C);
    fleet.runFor(AGES);
    assertFenced(List.of(C));
  }

  @Test
  void theReturnOfAnotherMemberDoesNotMakeAFencedSideServe() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.pause(A, B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    fleet.resume(A);
    fleet.runFor(AGES);
    assertFenced(List.of(A));
    confirm("after the fence", C);

    fleet.resume(B);

    for (int polls = 0; polls < 300; polls++) {
      fleet.runFor(Duration.ofMillis(100));
      assertThat(fleet.serverIds()).filteredOn(this::isFenced).contains(A).doesNotContain(C);
    }
    assertOnlyTheseServe(List.of(C), "after the fence");
    adopt(List.of(A, B), C);
    assertReunitedWith("before", "after the fence");
  }

  @Test
  void anOutageOfTheServingDirectoryHandsNothingToTheStray() {
    uneditedStrayC(6);
    heal();
    List<ServerId> members = status(A).directory();

    members.forEach(fleet::pause);
    fleet.runFor(AGES);

    assertThat(fleet.serverIds()).filteredOn(this::isFenced).containsExactly(C);
  }

  @Test
  void aFencedStrayThatGainsASecondMemberTakesNoClientFromTheFleet() {
    uneditedStrayC(5);
    heal();

    adopt(List.of(E), C);

    assertThat(status(C).directory()).containsExactlyInAnyOrder(C, E);
    assertOnlyTheseServe(List.of(A, B, D), "working");
  }

  @Test
  void aServerThatIsCutOffFromItsDirectoryAsItMeetsAStrayFencesNobodyElse() {
    uneditedStrayC(6);
    ServerId outsider =
        allBut(C).stream()
            .filter(id -> !status(A).directory().contains(id))
            .findAny()
            .orElseThrow();
    fleet.network().partition(List.of(outsider));
    fleet.network().repair(C, outsider);
    fleet.runFor(AGES);
    assertThat(isFenced(outsider)).isTrue();

    fleet.network().heal();
    fleet.network().partition(List.of(C));
    for (int polls = 0; polls < 200; polls++) {
      fleet.runFor(Duration.ofMillis(50));
      assertThat(allBut(C, outsider)).noneMatch(this::isFenced);
    }

    assertThat(stateVia(outsider)).contains("working");
  }

  /** Only F hears from the other side, and some of the others have excerpts. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void theFenceReachesServersThatNeverMeetTheOtherSide(boolean hasDirectory, boolean hasGoneOn) {
    beginUnchecked(FleetLayout.of(8).with(FleetSettings.DEFAULT.withKeepers(4)));
    fleet.createBoard("north", D, E, F, G, H);
    confirm("before", F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C, D));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C, D), C);
    fleet.runFor(AGES);
    assertThat(status(C).directory()).hasSize(2);
    if (hasGoneOn) {
      confirm("old side", G);
    }
    if (!hasDirectory) {
      fleet.crash(A, B);
      fleet.runFor(NOTICED);
    }
    assertThat(List.of(E, F, G, H)).anyMatch(id -> !fleet.server(id).directory().isWhole());

    fleet.network().repair(C, F);
    fleet.runFor(AGES);

    assertFenced(List.of(E, F, G, H));
    assertThat(List.of(C, D)).allMatch(id -> isFenced(id) == hasGoneOn);
  }

  @Test
  void twoWorkingRivalsAreBothFencedUntilOneHasAdoptedAllOfTheOther() {
    twoWorkingRivals();

    adopt(List.of(D), A);
    assertThat(fleet.serverIds()).allMatch(this::isFenced);
    adopt(List.of(C), A);

    assertReunitedWith("before", "west");
  }

  @Test
  void aRemovalLiftsTheFenceOfAServerThatIsOffAndItsReturnMakesNoSecondSideServe() {
    twoWorkingRivals();
    assertTurnedDown(new Command.Remove(C), A, NOT_POSSIBLE, "adopt it, or stop it");
    fleet.crash(C, D);
    fleet.runFor(AGES);
    assertFenced(List.of(A, B));

    order(new Command.Remove(C), A);
    assertFenced(List.of(A, B));
    ask(new Command.Remove(D), A);
    fleet.runFor(NOTICED);

    assertOnlyTheseServe(List.of(A, B), "west");
    fleet.restart(C, D);
    fleet.runFor(AGES);
    assertOnlyTheseServe(List.of(A, B), "west");
  }

  /** E has met the other side while it could not reach its directory, and has told nobody. */
  @Test
  void aServerThatWasDownWithAFenceDoesNotBringItBackAfterItWasLifted() {
    twoWorkingRivalsApart();
    fleet.addServer();
    fleet.network().partition(List.of(C, D));
    await(fleet.server(E).service()::isReady);
    fleet.network().partition(List.of(E));
    fleet.network().repair(C, E);
    await(() -> isFenced(E));
    fleet.crash(E);
    heal();
    fleet.crash(C, D);
    List.of(C, D).forEach(rival -> ask(new Command.Remove(rival), A));

    fleet.restart(E);
    fleet.runFor(AGES);

    assertOnlyTheseServe(List.of(A, B, E), "west");
  }

  /** Most of its seeds are the fenced ones. */
  @Test
  void anEmptyServerFollowsTheSeedThatServes() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    fleet.restart(A, B);
    fleet.runFor(AGES);
    assertOnlyTheseServe(List.of(C), "before");

    fleet.addServer();
    fleet.runFor(AGES);

    assertOnlyTheseServe(List.of(C, D), "before");
  }

  @Test
  void aServerThatWakesBesideAFencedOneShowsNothingStale() {
    fenceAWhileBSleeps();

    fleet.resume(B);

    for (int polls = 0; polls < 300; polls++) {
      Answer read = ask(new Request.Read("north", OptionalLong.empty()), B);
      Violation.require(!(read instanceof Answer.Found), "at most one side serves", "%s", read);
      fleet.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  void aServerThatWakesBesideAFencedOneConfirmsNothing() {
    fenceAWhileBSleeps();

    fleet.resume(B);

    for (int polls = 0; polls < 30; polls++) {
      assertThat(add("stale " + polls, B)).isNotInstanceOf(Answer.Confirmed.class);
    }
  }

  @Test
  void aStrayAndOneMemberDoNotFenceAWorkingFleet() {
    fenceCByAStray();

    fleet.network().heal();
    fleet.runFor(AGES);

    assertOnlyTheseServe(allBut(E), "before");
  }

  @Test
  @ExpectedToFail(
      value = "a restarted member cannot date its fence",
      withExceptions = Violation.class)
  void aStrayAndOneMemberThatRestartsDoNotFenceAWorkingFleet() {
    fenceCByAStray();
    fleet.restart(C);
    fleet.runFor(NOTICED);

    heal();

    Violation.require(!isFenced(A), "one stray stops no working fleet", "%s is fenced", A);
  }

  @Test
  void oneCommandRecoversADirectoryThatHasAdoptedItsDescendant() {
    strayC(3);
    heal();
    adopt(List.of(C), A);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);

    confirm("again", C);
    assertThat(stateVia(C)).contains("working");
  }

  @Test
  void aMajorityThatWakesAfterAMemberWasFencedDoesNotTakeOver() {
    beginUnchecked(FleetLayout.of(5).withSeeds(5));
    fleet.createBoard("north", C, D, E);
    fleet.runFor(AGES);
    fleet.pause(A, B, C, D);
    fleet.runFor(NOTICED);
    goOnWithout(allBut(E), E);
    fleet.resume(A);
    fleet.runFor(AGES);
    confirm("after the fence", E);

    List.of(B, C, D).forEach(fleet::resume);
    fleet.runFor(AGES);

    assertOnlyTheseServe(List.of(E), "after the fence");
  }

  private void fenceAWhileBSleeps() {
    beginUnchecked(FleetLayout.of(3));
    fleet.createBoard("north", A, B, C);
    fleet.runFor(NOTICED);
    fleet.pause(A, B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    fleet.resume(A);
    fleet.runFor(AGES);
    confirm("after the fence", C);
  }

  private void watchOnC(List<Reply> replies, List<Event> events) {
    fleet
        .server(C)
        .inNextTurn(
            () ->
                fleet
                    .server(C)
                    .service()
                    .watch("north", OptionalLong.empty(), false, replies::add, events::add));
    fleet.runFor(NOTICED);
  }

  /** Returns with C still cut off, and both sides edited. */
  private void fenceCByAStray() {
    beginUnchecked(FleetLayout.of(5));
    fleet.createBoard("north", A, B, D);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(C);
    fleet.network().partition(List.of(C, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(allBut(E), DirectoryApp.NAME, true), E);
    fleet.restart(C);
    fleet.runFor(AGES);
  }

  private void strayC(int servers) {
    uneditedStrayC(servers);
    confirm("alone", C);
  }

  private void uneditedStrayC(int servers) {
    beginUnchecked(FleetLayout.of(servers));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C), C);
    confirm("working", A);
  }

  private void twoWorkingRivals() {
    twoWorkingRivalsApart();
    heal();
    assertFenced(fleet.serverIds());
  }

  /** A and B are one side, and C and D the other. */
  private void twoWorkingRivalsApart() {
    beginUnchecked(FleetLayout.of(4));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C, D));
    fleet.crash(B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    goOnWithout(List.of(B, C, D), A);
    fleet.wipe(B);
    fleet.restart(B);
    fleet.runFor(AGES);
    confirm("west", A);
    confirm("east", C);
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(10));
  }
}
