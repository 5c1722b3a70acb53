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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;

/** D and E confirm edits after their loss was accepted, and nobody edits the survivor F. */
final class RedoneEditsTest extends TwoDirectoriesScenario {
  private int sent;

  /** After a restart, the survivor is unsure of its last edit, and renews that one's version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChainOfConditionalEditsIsRedoneInItsOrder(boolean hasRestarted) {
    begin();
    long version = seqOf(edit(Ops.book("ship", "B1", 0, 1), "north"));
    if (hasRestarted) {
      fleet.runFor(NOTICED);
      fleet.network().partition(List.of(D, E));
      fleet.restart(F);
    }
    giveUpMajority();
    for (int start = 1; start <= 600; start++) {
      version =
          seqOf(edit(Ops.ifVersion(version, Ops.move("ship", "B1", start, start + 1)), "north"));
    }

    heal();

    assertThat(stateVia(A)).contains("\"start\":600");
    assertThat(historyOf("north")).map(Event.Edit::n).hasSize(601).isSorted();
  }

  @Test
  void aResendIsConfirmedAndNotAppliedAgain() {
    begin();
    long version = seqOf(edit(Ops.book("ship", "B1", 0, 1), "north"));
    giveUpMajority();
    version = seqOf(edit(Ops.ifVersion(version, Ops.move("ship", "B2", 0, 1)), "north"));
    Request.Edit cancel = edit(Ops.ifVersion(version, Ops.cancel("ship")), "north");
    Request.Edit move = edit(Ops.addBerth("both"), "east", "north");
    List.of(cancel, move).forEach(this::seqOf);
    heal();

    List<Long> seqs = List.of(seqOf(cancel), seqOf(move));

    assertThat(historyOf("north")).map(Event.Edit::seq).hasSize(4).containsSequence(seqs);
  }

  @Test
  void movesBetweenUneditedBoardsAreRedoneWhole() {
    begin();
    giveUpMajority();
    long version = seqOf(edit(Ops.book("ship", "B1", 0, 1), "east", "north"));
    for (int start = 1; start <= 10; start++) {
      String op = Ops.ifVersion(version, Ops.move("ship", "B1", start, start + 1));
      version = seqOf(edit(op, "east", "north"));
    }
    confirm("last", D);

    heal();

    assertThat(stateOf("east", A)).contains("\"start\":10");
    assertThat(stateVia(A)).contains("\"start\":10", "last");
    assertThat(((Report.Board) ask(new Command.Describe("north"), A)).halfMoves()).isEmpty();
  }

  @Test
  void aMoveIsNotRedoneIfItsOtherBoardWasEdited() {
    begin();
    giveUpMajority();
    confirm("first", D);
    seqOf(edit(Ops.addBerth("both"), "east", "north"));
    confirm("last", D);
    addTo("east", "chosen", A);

    heal();

    assertNorthGoesOnWith("first");
    assertThat(stateVia(A) + stateOf("east", A)).doesNotContain("both");
  }

  /** The whole network fails while the voter holds its part. */
  @ParameterizedTest
  @ValueSource(ints = {5, 400})
  void aMoveIsRedoneThoughAnAttemptIsAborted(int outageSeconds) {
    beginUnchecked(FleetLayout.of(6).withOrdinaryLog());
    fleet.createBoard("east", C, D, E);
    fleet.createBoard("north", D, E, F);
    giveUpMajority();
    moveShipOnBothBoards(20);

    fleet.network().heal();
    for (int round = 0; round < 5; round++) {
      // No hold comes once the last move is redone.
      long endNanos = fleet.world().nanos() + Duration.ofSeconds(30).toNanos();
      fleet.runUntil(() -> hasNorthAHold() || fleet.world().nanos() > endNanos);
      fleet
          .serverIds()
          .forEach(one -> allBut(one).forEach(other -> fleet.network().cut(one, other)));
      fleet.runFor(round == 4 ? Duration.ofSeconds(outageSeconds) : NOTICED);
      fleet.network().heal();
      fleet.runUntil(() -> !hasNorthAHold());
    }
    fleet.runFor(Duration.ofMinutes(11));

    assertThat(stateVia(A)).contains("\"start\":20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "north"})
  void aMoveIsNeverRedoneOverANewerEdit(String board) {
    for (int micros = 0; micros < 24_000; micros += 600) {
      begin();
      giveUpMajority();
      moveShipOnBothBoards(40);
      fleet.network().heal();
      await(() -> stateOf(board, A).contains("ship"));
      fleet.runFor(Duration.ofNanos(1_000L * micros));

      Answer answer = ask(edit(Ops.move("ship", "B1", 900, 901), board), F);
      fleet.runFor(NOTICED);

      assertThat(stateOf(board, A).contains("\"start\":900"))
          .as("%s after %d microseconds", answer, micros)
          .isEqualTo(answer instanceof Answer.Confirmed);
    }
  }

  @Test
  void aHalfMoveThatAnOperatorWasShownIsLeftToThem() {
    loseNorthsPartOfAMove();
    assertThat(((Report.Board) ask(new Command.Describe("east"), A)).halfMoves()).hasSize(1);

    requireThatItsUndoingOnEastStands();
  }

  @Test
  @ExpectedToFail(value = "an undoing looks like any edit", withExceptions = Violation.class)
  void aHalfMoveThatIsUndoneUnlistedStaysUndone() {
    loseNorthsPartOfAMove();

    requireThatItsUndoingOnEastStands();
  }

  private void loseNorthsPartOfAMove() {
    beginUnchecked(FleetLayout.of(6).withOrdinaryLog());
    fleet.createBoard("east", A, B, C);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    seqOf(edit(Ops.book("ship", "B1", 0, 1), "east", "north"));
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    giveUpMajority();
  }

  private void requireThatItsUndoingOnEastStands() {
    assertThat(ask(edit(Ops.cancel("ship"), "east"), A)).isInstanceOf(Answer.Confirmed.class);

    heal();

    String states = stateVia(A) + stateOf("east", A);
    Violation.require(!states.contains("ship"), "an undone move stays undone", "%s", states);
  }

  @Test
  void anEditThatOnlyOneServerHasLoggedIsNotRedone() {
    begin();
    giveUpMajority();
    confirm("confirmed", D);
    Group group = fleet.boards().get(1).on(D).replica().group();
    ServerId sequencer = group.isSequencer() ? D : E;
    fleet.network().cut(D, E);
    assertThat(add("logged", sequencer)).isInstanceOf(Answer.Unknown.class);

    fleet.network().heal();
    fleet.network().cut(D, E);
    fleet.runFor(AGES);
    heal();

    assertThat(keptStatesOf("north", A)).anyMatch(state -> state.contains("logged"));
    assertThat(stateVia(A)).contains("confirmed").doesNotContain("logged");
  }

  /** Its client may have concluded from the history that the edit was never applied. */
  @Test
  void anEditThatTheSurvivorHasCalledExpiredIsNotRedone() {
    begin();
    giveUpMajority();
    Request.Edit edit = edit(Ops.addBerth("late"), "north");
    seqOf(edit);
    fleet.runFor(Duration.ofMinutes(7));
    assertTurnedDown(edit, A, Answer.Invalid.Reason.EXPIRED, "history");

    heal();

    assertThat(stateVia(A)).doesNotContain("late");
    assertThat(keptStatesOf("north", A)).anyMatch(state -> state.contains("late"));
  }

  @Test
  void editsAreRedoneAfterAllServersHaveRestartedAndTheSurvivorHasLeft() {
    begin();
    giveUpMajority();
    confirm("majority", D);
    fleet.crash(D, E);
    fleet.runFor(AGES);
    order(new Command.Drain(F), A);
    await(() -> replicasOn(F) == 0);
    fleet.crash(fleet.serverIds().toArray(ServerId[]::new));
    fleet.network().heal();

    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.runFor(AGES);

    assertNorthGoesOnWith("majority");
  }

  @Test
  void aMoveWithABoardThatHadNoLossIsRedone() {
    begin();
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    seqOf(edit(Ops.addBerth("both"), "east", "north"));

    heal();

    assertThat(stateVia(A)).contains("both");
    assertThat(historyOf("east")).hasSize(1);
    assertThat(((Report.Board) ask(new Command.Describe("north"), A)).halfMoves()).isEmpty();
  }

  @Test
  void theLastEditIsRedoneIfOnlyOneOfItsServersReturns() {
    begin();
    giveUpMajority();
    confirm("first", D);
    confirm("last", D);
    fleet.wipe(E);
    fleet.restart(E);

    heal();

    assertNorthGoesOnWith("first", "last");
  }

  @Test
  @ExpectedToFail(value = "a board remembers only its last fork", withExceptions = Violation.class)
  void editsAreRedoneAfterASecondLoss() {
    beginUnchecked(FleetLayout.of(8));
    fleet.createBoard("north", D, E, F, G, H);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E, F));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    fleet.crash(H);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F, H), "north", true), A);
    confirm("majority", D);

    heal();

    Violation.require(
        stateVia(A).contains("majority"), "a confirmed edit stays", "%s", stateVia(A));
  }

  private void begin() {
    beginUnchecked(FleetLayout.of(6).withOrdinaryLog());
    fleet.createBoard("east", D, E, F);
    fleet.createBoard("north", D, E, F);
  }

  private void giveUpMajority() {
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D, E));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), Command.ALL_BOARDS, true), A);
  }

  private void moveShipOnBothBoards(int times) {
    seqOf(edit(Ops.book("ship", "B1", 0, 1), "east", "north"));
    for (int start = 1; start <= times; start++) {
      seqOf(edit(Ops.move("ship", "B1", start, start + 1), "east", "north"));
    }
  }

  private boolean hasNorthAHold() {
    return !fleet.boards().get(1).on(F).replica().holds().isEmpty();
  }

  private void heal() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }

  private Request.Edit edit(String op, String... boards) {
    byte[] ops = ("[" + op + "]").getBytes(UTF_8);
    List<Request.Part> parts = Stream.of(boards).map(it -> new Request.Part(it, ops)).toList();
    return new Request.Edit("s", "planner", ++sent, fleet.server(D).wallMillis(), 0, parts);
  }

  private long seqOf(Request.Edit edit) {
    Answer answer = ask(edit, D);
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answer).seqs().getOrDefault("north", 0L);
  }

  private List<Event.Edit> historyOf(String board) {
    var all = new ArrayList<Event.Edit>();
    long after = 0;
    while (all.addAll(((Answer.Edits) ask(new Request.History(board, after, 500), A)).events())) {
      after = all.get(all.size() - 1).seq();
    }
    return all;
  }
}
