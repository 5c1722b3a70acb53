package tessera.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.ENTRIES_SPILLED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests how much a group that cannot deliver may cost the other groups on its server. */
final class GroupIsolationTest extends GroupScenario {
  private static final int NOTE_BYTES = 4_000;

  @Test
  void boardsThatLoseTheirMajorityLeaveTheServersMemoryToTheOthers() {
    begin(THREE);
    SimulatedBoard healthy = fleet.createBoard("healthy", D, A, B);
    var sick = new ArrayList<SimulatedBoard>();
    for (int i = 0; i < 8; i++) {
      sick.add(fleet.createBoard("sick-" + i, D, E, F));
    }

    cutOffEAndF();
    for (int round = 0; round < 20; round++) {
      sick.forEach(each -> attempt(D, each, 50));
      fleet.runFor(ofMillis(1));
      assertThat(fleet.server(D).metric("unstable_bytes")).isLessThan(64 << 20);
    }
    assertThat(answerTo(attempt(D, healthy, 1))).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(ofSeconds(1));

    assertThat(answerTo(attempt(D, healthy, 50))).isInstanceOf(Answer.Confirmed.class);
    assertThat(fleet.server(D).metric("group_unstable_bytes")).isLessThan(8 << 20);
    network.repair(D, E);
    fleet.runUntil(() -> sick.stream().allMatch(each -> each.seq() > 0));
    recover();
  }

  @Test
  void aFollowersMessagesAreGivenUpTooAndTheNextOneIsStillDelivered() {
    begin(THREE.withSmallSettings());
    network.partition(List.of(F));
    attempt(F, board, 1);
    fleet.runFor(ofSeconds(1));
    assertThat(fleet.server(F).metric("group_unstable_bytes")).isLessThan(NOTE_BYTES);

    network.heal();
    fleet.runUntil(board::isCaughtUp);
    assertThat(answerTo(attemptVia(F))).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void stowedEntriesAreReadBackWhenTheMajorityReturns() {
    Submission edit = beginWithASpilledEdit();

    network.repair(D, E);

    fleet.runUntil(() -> board.on(E).appliedEdits().contains(edit.id()));
    recover();
  }

  @Test
  void stowedEntriesOutliveARestartAndTheReclaimingOfTheirSegments() {
    Submission edit = beginWithASpilledEdit();
    SimulatedBoard busy = fleet.createBoard("busy", D, B, C);
    while (fleet.server(D).metric("log_segments_reclaimed_total") < 4) {
      answerTo(attempt(D, busy, 1));
    }

    fleet.restart(D);
    assertThat(fleet.server(D).metric("group_unstable_bytes")).isLessThan(NOTE_BYTES);
    fleet.restart(E, F);
    recover();

    assertThat(board.appliedEdits()).contains(edit.id());
  }

  @Test
  void aServerThatCannotReadAStowedEntryBackStopsAndRecoversLikeAnyDamagedOne() {
    beginWithASpilledEdit();
    damageTheSpilledEdit();

    network.repair(D, E);
    network.repair(D, F);
    fleet.runFor(AGES);
    recover();

    assertThat(board.on(D).replica().copy().incarnation()).isEqualTo(2);
  }

  @Test
  void aViewChangeDoesNotWaitForeverForASpilledEntryWhoseOnlyCopyIsDamaged() {
    beginWithASpilledEdit();
    damageTheSpilledEdit();

    fleet.restart(E, F);
    recover();

    assertThat(board.on(D).replica().copy().incarnation()).isEqualTo(2);
  }

  private void damageTheSpilledEdit() {
    var disk = fleet.server(D).disk();
    for (long segment : disk.segments()) {
      int offset =
          new String(disk.readNow(segment, 0, disk.sizeOf(segment)), ISO_8859_1).indexOf("aurora");
      if (offset >= 0) {
        disk.flipBit(segment, offset);
      }
    }
  }

  private void cutOffEAndF() {
    network.partition(List.of(E));
    network.partition(List.of(F));
  }

  private Submission beginWithASpilledEdit() {
    begin(THREE.withSmallSettings());
    cutOffEAndF();
    Submission edit = attempt(D, board, 2);
    runUntilNext(D, ENTRIES_SPILLED);
    assertThat(fleet.server(D).metric("group_unstable_bytes")).isLessThan(NOTE_BYTES);
    fleet.runFor(ofSeconds(1));
    return edit;
  }

  private Submission attempt(ServerId server, SimulatedBoard target, int notes) {
    var ops = new ArrayList<>(List.of(book("aurora", "B1", 0, 10)));
    ops.addAll(Collections.nCopies(notes, annotate("aurora", NOTE_BYTES)));
    ops.add(cancel("aurora"));
    return fleet
        .planner("omar")
        .via(server)
        .withAttempts(1)
        .submit(target, ops.toArray(String[]::new));
  }
}
