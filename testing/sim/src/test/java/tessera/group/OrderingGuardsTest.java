package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Stages the rare orders of events against which the ordering has guards. */
final class OrderingGuardsTest extends GroupScenario {
  private static final int BULKY_BYTES = 3_500;

  @Test
  void aReferenceToAnothersMessageIsNotTakenForOnesOwnOfTheSameNumber() {
    begin(THREE);
    network.delay(F, D, 50 * MILLIS);

    Submission own = attemptVia(F);
    Submission bulky = submitVia(E, book("a", "B1", 0, 1), annotate("a", BULKY_BYTES));
    fleet.runUntil(() -> own.isConfirmed() && bulky.isConfirmed());

    assertThat(board.on(F).appliedEdits()).containsExactly(bulky.id(), own.id());
    recover();
  }

  @Test
  void aSequencerAsksAMajorityBeforeItGrantsAReadToAMemberThatReachesNone() {
    begin(FIVE);
    Stream.of(E, F, G).forEach(member -> network.cut(H, member));
    fleet.runUntil(() -> Stream.of(E, F, G).noneMatch(this::isAliveAtH));
    Stream.of(E, F, G).forEach(member -> network.delay(member, D, 50 * MILLIS));

    // E knows that its edit is safe 50 ms before the sequencer does.
    Submission edit = confirmVia(E);
    assertThat(board.on(D).seq()).isZero();
    Submission read = fleet.planner("wen").via(H).withAttempts(1).read(board);

    assertThat(answerTo(read)).isInstanceOf(Answer.Found.class);
    assertThat(read.seq()).isEqualTo(edit.seq());
    recover();
  }

  @Test
  void anOfferFromBeforeTheTokenWentAwayAndCameBackIsNotOrderedAgain() {
    beginWithTheTokenAtE(THREE);
    network.delay(F, E, 150 * MILLIS);
    var edits = new ArrayList<Submission>();
    while (!hasLoggedAsSequencer(E, D)) {
      edits.add(attemptVia(F));
      fleet.runFor(ofMillis(50));
    }

    // D orders what is still on its way to E, and then hands the token back.
    fleet.runUntil(() -> edits.get(edits.size() - 1).isConfirmed());
    fleet.server(D).terminate(0, () -> {});
    fleet.runUntil(() -> hasLoggedAsSequencer(E, E));
    fleet.runFor(ofSeconds(1));

    assertThat(edits).allMatch(Submission::isConfirmed);
    recover();
  }

  @Test
  void aSnapshotNamesTheSequencerOfItsPosition() {
    beginWithTheTokenAtE(THREE.withSmallSettings());
    fleet.pause(F);
    fleet.runUntil(() -> board.hasSequencer(D));
    for (int edit = 0; edit < 100; edit++) {
      confirmBulky(board);
    }

    fleet.resume(F);
    fleet.runUntil(() -> count(F, SNAPSHOTS_INSTALLED) > 0);

    assertThat(hasLoggedAsSequencer(F, D)).isTrue();
    recover();
  }

  @Test
  void aCheckpointThatTheLogAsksForHasTheEditsThatAFollowerHasDeferred() {
    begin(THREE.withSmallSettings());
    SimulatedBoard busy = fleet.createBoard("south-quay", D, E, F);
    confirmManyVia(D, 3);
    fleet.runFor(AGES);
    Submission last = confirmVia(D);
    fleet.runFor(LAZY_MOMENT);
    assertThat(board.on(E).seq()).isLessThan(last.seq());

    while (fleet.server(E).metric("log_segments_reclaimed_total") == 0) {
      confirmBulky(busy);
    }
    fleet.crash(E);
    fleet.restart(E);
    confirmVia(E);

    assertThat(board.on(E).appliedEdits()).contains(last.id());
    recover();
  }

  private boolean isAliveAtH(ServerId server) {
    return fleet.server(H).node(0).stack().liveness().verdict(server) == Liveness.Verdict.ALIVE;
  }

  private void confirmBulky(SimulatedBoard edited) {
    Submission large =
        fleet
            .planner("ines")
            .via(D)
            .submit(edited, book("a", "B1", 0, 10), annotate("a", BULKY_BYTES), cancel("a"));
    fleet.runUntil(large::isConfirmed);
  }

  /** D is back in the view, and will be given the token as soon as it is steady. */
  private void beginWithTheTokenAtE(FleetLayout layout) {
    begin(layout);
    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F));
    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F) && board.hasSequencer(E));
  }
}
