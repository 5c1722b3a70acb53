package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.UnsureEdits;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;

/** A survivor cannot tell a logged edit that the lost majority rejected from a confirmed one. */
final class UnsureEditsTest extends NorthScenario {
  private static final List<ServerId> LOST = List.of(E, F);
  private static final String RIVAL = Ops.book("rival", "B1", 0, 10);

  @Test
  void aLoggedEditThatTheLostMajorityRejectedIsListedBeforeAndWhenItIsApplied() {
    Request rival = loseTheRejectionOfALoggedEdit();
    var listed = new UnsureEdits.Edit("s", "ines", 2, "[" + RIVAL + "]");

    for (boolean isConfirmed : List.of(false, true)) {
      var answer = (Report.Rescue) ask(new Command.AcceptLoss(LOST, "north", isConfirmed), A);

      assertThat(answer.unsure()).containsExactly(new UnsureEdits("north", List.of(listed), 0));
      assertThat(answer.warning()).contains("may have rejected 1 logged edit");
    }
    assertThat(ask(rival, D)).isInstanceOf(Answer.Confirmed.class);
    assertThat(stateVia(D)).contains("before", "rival");
  }

  @Test
  void anOperatorCanLeaveSuchABoardWaiting() {
    loseTheRejectionOfALoggedEdit();

    Answer answer = ask(new Command.AcceptLoss(LOST, Command.ALL_BOARDS, true, false, true), A);

    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Invalid.class, no -> assertThat(no.message()).contains("--only-if-sure"));
    assertThat(add("refused", D)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aSurvivorThatHasAppliedItsWholeLogListsNothing() {
    beginWithNorthOn(6, D, E, F);
    fleet.wipe(E, F);
    fleet.runFor(NOTICED);

    var answer = (Report.Rescue) ask(new Command.AcceptLoss(LOST, "north", true, false, true), A);

    assertThat(answer.unsure()).isEmpty();
    confirmAddition("after", D);
  }

  private Request loseTheRejectionOfALoggedEdit() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(D));
    Request rival = edit(2, RIVAL);
    beginAsking(rival, D);
    fleet.runFor(NOTICED);
    assertThat(ask(edit(1, Ops.book("aurora", "B1", 0, 10)), E))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(rival, E)).isInstanceOf(Answer.Rejected.class);
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    return rival;
  }

  private Request edit(long n, String op) {
    var part = new Request.Part("north", ("[" + op + "]").getBytes(UTF_8));
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), 0, List.of(part));
  }
}
