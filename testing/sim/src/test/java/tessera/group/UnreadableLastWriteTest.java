package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedDisk;

/**
 * The power fails, and the last write is unreadable afterwards. The fleet's checkers fail a
 * scenario in which a confirmed edit is lost.
 */
final class UnreadableLastWriteTest extends HistoryScenario {
  private static final List<ServerId> MEMBERS = List.of(D, E, F);

  @Test
  void aBoardWaitsForAnEditThatOnlyThoseWritesMayHaveAndAnIdleOneGoesOn() {
    begin(THREE);
    SimulatedBoard idle = fleet.createBoard("south-quay", D, E, F);
    confirmAnEditWithoutFAndCutThePower();

    restart(List.of(D, E), SimulatedDisk::spoilLastWrite);

    fleet.runFor(AGES);
    MEMBERS.forEach(
        server -> assertThat(answerTo(attemptVia(server))).isInstanceOf(Answer.Refused.class));
    fleet.runUntil(fleet.planner("ines").via(D).submit(idle)::isConfirmed);
    restart(List.of(D), SimulatedDisk::recoverSectors);
    confirmVia(F);
    recover();
  }

  @Test
  void itAlsoWaitsIfAKillWasFollowedByAFlippedBitInThoseWrites() {
    begin(THREE);
    MEMBERS.forEach(server -> fleet.server(server).stayBooted(true));
    confirmAnEditWithoutFAndCutThePower();

    restart(List.of(D, E), SimulatedDisk::flipBitInLastWrite);

    assertStuck(D, E, F);
  }

  @Test
  void itGoesOnIfItsIntactReplicasSettleTheTail() {
    begin(THREE);
    confirmAnEditWithoutFAndCutThePower();

    restart(List.of(D), SimulatedDisk::spoilLastWrite);

    confirmVia(F);
    recover();
  }

  @Test
  void givingUpTornWritesKeepsTheEraAndTheWholeHistory() {
    beginWithALongHistory();
    MEMBERS.forEach(server -> fleet.server(server).disk().stallWrites(true));
    attemptVia(D);
    fleet.runFor(ofMillis(100));
    MEMBERS.forEach(fleet::crash);
    for (ServerId server : MEMBERS) {
      SimulatedDisk disk = fleet.server(server).disk();
      disk.stallWrites(false);
      assertThat(disk.spoilTornWrite()).isTrue();
      disk.loseMark(0);
      disk.loseMark(1);
    }
    MEMBERS.forEach(fleet::restart);
    assertStuck(D, E, F);

    restart(MEMBERS, SimulatedDisk::giveUpLastWrites);

    confirmVia(E);
    fleet.runFor(ofSeconds(30));
    assertThat(board.seq()).isEqualTo(EDITS + 1);
    assertThat(wholeCopies()).isEqualTo(3);
  }

  private void confirmAnEditWithoutFAndCutThePower() {
    confirmManyVia(D, 5);
    fleet.runFor(AGES);
    fleet.server(F).disk().stallWrites(true);
    Submission edit = submitVia(D);
    fleet.runUntil(edit::isConfirmed);
    MEMBERS.forEach(fleet::crash);
    fleet.server(F).disk().stallWrites(false);
  }

  private void restart(List<ServerId> servers, Consumer<SimulatedDisk> change) {
    servers.forEach(fleet::crash);
    servers.forEach(server -> change.accept(fleet.server(server).disk()));
    MEMBERS.forEach(fleet::restart);
  }
}
