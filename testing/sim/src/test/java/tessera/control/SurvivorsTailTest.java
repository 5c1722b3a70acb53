package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests what a version that a client saw before an accepted loss matches afterwards. */
@SuppressWarnings("NullAway.Init")
class SurvivorsTailTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);

  private SimulatedBoard board;

  @Test
  void aVersionFromALostEditMatchesNoLaterEdit() {
    cutOffTheSequencer();
    long lostVersion = loseAnEdit();
    finish(D, annotate("aurora", 1));

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a survivor cannot tell whether the last entries of its log kept their positions",
      withExceptions = AssertionError.class)
  void aVersionFromALostEditMatchesNoEditThatTheSurvivorHadLogged() {
    cutOffTheSequencer();
    fleet.planner("omar").via(D).withAttempts(1).submit(board, annotate("aurora", 1));
    long lostVersion = loseAnEdit();

    assertThat(finish(D, ifVersion(lostVersion, annotate("aurora", 3))).isRejectedAs("changed"))
        .isTrue();
  }

  private void cutOffTheSequencer() {
    begin(1, 6);
    board = fleet.createBoard("north", D, E, F);
    finish(D, book("aurora", "B1", 0, 10));
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(D));
  }

  private long loseAnEdit() {
    fleet.runFor(NOTICED);
    long seq = finish(E, annotate("aurora", 2)).seq();
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(E, F), "north", true), A);
    return seq;
  }

  private Submission finish(ServerId via, String op) {
    Submission edit = fleet.planner("ines").via(via).submit(board, op);
    fleet.runUntil(edit::isFinal);
    return edit;
  }
}
