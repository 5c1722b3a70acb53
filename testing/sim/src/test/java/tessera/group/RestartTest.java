package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.QUORUM_INTACT;
import static tessera.sim.world.RarePath.QUORUM_PROVEN;
import static tessera.sim.world.RarePath.QUORUM_WHOLE_ROSTER;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.View;
import tessera.runtime.Disk;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/**
 * Tests which members form a quorum after restarts, and with disks that are old, empty or damaged.
 */
final class RestartTest extends GroupScenario {
  @Test
  void aMajorityOfProvenMembersIsEnough() {
    begin(FIVE);

    fleet.crash(D, E);
    fleet.runUntil(() -> board.hasView(F, G, H));

    assertThat(count(QUORUM_PROVEN)).isOne();
    recover();
  }

  @Test
  void restartedMembersNeedAMajorityPlusOne() {
    begin(FIVE);
    fleet.crash(D, E, F, G, H);
    fleet.restart(D, E, F);
    assertStuck(D, E, F);
    assertThat(awaitedBy(D)).containsExactly(G, H);

    fleet.restart(G);
    fleet.runUntil(() -> board.hasView(D, E, F, G));

    assertThat(count(QUORUM_INTACT)).isOne();
    recover();
  }

  @Test
  void oneGoneAndOneRestartedOfThreeWaitAndSayForWhom() {
    begin(THREE);
    fleet.crash(F);
    fleet.restart(E);

    assertStuck(D, E);
    assertThat(((Answer.Refused) answerTo(attemptVia(D))).message()).contains("F");
    recover();
  }

  @Test
  void anEmptyServerInATotalRestartCountsOnlyTowardsTheWholeRoster() {
    begin(THREE);
    var edit = confirmWithout(F);
    fleet.wipe(E);
    fleet.crash(D);
    fleet.restart(E, F);
    assertStuck(E, F);
    assertThat(awaitedBy(F)).containsExactly(D, E);

    fleet.restart(D);
    fleet.runUntil(() -> board.hasView(D, E, F));

    assertThat(count(QUORUM_WHOLE_ROSTER)).isOne();
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void anOldDiskCannotHideAnEdit() {
    begin(THREE);
    var before = fleet.server(E).image();
    var edit = confirmWithout(F);

    fleet.crash(D);
    fleet.server(E).restoreDisk(before);
    fleet.restart(E);

    assertStuck(E, F);
    recover();
    assertThat(board.on(E).appliedEdits()).startsWith(edit.id());
  }

  @Test
  void anEmptyDiskStaysOutOfTheCountThroughAFurtherRestart() {
    begin(FIVE);
    fleet.crash(D, E, F, G, H);
    fleet.wipe(E);
    fleet.restart(E, F, G, H);
    assertStuck(E, F);
    assertThat(board.isOn(E)).isTrue(); // Its peers have told it of the group.

    fleet.restart(E);

    assertStuck(E, F);
    assertThat(awaitedBy(F)).containsExactly(D, E);
    recover();
  }

  @Test
  void aDamagedDiskStaysOutOfTheCountThroughAFurtherRestart() {
    begin(FIVE);
    confirmManyVia(D, 40);
    fleet.crash(D, E, F, G, H);
    restartWithABitFlippedAmongItsEdits(E);
    fleet.restart(F, G, H);
    assertThat(fleet.server(E).metric("log_damaged_ledgers_total")).isPositive();
    assertStuck(E, F);

    fleet.restart(E);

    assertStuck(E, F);
    assertThat(awaitedBy(F)).containsExactly(D, E);
    recover();
  }

  @Test
  void aWipedMemberCountsAgainOnceItIsFlushed() {
    begin(THREE);
    var edit = confirmVia(D);
    fleet.wipe(F);
    fleet.restart(F);
    fleet.runUntil(board::isCaughtUp);

    fleet.crash(D);
    fleet.runUntil(() -> board.hasView(E, F));

    assertThat(count(QUORUM_PROVEN)).isOne();
    assertThat(board.on(F).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void aSequencerThatRestartsBeforeItIsMissedDoesNotResumeItsView() {
    begin(THREE);
    View before = board.on(D).view();

    fleet.restart(D);
    assertThat(board.on(D).status()).isEqualTo(Group.Status.CATCHING_UP);
    fleet.runUntil(() -> board.hasView(D, E, F));

    assertThat(fleet.server(E).metric("suspicions_total")).isZero();
    assertThat(board.on(E).view().members()).doesNotContain(before.members().get(0));
    assertThat(board.on(D).view().number()).isGreaterThan(before.number());
    recover();
  }

  @Test
  void anEditOutlivesACrashOfEverythingAtTheInstantThatItIsConfirmed() {
    begin(THREE);
    var edit = confirmVia(E);

    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    assertThat(board.on(E).appliedEdits()).isEmpty(); // No disk knows yet that it was safe.
    fleet.runUntil(board::isCaughtUp);

    assertThat(board.on(E).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void anEditOutlivesAPowerLossThatTearsTheNextWriteOfEveryReplica() {
    begin(THREE);
    var edit = confirmVia(E);
    fleet.runFor(MOMENT);
    board.roster().forEach(member -> fleet.server(member).disk().garbleEveryTornWrite());
    board.roster().forEach(member -> fleet.server(member).stallDisk(true));
    attemptVia(D);
    fleet.runFor(MOMENT);

    board.roster().forEach(fleet::crash);
    recover();

    assertThat(board.on(E).appliedEdits()).startsWith(edit.id());
  }

  @Test
  void aBoardGoesOnAfterAPowerLossThatLeavesTheNextWriteOfEveryReplicaUnreadable() {
    begin(THREE);
    confirmVia(E);
    fleet.runFor(AGES);
    for (var member : board.roster()) {
      fleet.crash(member);
      SimulatedDisk disk = fleet.server(member).disk();
      byte[] log = disk.readNow(0, 0, disk.sizeOf(0) - Disk.MARK_SLOTS * disk.sectorBytes());
      int last = log.length - 1;
      while (log[last] == 0) {
        last--;
      }
      disk.spoilSector(0, last + disk.sectorBytes());
      disk.spoilSector(0, last + 2 * disk.sectorBytes());
    }

    board.roster().forEach(fleet::restart);
    var edit = submitVia(D);
    fleet.runFor(AGES);

    assertThat(edit.isConfirmed()).isTrue();
  }

  @Test
  void nothingIsConfirmedWhileOnlyAMinorityHasSynced() {
    begin(THREE);
    Stream.of(E, F).forEach(member -> fleet.server(member).stallDisk(true));
    var edit = submitVia(D);
    fleet.runFor(ofMillis(500));
    assertThat(board.seq()).isZero();

    fleet.server(F).stallDisk(false);

    assertThat(timeOf(() -> fleet.runUntil(edit::isConfirmed))).isLessThan(MOMENT);
    recover();
  }

  @Test
  void nineMembersThatStartAtOnceMakeOneViewAtTheFirstTry() {
    begin(FleetLayout.of(12));
    var edit = confirmVia(D);

    fleet.restart(board.roster().toArray(ServerId[]::new));
    fleet.runUntil(board::isCaughtUp);

    assertThat(count(QUORUM_INTACT) + count(QUORUM_WHOLE_ROSTER)).isOne();
    assertThat(board.on(I).appliedEdits()).containsExactly(edit.id());
    recover();
  }

  @Test
  void foundersThatHaveAllLostTheirDisksDoNotFoundTheBoardAgain() {
    begin(THREE);
    confirmVia(D);

    fleet.wipe(D, E, F);
    fleet.restart(D, E, F);

    assertStuck(A, D, E, F);
    assertThat(count(VIEWS_INSTALLED)).isZero();
  }

  @Test
  void twoWipedMembersOfThreeDoNotOutvoteTheOneThatRemembers() {
    begin(THREE);
    var edit = confirmVia(D);

    fleet.wipe(E, F);
    fleet.restart(E, F);

    assertStuck(D, E, F);
    assertThat(board.on(D).appliedEdits()).containsExactly(edit.id());
  }

  /** Flips land anywhere, so it tries until one has cost some of the edits, and nothing else. */
  private void restartWithABitFlippedAmongItsEdits(ServerId member) {
    SimulatedServer server = fleet.server(member);
    var sound = server.image();
    server.start();
    // A member that logs in batches may replay far fewer edits than the board has, even undamaged.
    long soundSeq = board.on(member).seq();
    long seq;
    do {
      server.restoreDisk(sound);
      server.disk().flipBit();
      server.start();
      seq = board.isOn(member) ? board.on(member).seq() : 0;
    } while (seq == 0 || seq > soundSeq / 2);
  }

  /** The absent member never hears of the edit, unless a view change brings it. */
  private Submission confirmWithout(ServerId absent) {
    network.partition(List.of(absent));
    var edit = confirmVia(D);
    fleet.pause(D);
    network.heal();
    return edit;
  }
}
