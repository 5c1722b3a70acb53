package tessera.group;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotateWithNoise;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.HistoryGaps;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests what becomes of edits and their history when disks fill, with and without a share. */
final class HistoryRoomTest extends HistoryScenario {
  private static final int DISK_BYTES = 3_000_000;

  /** So many edits have more history than fits on such a disk. */
  private static final int TOO_MANY = 1_300;

  @Test
  void editsAreRefusedRatherThanCut() {
    beginOnSmallDisks(D, E, F);

    Answer last = fill();

    assertThat(last).isInstanceOf(Answer.Refused.class).asString().contains("lower a retention");
    assertThat(status().troubles()).extracting(Report.Trouble::problem).containsExactly("no_room");
    assertThat(fleet.server(D).metric("archive_full_percent")).isEqualTo(100);
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void aMoveIsRefusedByAVoterWithoutRoom() {
    beginOnSmallDisks(D, E, F);
    SimulatedBoard decider = fleet.createBoard("a", fleet.seeds().toArray(ServerId[]::new));
    fill();
    long seq = board.seq();

    Submission move = fleet.planner("omar").withAttempts(1).submit(decider.part(), board.part());
    fleet.runUntil(move::isAnswered);

    assertThat(move.isConfirmed()).isFalse();
    assertThat(board.seq()).isEqualTo(seq);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 3_650})
  void aLowerRetentionFreesAFullDisk(int days) {
    beginOnSmallDisks(D, E, F);
    retain(days);
    fill();
    pass(ofDays(3));

    retain(1);
    fleet.runFor(ofSeconds(10));

    assertThat(attemptLargeEdit()).isInstanceOf(Answer.Confirmed.class);
    assertThat(fleet.server(D).metric("archive_full_percent")).isLessThan(50);
    assertThat(status().lostHistory()).isEmpty();
  }

  @Test
  void aPurgeFreesAFullDisk() {
    beginOnSmallDisks(D, E, F);
    SimulatedBoard other = fleet.createBoard("other", D, E, F);
    fill();

    fleet.runUntil(fleet.requestDeletion(board, A)::isFinal);
    fleet.runFor(ofSeconds(10));

    board = other;
    assertThat(attemptLargeEdit()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void oneFullMemberLeavesNewEditsToTheOthersAndCopiesThemLater() {
    beginOnSmallDisks(F);

    assertThat(fill()).isInstanceOf(Answer.Confirmed.class);

    assertThat(status().copying()).containsExactly(new Report.Copying(board.name(), List.of(F)));
    assertThat(mayStop(D)).isFalse();
    fleet.restart(F);
    fleet.runFor(ofSeconds(20));
    fleet.server(F).folder().disks().forEach(disk -> disk.setCapacity(10L * DISK_BYTES));
    fleet.runFor(ofSeconds(20));
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void oneFullMemberHearsOfALowerRetention() {
    beginOnSmallDisks(F);
    fill();
    pass(ofDays(3));

    retain(1);
    fleet.runFor(ofSeconds(30));

    assertThat(fleet.server(F).metric("archive_full_percent")).isLessThan(50);
    assertThat(status().copying()).isEmpty();
    assertThat(status().lostHistory()).isEmpty();
  }

  @Test
  void noMemberMayStopBesideOneThatHasJustFilled() {
    beginOnSmallDisks(F);
    while (fleet.server(F).metric("log_disk_full") == 0) {
      for (int i = 0; i < 10; i++) {
        attemptLargeEdit();
      }
      fleet.runFor(ofSeconds(5));
    }

    assertThat(status().copying()).isEmpty();
    assertThat(mayStop(D)).isFalse();
    assertThat(mayStop(F)).isTrue();
  }

  @Test
  void aFullMemberDoesNotHoldUpTheDrainOfAnother() {
    beginOnSmallDisks(F);
    fill();
    fleet.runUntil(fleet.addServer()::isReady);

    fleet.order(new Command.Drain(E), A, 3);
    fleet.runFor(ofSeconds(30));

    assertThat(board.roster()).hasSize(3).doesNotContain(E);
    assertThat(wholeCopies()).isEqualTo(2);
  }

  @Test
  void aFullMemberAndADeadOneLeaveNoMajorityWithRoom() {
    beginOnSmallDisks(F);
    fill();

    fleet.crash(E);
    fleet.runFor(ofSeconds(2));

    assertThat(attemptLargeEdit()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void editsAreLostOnceEveryMemberHasCutThem() {
    beginWithALongHistory();
    cutToAFraction(4, D, E);
    assertThat(status().lostHistory()).isEmpty();

    cutToAFraction(2, F);
    fleet.restart(D, E, F);
    recover();
    fleet.runFor(ofSeconds(5));

    assertThat(HistoryGaps.isLoss(read(F, 0))).isTrue();
    assertThat(status().lostHistory())
        .containsExactly(new Report.Gap(board.name(), 1, HistoryGaps.endOf(read(F, 0))));
  }

  @Test
  void aDeletedBoardIsNotCut() {
    beginWithALongHistory();
    var deletion = new CatalogRequest.SetDeleted(board.name(), true, false);
    fleet.runUntil(fleet.planner("admin").send(deletion, A)::isFinal);

    cutToAFraction(4, D, E, F);

    assertThat(read(D, 0)).isInstanceOf(Answer.Edits.class);
  }

  @Test
  void aSmallDiskTakesNoPastStatesFromThoseThatItGivesASnapshot() {
    beginWithALongHistory();
    makeHistory();
    cutToAFraction(2, D);
    assertThat(fleet.server(D).metric("archive_edits_cut_total")).isPositive();
    assertThat(oldestStateOn(D)).as("a peer answers in its place").isZero();
    makeHistory();

    // Either peer may give the snapshot.
    for (ServerId server : List.of(E, F, E, F, E, F)) {
      fleet.wipe(server);
      recover();
      fleet.runUntil(fleet.server(server)::isReady);
      Submission own = fleet.planner("admin").send(new Request.Retention(board.name(), 0), server);
      assertThat(answerTo(own))
          .as("so no peer answers in its place")
          .hasFieldOrPropertyWithValue("oldestSeq", 1L);
      assertThat(oldestStateOn(server)).isZero();
    }
  }

  @Test
  void editsThatExpiredWhileAMemberWasAwayAreNoLoss() {
    beginWithALongHistory();
    retain(1);
    fleet.crash(F);
    makeHistory();
    pass(ofDays(3));
    confirmVia(D);
    fleet.runFor(ofSeconds(30));
    recover();

    for (ServerId server : List.of(F, D, E, F)) {
      fleet.runUntil(() -> fleet.servers().stream().allMatch(it -> it.isReady()));
      fleet.restart(F);
      fleet.runFor(ofSeconds(5));
      assertThat(status().lostHistory()).isEmpty();
      fleet.wipe(server.equals(F) ? D : server);
      recover();
    }
  }

  private void beginOnSmallDisks(ServerId... servers) {
    begin(THREE.withSmallSettings());
    for (ServerId server : servers) {
      fleet.server(server).folder().disks().forEach(disk -> disk.setCapacity(DISK_BYTES));
    }
  }

  /**
   * Makes edits until they keep failing, or the small disks cannot have them all, and gives the
   * last answer. A merge can free a little room after the first refusal.
   */
  private Answer fill() {
    Answer answer = attemptLargeEdit();
    while (answer instanceof Answer.Confirmed && board.seq() < TOO_MANY) {
      fleet.runFor(Duration.ofMillis(10));
      Answer next = attemptLargeEdit();
      if (!(next instanceof Answer.Confirmed)) {
        assertThat(next).asString().contains("the history has filled");
        fleet.runFor(ofSeconds(10));
        answer = attemptLargeEdit();
      }
    }
    fleet.runFor(ofSeconds(10));
    return answer;
  }

  private Answer attemptLargeEdit() {
    String[] ops = {book("c", "B1", 0, 5), annotateWithNoise("c", 3_500, board.seq()), cancel("c")};
    return answerTo(fleet.planner("omar").via(D).withAttempts(1).submit(board, ops));
  }

  private void cutToAFraction(int divisor, ServerId... servers) {
    for (ServerId server : servers) {
      var folder = fleet.server(server).disk().archive();
      folder.allow(folder.usedBytes() / divisor);
    }
    fleet.runFor(ofSeconds(30));
  }

  private long oldestStateOn(ServerId server) {
    Submission asked = fleet.planner("ines").send(new PastRequest.Reach(board.name()), server);
    fleet.runUntil(asked::isFinal);
    return requireNonNull(((Report.Retention) asked.lastAnswer()).oldestStateSeq());
  }

  private void retain(int days) {
    Submission order = fleet.planner("admin").send(new Request.Retention(board.name(), days), D);
    assertThat(answerTo(order)).hasFieldOrPropertyWithValue("retainDays", days);
  }

  private void pass(Duration time) {
    fleet.lapse(time.toNanos());
    fleet.servers().forEach(server -> server.setClock(time.toMillis()));
    fleet.runFor(ofSeconds(5));
  }
}
