package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupSettings;
import tessera.group.api.View;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.RarePath;

/**
 * Regression tests for faults that break no safety promise, but that once blocked a group
 * permanently.
 */
class ProgressTest {
  private final SimulatedFleet fleet =
      SimulatedFleet.withSeed(1, FleetLayout.of(6).withSmallSettings());

  @Test
  void aDistantServerRejoinsAndThenTheViewsStopChanging() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    fleet.crash(F);
    for (ServerId near : List.of(D, E)) {
      fleet.network().delay(near, F, Duration.ofMillis(100).toNanos());
      fleet.network().delay(F, near, Duration.ofMillis(100).toNanos());
    }

    fleet.restart(F);
    fleet.runUntil(() -> board.hasView(D, E, F));

    View rejoined = board.on(F).view();
    fleet.runFor(Duration.ofSeconds(5));
    assertThat(board.on(D).view()).isEqualTo(rejoined);
  }

  @Test
  void aTokenIsNotLostWithATakerWhoseDiskFillsAsItIsPassed() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    SimulatedBoard filler = fleet.createBoard("filler", A, B, D);
    fleet.restart(D);
    // Which of the two takes over is a race, and no part of this scenario.
    fleet.runUntil(() -> board.hasSequencer(E) || board.hasSequencer(F));
    ServerId passer = board.hasSequencer(E) ? E : F;

    // The preferred sequencer runs out of disk space while the token is returning to it.
    fleet.runUntil(() -> D.equals(board.on(passer).replica().group().sequencer()));
    fleet.network().hold(E, D);
    fleet.network().hold(F, D);
    fill(filler, D);
    fleet.network().heal();

    Submission edit = fleet.planner("ines").via(passer).submit(board);
    // Half a second on, the rule for a starved sequencer would rescue the board as well.
    fleet.runFor(Duration.ofMillis(100));
    assertThat(edit.isConfirmed()).isTrue();
    assertThat(isFull(D)).isTrue();
  }

  @Test
  void aTakerThatHasUsedTheTokenIsNotReplacedWhenItsDiskFills() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    SimulatedBoard busy = fleet.createBoard("busy", A, B, D);
    fleet.restart(D);
    fleet.runUntil(() -> board.hasSequencer(E) || board.hasSequencer(F));
    ServerId passer = board.hasSequencer(E) ? E : F;
    fleet.runUntil(() -> D.equals(board.on(passer).replica().group().sequencer()));
    long proposed = viewsProposed();

    // D orders an edit before it has synced the pass, and hears of nobody who could take over.
    fleet.server(D).disk().stallWrites(true);
    fleet.runUntil(() -> D.equals(board.on(D).replica().group().sequencer()));
    fleet.network().hold(E, D);
    fleet.network().hold(F, D);
    fleet.planner("ines").via(D).submit(board);
    fleet.server(D).fillDisk(true);
    for (int edit = 0; edit < 20; edit++) {
      fleet.runUntil(
          fleet.planner("bulk").via(A).submit(busy, Ops.annotate("none", 3_000))::isFinal);
    }
    fleet.runFor(Duration.ofMillis(110));

    assertThat(busy.on(D).replica().group().hasRoom()).isFalse();
    assertThat(viewsProposed()).isEqualTo(proposed);
    fleet.server(D).disk().stallWrites(false);
    fleet.heal();
    fleet.settle();
  }

  @Test
  void aBoardCanBeReadThoughFullDisksHaveLeftAnEditHalfLogged() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    SimulatedBoard fillerOfE = fleet.createBoard("filler-e", A, B, E);
    SimulatedBoard fillerOfF = fleet.createBoard("filler-f", A, B, F);
    fill(fillerOfE, E);

    // The sequencer takes an edit before it hears that F is full too.
    fleet.network().hold(F, D);
    fill(fillerOfF, F);
    Submission edit = fleet.planner("ines").withAttempts(1).submit(board);
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().heal();

    Submission read = fleet.planner("omar").read(board);
    fleet.runUntil(read::isFinal);
    assertThat(read.seq()).isZero();
    assertThat(edit.isConfirmed()).isFalse();

    fleet.heal();
    fleet.runUntil(() -> board.seq() == 1);
  }

  @Test
  void whenAllDisksAreFullEveryMemberSaysSoThoughAnEditIsHalfLogged() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    SimulatedBoard fillerOfD = fleet.createBoard("filler-d", A, B, D);
    SimulatedBoard fillerOfE = fleet.createBoard("filler-e", A, B, E);
    SimulatedBoard fillerOfF = fleet.createBoard("filler-f", A, B, F);
    fill(fillerOfE, E);

    // F hears of an edit that it cannot log, so its own replica refuses for lack of a majority.
    fleet.network().hold(F, D);
    fill(fillerOfF, F);
    fleet.planner("ines").via(D).withAttempts(1).submit(board);
    fleet.runFor(Duration.ofMillis(10));
    fleet.network().heal();
    fill(fillerOfD, D);
    fleet.runFor(Duration.ofSeconds(3));

    for (ServerId member : List.of(D, E, F)) {
      Submission edit = fleet.planner("ada").via(member).withAttempts(1).submit(board);
      Submission read = fleet.planner("omar").via(member).read(board);
      fleet.runUntil(() -> edit.isAnswered() && read.isFinal());
      assertThat(edit.lastAnswer()).as("via %s", member).asString().contains("disks are full");
      assertThat(read.seq()).isZero();
    }

    fleet.heal();
    fleet.runUntil(() -> board.seq() == 1);
  }

  @Test
  void aMemberThatReachesOnlyItsSequencerDoesNotSitOnReads() {
    SimulatedBoard board = fleet.createBoard("north", A, B, C, D, E);
    List.of(C, D, E).forEach(other -> fleet.network().cut(B, other));
    fleet.runFor(Duration.ofSeconds(1));

    // B hears of every edit, but cannot ask a majority how far it has come.
    Submission read = fleet.planner("omar").via(B).withAttempts(1).read(board);
    fleet.runFor(Duration.ofMillis(100));

    assertThat(read.isFinal()).isTrue();
  }

  /** Seed 5016739. C reaches a majority, but neither the sequencer nor a member that does. */
  @Test
  void aReadIsServedThroughMembersThatReachOnlyTheirSequencer() {
    SimulatedBoard board = fleet.createBoard("north", A, B, C, D, E);
    fleet.crash(E);
    fleet.network().cut(A, C);
    fleet.network().cut(B, D);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(board.hasView(A, B, D)).isTrue();
    Submission edit = fleet.planner("ana").via(A).submit(board);
    fleet.runUntil(edit::isFinal);

    Submission read = fleet.planner("omar").via(C).withAttempts(1).read(board);
    fleet.runUntil(read::isAnswered);

    assertThat(read.lastAnswer()).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aSequencerThatHasJustLostItsMajorityGrantsNoRead() {
    SimulatedBoard board = fleet.createBoard("north", A, B, C, D, E);
    List.of(C, D, E).forEach(other -> fleet.network().cut(B, other));
    fleet.runFor(Duration.ofSeconds(1));
    Submission granted = fleet.planner("omar").via(B).read(board);
    fleet.runFor(Duration.ofMillis(100));
    assertThat(granted.isFinal()).isTrue();

    fleet.network().partition(List.of(A, B));
    Submission read = fleet.planner("omar").via(B).withAttempts(1).read(board);
    fleet.runUntil(read::isAnswered);

    assertThat(read.lastAnswer()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void twoReplicasThatDifferLetALaggingThirdCatchUpToJudgeThem() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    fleet.crash(F);
    for (int i = 0; i < 2 * GroupSettings.small().longestTail(); i++) {
      fleet.runUntil(fleet.planner("ines").submit(board)::isConfirmed);
    }
    board.on(E).replica().tamper();
    fleet.planner("ines").submit(board);
    fleet.runUntil(
        () ->
            board.on(D).status() == Group.Status.DIVERGED
                && board.on(E).status() == Group.Status.DIVERGED);

    fleet.restart(F);
    fleet.settle();
    assertThat(fleet.server(E).count(RarePath.REPLICAS_REBUILT)).isOne();
  }

  @Test
  void aSequencerWhoseBareMajorityHasAFullDiskGivesWayAndDoesNotGetTheTokenBack() {
    SimulatedBoard board = beginWithDReachingOnlyEAndAFullF();

    assertThat(confirmsWithin(Duration.ofSeconds(2), board, E)).isTrue();

    fleet.runFor(Duration.ofSeconds(20));
    long views = fleet.count(RarePath.VIEWS_PROPOSED);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(fleet.count(RarePath.VIEWS_PROPOSED)).isEqualTo(views);
    assertThat(confirmsWithin(Duration.ofMillis(50), board, E)).isTrue();
  }

  @Test
  void aViewWhoseBareMajorityHasAFullDiskGoesOnWhenTheMembersThatItDroppedReturn() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F, B, C);
    fill(fleet.createBoard("filler", A, B, F), F);
    fleet.runUntil(fleet.planner("ines").via(D).submit(board)::isConfirmed);
    fleet.crash(B, C);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(confirmsWithin(Duration.ofSeconds(1), board, E)).isFalse();

    fleet.restart(B, C);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(isFull(F)).isTrue();
    assertThat(confirmsWithin(Duration.ofSeconds(1), board, E)).isTrue();
  }

  @Test
  void aNewViewThatNeedsAFullDiskToFlushGoesOnWhenAnotherMemberReturns() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F, B, C);
    fill(fleet.createBoard("filler", A, B, F), F);
    for (int i = 0; i < 100; i++) {
      fleet.runUntil(fleet.planner("ines").via(D).submit(board)::isConfirmed);
    }
    fleet.crash(D, C);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(confirmsWithin(Duration.ofSeconds(1), board, E)).isFalse();

    fleet.restart(D, C);
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(isFull(F)).isTrue();
    assertThat(confirmsWithin(Duration.ofSeconds(1), board, E)).isTrue();
  }

  @Test
  void aSequencerThatLacksRoomIsLeftAloneIfNobodyCouldDoBetter() {
    SimulatedBoard board = beginWithDReachingOnlyEAndAFullF();
    fleet.crash(B, C);
    View view = board.on(D).view();

    fleet.runFor(Duration.ofSeconds(10));

    assertThat(board.on(D).view()).isEqualTo(view);
    fleet.runUntil(fleet.planner("ines").via(D).read(board)::isFinal);
  }

  private SimulatedBoard beginWithDReachingOnlyEAndAFullF() {
    SimulatedBoard board = fleet.createBoard("north", D, E, F, B, C);
    fill(fleet.createBoard("filler", A, B, F), F);
    fleet.network().cut(D, B);
    fleet.network().cut(D, C);
    return board;
  }

  private boolean confirmsWithin(Duration time, SimulatedBoard board, ServerId via) {
    Submission edit =
        fleet.planner("ines").via(via).withTimeout(time).withAttempts(1).submit(board);
    fleet.runUntil(edit::isAnswered);
    return edit.isConfirmed();
  }

  /** Takes away the server's free space, and uses up its spare segments through another board. */
  private void fill(SimulatedBoard filler, ServerId server) {
    fleet.server(server).fillDisk(true);
    while (!isFull(server)) {
      fleet.runUntil(fleet.planner("bulk").submit(filler, Ops.annotate("none", 1000))::isFinal);
    }
    fleet.runFor(Duration.ofMillis(100)); // Its groups hear of it on the next tick.
  }

  private long viewsProposed() {
    return fleet.servers().stream().mapToLong(each -> each.count(RarePath.VIEWS_PROPOSED)).sum();
  }

  private boolean isFull(ServerId server) {
    return fleet.server(server).metric("log_disk_full") == 1;
  }
}
