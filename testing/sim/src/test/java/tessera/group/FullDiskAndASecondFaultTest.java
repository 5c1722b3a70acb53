package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/** Tests boards whose majority needs every member that has disk space. */
final class FullDiskAndASecondFaultTest extends GroupScenario {
  @Test
  void aCoordinatorThatHasNoRoomForTheCutMakesWayForAnother() {
    begin(FleetLayout.of(7).withSmallSettings());
    fleet.server(E).fillDisk(true);
    outgrowTheReserve();

    // Nobody reaches a majority with room, so E is as good a coordinator as any.
    network.partition(List.of(D));
    fleet.runFor(AGES);
    network.repair(D, G);
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(G))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aCoordinatorWhoseReserveIsCompleteButTooSmallForTheCutMakesWayToo() {
    begin(FIVE.withSmallSettings());
    // E lags within the view. It writes so little that it never finds its disk full.
    fleet.server(E).fillDisk(true);
    network.narrow(E, 5_000);
    outgrowTheReserve();

    fleet.crash(D);
    network.heal();
    fleet.runFor(AGES);

    assertThat(answerTo(attemptVia(G))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aLeaverHelpsToInstallTheViewThatAFullMemberCannotFlushInto() {
    beginWithOneToSpare();
    fleet.server(E).fillDisk(true);
    outgrowTheReserve();

    fleet.order(new Command.Drain(F), A, 1);
    fleet.runFor(ofSeconds(30));

    assertThat(board.roster()).doesNotContain(F);
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aLeaverIsTakenBackIfADiskFillsDuringTheFlush() {
    beginWithOneToSpare();
    SimulatedBoard other = fleet.createBoard("other", E, A, B);
    fleet.order(new Command.Drain(F), A, 1);
    fleet.runUntil(() -> board.on(D).view().members().size() == 4);
    network.narrow(E, 20_000);
    outgrowTheReserve();
    fleet.runUntil(() -> count(ROSTERS_PROPOSED) == 1);

    // E finds that its disk is full only when it needs another segment.
    fleet.server(E).fillDisk(true);
    var planner = fleet.planner("omar").via(E);
    for (int i = 0; other.on(E).replica().group().hasRoom(); i++) {
      planner.submit(other, book("c" + i, "B1", i, i + 1), annotate("c" + i, 1_000));
      fleet.runFor(MOMENT);
    }
    fleet.runFor(ofSeconds(30));

    assertThat(board.roster()).doesNotContain(F);
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aLeaverIsTakenBackIfTheFlushDoesNotFitAReserveThatIsComplete() {
    beginWithOneToSpare();
    fleet.order(new Command.Drain(F), A, 1);
    fleet.runUntil(() -> board.on(D).view().members().size() == 4);
    fleet.server(E).fillDisk(true);
    network.narrow(E, 5_000);
    outgrowTheReserve();
    fleet.runUntil(() -> count(ROSTERS_PROPOSED) == 1);

    network.heal();
    fleet.runFor(ofSeconds(30));

    assertThat(board.roster()).doesNotContain(F);
    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void aBoardDoesNotShrinkToARosterThatHasNoMajorityWithRoom() {
    begin(FIVE.withSmallSettings());
    fleet.server(E).fillDisk(true);
    fleet.server(F).fillDisk(true);
    outgrowTheReserve();

    fleet.order(new Command.Drain(H), A, 1);
    fleet.order(new Command.Resize(board.name(), 4), A, 1);
    fleet.runFor(ofSeconds(30));

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  private void beginWithOneToSpare() {
    begin(THREE.withSmallSettings());
    SimulatedServer spare = fleet.addServer();
    fleet.runUntil(() -> spare.isReady());
  }

  /** Makes a state that a full disk has no room for. */
  private void outgrowTheReserve() {
    for (int i = 0; i < 50; i++) {
      confirmVia(D, book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, 4_000));
    }
  }
}
