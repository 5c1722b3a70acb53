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

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;

/** D and E confirm edits after their loss was accepted, and nobody edits the survivor F. */
final class NothingIsRedoneTest extends TwoDirectoriesScenario {
  private int sent;

  @Test
  void lostEditsAndMovesStayInTheirKeptCopies() {
    begin();
    giveUpMajority();
    confirm("first", D);
    confirmViaD(edit(Ops.addBerth("both"), "east", "north"));

    heal();

    assertConfirmedEditsAreKept(A);
    assertThat(stateVia(A) + stateOf("east", A)).doesNotContain("first", "both");
    assertThat(keptStatesOf("east", A)).anyMatch(state -> state.contains("both"));
    assertThat(((Answer.Edits) ask(new Request.History("north", 0, 500), A)).events()).isEmpty();
  }

  @Test
  void aHalfMoveThatIsUndoneUnlistedStaysUndone() {
    loseNorthsPartOfAMove();
    assertThat(ask(edit(Ops.cancel("ship"), "east"), A)).isInstanceOf(Answer.Confirmed.class);

    heal();

    assertThat(stateVia(A) + stateOf("east", A)).doesNotContain("ship");
  }

  @Test
  void editsStayReadableAfterASecondLoss() {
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

    assertThat(stateVia(A)).doesNotContain("majority");
    assertConfirmedEditsAreKept(A);
  }

  private void loseNorthsPartOfAMove() {
    beginUnchecked(FleetLayout.of(6).withOrdinaryLog());
    fleet.createBoard("east", A, B, C);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    confirmViaD(edit(Ops.book("ship", "B1", 0, 1), "east", "north"));
    fleet.runFor(NOTICED);
    fleet.network().heal();
    fleet.network().partition(List.of(D, E));
    giveUpMajority();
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

  private void heal() {
    fleet.network().heal();
    fleet.runFor(AGES);
  }

  private Request.Edit edit(String op, String... boards) {
    byte[] ops = ("[" + op + "]").getBytes(UTF_8);
    List<Request.Part> parts = Stream.of(boards).map(it -> new Request.Part(it, ops)).toList();
    return new Request.Edit("s", "planner", ++sent, fleet.server(D).wallMillis(), 0, parts);
  }

  private void confirmViaD(Request.Edit edit) {
    assertThat(ask(edit, D)).isInstanceOf(Answer.Confirmed.class);
  }
}
