package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;

/**
 * A and B are declared lost, but are only cut off. With three servers C goes on alone, and with
 * five its directory works.
 */
final class HealedPartitionTest extends TwoDirectoriesScenario {
  private static final Duration MEETING = Duration.ofSeconds(10);

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void neitherServesIfBothHaveConfirmedEditsUntilOneIsChosen(int servers, boolean isNewChosen) {
    part(servers);
    confirm("old side", A);
    confirm("new side", C);

    heal();

    assertNeitherServes();
    assertThat(stateAtLeast(A)).contains("old side");
    assertThat(stateAtLeast(C)).contains("new side");
    if (isNewChosen) {
      adopt(List.of(A, B), C);
    } else {
      adopt(allBut(A, B), A);
    }
    assertReunitedWith("before", isNewChosen ? "new side" : "old side");
  }

  @ParameterizedTest
  @CsvSource({"3, A B", "3, C", "3, A B C", "5, A B", "5, C D E", "5, A B C D E"})
  void restartsBeforeTheHealHideNeitherSidesEdits(int servers, String restarted) {
    part(servers);
    fleet.server(A).setClock(-Duration.ofMinutes(1).toMillis());
    fleet.server(B).setClock(-Duration.ofMinutes(1).toMillis());
    fleet.runFor(NOTICED);
    confirm("old side", A);
    confirm("new side", C);
    fleet.runFor(Duration.ofMillis(200));
    fleet.serverIds().stream().filter(id -> restarted.contains(id.name())).forEach(fleet::restart);
    fleet.runFor(NOTICED);

    heal();

    assertNeitherServes();
  }

  @Test
  void aSoleSurvivorsEditIsNotOutrankedThoughItCrashesAsItConfirmsIt() {
    part(3);
    confirm("new side", C);
    fleet.restart(C);

    heal();

    assertNeitherServes();
  }

  @Test
  void aSoleSurvivorsDeletionCountsLikeAnEdit() {
    part(3);
    assertThat(ask(new CatalogRequest.SetDeleted("north", true, false), C))
        .isNotInstanceOfAny(Answer.Refused.class, Answer.Unknown.class, Answer.Invalid.class);

    heal();

    // C may serve, if the others were fenced before it asked them. They have nothing that it lacks.
    assertThat(List.<ServerId>of(A, B)).allMatch(this::isFenced);
    if (isFenced(C)) {
      assertNeitherServes();
    } else {
      assertThat(ask(new Request.Read("north", OptionalLong.empty()), C))
          .isEqualTo(Answer.Invalid.deleted("north"));
    }
  }

  @Test
  void soDoesOneOfTheLostServers() {
    part(5);
    assertThat(ask(new CatalogRequest.SetDeleted("north", true, false), A))
        .isNotInstanceOfAny(Answer.Refused.class, Answer.Unknown.class, Answer.Invalid.class);

    heal();

    assertThat(fleet.serverIds()).allMatch(this::isFenced);
  }

  /** If A crashes at once, B has logged the change, and never learns that it was confirmed. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 3", "false, 0", "false, 3"})
  void aLostServersChangeCountsAlthoughTheOneThatAnsweredIsDown(boolean isEdit, int seconds) {
    part(5);
    if (isEdit) {
      confirm("old side", A);
    } else {
      assertThat(ask(new CatalogRequest.SetDeleted("north", true, false), A))
          .isInstanceOf(Report.Accepted.class);
    }
    fleet.runFor(Duration.ofSeconds(seconds));
    fleet.crash(A);
    fleet.restart(B);

    heal();

    assertNeitherServes();
  }

  @Test
  void norDoesAClockThatIsSetForwardDuringARestartHideIt() {
    part(5);
    confirm("old side", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    Stream.of(A, B).forEach(id -> fleet.server(id).setClock(Duration.ofHours(2).toMillis()));
    fleet.restart(A, B);

    heal();

    assertNeitherServes();
  }

  /** B applies the edit only when it wakes, which does not make that a later one. */
  @Test
  void lostServersThatWerePausedWithAnEditStopNobody() {
    cutOff(5);
    confirm("given up", A);
    Stream.of(A, B).forEach(id -> fleet.server(id).pause());
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    confirm("new side", C);

    Stream.of(A, B).forEach(id -> fleet.server(id).resume());
    heal();

    assertOnlyTheseServe(List.of(C, D, E), "new side");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "C"})
  void norDoTrulyLostOnesIfAClockHasFallenBackByYears(String wrong) {
    cutOff(5);
    fleet.crash(A, B);
    goOnWithout(List.of(A, B), C);
    confirm("new side", C);
    fleet.server(new ServerId(wrong)).setClock(-Duration.ofDays(1_000).toMillis());

    fleet.restart(A, B);
    heal();

    assertOnlyTheseServe(List.of(C, D, E), "new side");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aStraysEditsThatWereGivenUpStopNobodyButItsLaterOnesDo(boolean isAdopted, boolean goesOn) {
    beginUnchecked(FleetLayout.of(5));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(C), C);
    confirm("alone", C);
    fleet.runFor(NOTICED);
    var strayDisk = fleet.server(C).image();
    heal();
    assertNeitherServes();
    if (isAdopted) {
      adopt(List.of(C), A);
    } else {
      fleet.crash(C);
      order(new Command.Remove(C), A);
      fleet.runFor(AGES);
    }

    fleet.network().partition(List.of(C));
    fleet.server(C).restoreDisk(strayDisk);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    if (goesOn) {
      vouchFor(C);
      confirm("later", C);
    }
    heal();

    assertThat(fleet.serverIds()).allMatch(id -> isFenced(id) == (goesOn || id.equals(C)));
    assertThat(goesOn ? stateAtLeast(C) : stateVia(A)).contains(goesOn ? "later" : "before");
  }

  @Test
  @ExpectedToFail(
      value = "a board's latest era goes on, whatever the lost servers have confirmed since",
      withExceptions = AssertionError.class)
  void underOneDirectoryNoBoardServesWithoutAnEditThatLostServersHaveConfirmedSince() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(NOTICED);
    Answer later = add("old side", D);

    heal();

    Answer read = ask(new Request.Read("north", OptionalLong.empty()), F);
    if (later instanceof Answer.Confirmed && read instanceof Answer.Found) {
      assertThat(stateVia(F)).contains("old side");
    }
  }

  @Test
  @ExpectedToFail(
      value = "nothing dates a board's creation on the lost side",
      withExceptions = Violation.class)
  void aBoardThatLostServersHaveMadeCountsAsAChange() {
    part(5);
    byte[] init = Ops.INIT.getBytes(UTF_8);
    assertThat(ask(new Request.CreateBoard("made", "berth-plan", 3, "", List.of(A, B, C), init), A))
        .isEqualTo(new Answer.Created(true));

    heal();

    Answer read = ask(new Request.Read("north", OptionalLong.empty()), C);
    Violation.require(
        !(read instanceof Answer.Found), "no side serves without the other's changes", "%s", read);
  }

  @Test
  void aSoleSurvivorWithoutEditsGivesWay() {
    part(3);
    confirm("old side", A);

    heal();

    assertOnlyTheseServe(List.of(A, B), "old side");
  }

  @Test
  void lostServersWithoutEditsSinceGiveWay() {
    part(5);
    confirm("new side", C);

    heal();

    assertOnlyTheseServe(List.of(C, D, E), "new side");
  }

  /** The operator has given that edit up, and the survivor's restart does not bring it back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversThatWereTrulyLostWithAnEditStopNobody(boolean survivorsRestart) {
    cutOff(5);
    confirm("given up", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    goOnWithout(List.of(A, B), C);
    confirm("new side", C);
    fleet.runFor(AGES);
    if (survivorsRestart) {
      fleet.restart(C, D, E);
    }

    fleet.restart(A, B);
    heal();

    assertOnlyTheseServe(List.of(C, D, E), "new side");
  }

  @Test
  void serversThatMissedTheRecoveryAndWentOnWithTheirOwnBoardStopNobody() {
    beginUnchecked(FleetLayout.of(8));
    fleet.createBoard("north", F, G, H);
    fleet.createBoard("south", C, D, E);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.network().partition(List.of(F, G, H));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B, F, G, H), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);
    confirm("cut off", F);

    fleet.network().heal();

    for (int polls = 0; polls < 200; polls++) {
      fleet.runFor(Duration.ofMillis(100));
      assertThat(List.<ServerId>of(C, D, E)).noneMatch(this::isFenced);
    }
    assertThat(stateVia(C)).contains("cut off");
  }

  private void part(int servers) {
    cutOff(servers);
    goOnWithout(List.of(A, B), C);
  }

  private void cutOff(int servers) {
    beginUnchecked(FleetLayout.of(servers));
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(MEETING);
  }
}
