package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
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
  @ExpectedToFail(
      value = "a write of the front log does not list the boards of the one before it",
      withExceptions = Violation.class)
  void anIdleBoardAlsoGoesOnIfThoseWritesAreOfTheFrontLog() {
    fleet = new SimulatedFleet(SimulatedFleet.worldWithFrontLogs(7), THREE);
    board = fleet.createBoard("north-quay", D, E, F);
    SimulatedBoard idle = fleet.createBoard("south-quay", D, E, F);
    fleet.runFor(AGES);
    confirmManyVia(D, 20);
    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(
        it -> fleet.server(it).spoilFront("an unreadable", SimulatedDisk::spoilLastWrite));
    MEMBERS.forEach(fleet::restart);

    Submission edit = fleet.planner("ines").via(D).submit(idle);
    fleet.runFor(AGES);

    Violation.require(edit.isConfirmed(), "damage stops only the boards that it hits", "%s", edit);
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
  void givingUpTornWritesKeepsTheWholeHistory() {
    beginWithALongHistory();
    MEMBERS.forEach(server -> fleet.server(server).disk().stallWrites(true));
    attemptVia(D);
    fleet.runFor(ofMillis(100));
    spoilTornWrites(MEMBERS);
    assertStuck(D, E, F);

    restart(MEMBERS, SimulatedDisk::giveUpLastWrites);

    confirmVia(E);
    fleet.runFor(ofSeconds(30));
    MEMBERS.forEach(server -> assertThat(editsInHistoryOn(server)).isEqualTo(EDITS + 1));
  }

  @Test
  void aBoardThatNeedsAReplicaWithoutItsLastWriteGoesOnInANewEra() {
    begin(THREE);
    confirmAnEditWithoutFAndCutThePower();
    long lostSeq = board.seq();
    restart(List.of(D, E), SimulatedDisk::spoilLastWrite);
    assertStuck(D, E, F);

    restart(List.of(D), SimulatedDisk::giveUpLastWrites);

    assertThat(confirmVia(F).lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Confirmed.class,
            next -> assertThat(next.seqs().get(board.name())).isGreaterThan(lostSeq));
    assertThat(board.on(F).replica().group().roster().era()).isEqualTo(1);
  }

  @Test
  void theServerRecordsThatItsWriteWasGivenUp() {
    begin(THREE);
    confirmAnEditWithoutFAndCutThePower();
    restart(List.of(D, E), SimulatedDisk::spoilLastWrite);
    assertStuck(D, E, F);
    fleet.crash(D);
    fleet.server(D).disk().giveUpLastWrites();
    var records = new ArrayList<String>();

    fleet.server(D).start();
    fleet
        .server(D)
        .node(0)
        .useActionLog((action, target, ended, proceed) -> records.add(action + " " + target));
    fleet.runFor(ofSeconds(10));

    assertThat(records).containsExactly("give-up-last-write D");
  }

  @Test
  void oneThatCanDoWithoutItKeepsItsEra() {
    begin(THREE);
    confirmAnEditWithoutFAndCutThePower();
    restart(List.of(D), SimulatedDisk::spoilLastWrite);
    fleet.crash(E);
    fleet.runFor(ofSeconds(1));
    fleet.crash(D);
    fleet.server(D).disk().giveUpLastWrites();
    fleet.restart(D);
    fleet.runFor(ofSeconds(10));

    fleet.restart(E);

    confirmVia(F);
    fleet.runFor(ofSeconds(30));
    assertThat(board.on(F).replica().group().roster().era()).isZero();
    recover();
  }

  @Test
  void theDirectoryGoesOnLikewiseAndMakesBoards() {
    begin(THREE);
    List<ServerId> seeds = fleet.seeds();
    seeds.forEach(server -> fleet.server(server).disk().stallWrites(true));
    fleet.requestBoard("torn", 3, List.of());
    fleet.runFor(ofMillis(100));
    spoilTornWrites(seeds);
    fleet.runFor(AGES);

    seeds.forEach(fleet::crash);
    seeds.forEach(server -> fleet.server(server).disk().giveUpLastWrites());
    seeds.forEach(fleet::restart);

    fleet.runUntil(() -> fleet.server(A).directory().eraNumber() > 0);
    fleet.createBoard("south-quay", D, E, F);
  }

  private void spoilTornWrites(List<ServerId> servers) {
    servers.forEach(fleet::crash);
    for (ServerId server : servers) {
      SimulatedDisk disk = fleet.server(server).disk();
      disk.stallWrites(false);
      assertThat(disk.spoilTornWrite()).isTrue();
      disk.loseMark(0);
      disk.loseMark(1);
    }
    servers.forEach(fleet::restart);
  }

  /** Counts them on a server that is cut off from now on. */
  private int editsInHistoryOn(ServerId server) {
    network.partition(List.of(server));
    int count = 0;
    for (long after = 0; read(server, after) instanceof Answer.Edits page; ) {
      if (page.events().isEmpty()) {
        break;
      }
      count += page.events().size();
      after = page.events().get(page.events().size() - 1).seq();
    }
    return count;
  }

  private void confirmAnEditWithoutFAndCutThePower() {
    confirmManyVia(D, 5);
    fleet.runFor(AGES);
    network.partition(List.of(F));
    Submission edit = submitVia(D);
    fleet.runUntil(edit::isConfirmed);
    MEMBERS.forEach(fleet::crash);
    network.heal();
  }

  private void restart(List<ServerId> servers, Consumer<SimulatedDisk> change) {
    servers.forEach(fleet::crash);
    servers.forEach(server -> change.accept(fleet.server(server).disk()));
    MEMBERS.forEach(fleet::restart);
  }
}
