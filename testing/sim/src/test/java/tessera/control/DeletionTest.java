package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

class DeletionTest extends FleetScenario {
  @Test
  void aDeletedBoardIsErasedItsWatchersAreToldAndNoServerFindsIt() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    var watch = fleet.planner("wanda").via(G).watch(board);
    fleet.runUntil(watch::isUpToDate);

    order(new Command.Delete("north"), A);

    fleet.serverIds().forEach(this::assertGoneOn);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(replicasOn(D) + replicasOn(E) + replicasOn(F)).isZero();
    assertThat(watch.events()).last().isEqualTo(new Event.Ended("north"));
  }

  @Test
  void aDeletionSucceedsAgainThroughEveryServerAndThatOfAnUnknownBoardDoesNot() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    order(new Command.Delete("north"), A);

    fleet.serverIds().forEach(via -> order(new Command.Delete("north"), via));

    assertTurnedDown(new Command.Delete("south"), A, Answer.Invalid.Reason.NO_SUCH_BOARD, "south");
  }

  @Test
  void theNameOfABoardThatIsDeletedWhileItIsFoundedIsRetired() {
    begin(1, 7);
    fleet.pause(D, E, F);
    assertThat(ask(put(), A)).isInstanceOf(Answer.Unknown.class);

    order(new Command.Delete("north"), A);
    fleet.resume(D, E, F);

    fleet.serverIds().forEach(via -> order(new Command.Delete("north"), via));
    assertTurnedDown(put(), B, Answer.Invalid.Reason.NOT_POSSIBLE, "was deleted");
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(replicasOn(D) + replicasOn(E) + replicasOn(F)).isZero();
  }

  @Test
  void aMajorityThatIsCutOffFromTheDirectoryConfirmsNothingOnceTheBoardIsGone() {
    begin(2, 7);
    var board = fleet.createBoard("north", D, E, F);
    for (ServerId seed : List.of(A, B, C)) {
      Stream.of(E, F, G).forEach(server -> fleet.network().cut(seed, server));
    }

    order(new Command.Delete("north"), A);
    Stream.of(E, F, G).forEach(via -> keepEditing(board, via));
    fleet.runFor(Duration.ofSeconds(5));

    stopEditing();
    assertThat(replicasOn(E) + replicasOn(F)).isEqualTo(2);
    assertThat(edits).noneMatch(Submission::isConfirmed);
  }

  /** East is the decider, as it is first by name. */
  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void movesUnderWayEndWholeAndLeaveNoDoubtWhicheverSideIsDeleted(String doomed) {
    for (int seed = 0; seed < 12; seed++) {
      begin(seed, 7);
      var east = fleet.createBoard("east", D, E, F);
      var west = fleet.createBoard("west", A, B, G);
      var partner = doomed.equals("east") ? west : east;
      fleet.planner("admin").send(new Command.Delete(doomed), C);
      for (int i = 0; i < 40; i++) {
        fleet.planner("ines").withAttempts(1).submit(east.part(), west.part());
        fleet.runFor(Duration.ofMillis(2));
        if (i == 3 * seed) {
          fleet.restart(seed % 2 == 0 ? D : G);
        }
      }

      await(
          () -> fleet.servers().stream().mapToLong(server -> server.metric("replicas")).sum() == 6);
      await(
          () ->
              fleet.servers().stream().allMatch(server -> server.metric("multi_board_open") == 0));
      assertThat(partner.appliedEdits())
          .containsExactlyInAnyOrderElementsOf((partner == east ? west : east).appliedEdits());
      confirm(partner, C);
    }
  }

  @Test
  void aHoldWhoseDeciderIsDeletedBeforeItHearsIsReleased() {
    begin(3, 9);
    var east = fleet.createBoard("east", D, E, F);
    var west = fleet.createBoard("west", G, SimulatedFleet.H, SimulatedFleet.I);
    fleet.planner("ines").withAttempts(1).submit(east.part(), west.part());
    // Any member may be the one that sends the vote, and none does before it holds.
    List<ServerId> voters = west.roster();
    fleet.runUntil(
        () -> voters.stream().anyMatch(voter -> !west.on(voter).replica().holds().isEmpty()));
    fleet.network().partition(voters);
    fleet.restart(D);
    fleet.runUntil(() -> west.on(G).replica().isInDoubt());
    assertThat(east.seq()).isZero();

    order(new Command.Delete("east"), A);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.network().heal();

    fleet.runUntil(() -> west.on(G).replica().holds().isEmpty());
    assertThat(west.seq()).isZero();
  }

  @Test
  void aDeciderThatHasCommittedIsDeletedOnlyOnceItsPartnerHasApplied() {
    begin(3, 9);
    var east = fleet.createBoard("east", D, E, F);
    var west = fleet.createBoard("west", G, SimulatedFleet.H, SimulatedFleet.I);
    fleet.planner("ines").withAttempts(1).submit(east.part(), west.part());
    fleet.runUntil(() -> east.replicas().stream().anyMatch(it -> !it.holds().isEmpty()));
    fleet.network().partition(west.roster());
    fleet.runUntil(() -> east.seq() == 1);
    fleet.restart(D);
    fleet.runUntil(() -> west.on(G).replica().isInDoubt());

    assertThat(ask(new Command.Delete("east"), A)).isInstanceOf(Answer.Unknown.class);
    fleet.network().heal();

    await(() -> replicasOn(D) + replicasOn(E) + replicasOn(F) == 0);
    assertThat(west.seq()).isOne();
  }

  @Test
  void aMemberThatWasDownErasesItsCopyWhenItReturns() {
    begin(4, 7);
    confirm(fleet.createBoard("north", D, E, F), D);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(F);
    order(new Command.Delete("north"), A);

    fleet.restart(F);

    await(() -> replicasOn(F) == 0);
    assertGoneOn(F);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerMemberKeepsOneTombstoneAndOnlyWhileTheBoardLives(boolean sleeps) {
    begin(4, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(F), A);
    awaitRoster(board, 3, F);
    await(() -> fleet.server(F).metric("tombstones") == 1);
    fleet.runFor(Duration.ofSeconds(1));
    if (sleeps) {
      fleet.crash(F);
    }

    order(new Command.Delete("north"), A);
    fleet.server(F).start();

    await(() -> fleet.server(F).metric("tombstones") == 0);
  }

  @Test
  void aDeletionEndsWheneverEverythingCrashes() {
    for (int millis = 0; millis < 200; millis += 15) {
      begin(millis, 6);
      confirm(fleet.createBoard("north", D, E, F), D);
      fleet.planner("admin").send(new Command.Delete("north"), A);
      fleet.runFor(Duration.ofMillis(millis));

      fleet.restart(fleet.serverIds().toArray(ServerId[]::new));

      await(() -> fleet.server(D).isReady());
      await(() -> replicasOn(D) + replicasOn(E) + replicasOn(F) == 0);
      assertGoneOn(D);
    }
  }

  @Test
  void aRepeatedPutNeedsNoDirectoryAndIsNotFooledByAnOldMirror() {
    begin(5, 7);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));
    Request put = put();

    fleet.pause(A, B, C);
    assertThat(ask(put, G)).isEqualTo(new Answer.Created(false));
    fleet.resume(A, B, C);

    for (ServerId seed : List.of(A, B, C)) {
      Stream.of(E, F, G).forEach(server -> fleet.network().cut(seed, server));
    }
    fleet.runFor(Duration.ofSeconds(3));
    order(new Command.Delete("north"), A);
    assertThat(ask(put, G)).isNotInstanceOf(Answer.Created.class);
  }

  @Test
  void aNameIsNeverUsedAgainSoAnOldSeqFindsNoBoard() {
    begin(8, 6);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.runUntil(fleet.requestDeletion(board, B)::isFinal);
    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.foundCluster();

    for (ServerId via : fleet.serverIds()) {
      assertTurnedDown(put(), via, Answer.Invalid.Reason.NOT_POSSIBLE, "was deleted");
    }

    for (Request old :
        List.of(
            new Request.Read("north", OptionalLong.of(1)), new Request.History("north", 0, 9))) {
      assertThat(ask(old, D)).isInstanceOf(Answer.Invalid.class);
    }
  }

  @Test
  void anImpatientPutIsTurnedDownThoughItNamesADrainedServer() {
    begin(9, 7);
    fleet.runUntil(fleet.requestDeletion(fleet.createBoard("north", D, E, F), B)::isFinal);
    order(new Command.Drain(D), A);

    Submission put =
        fleet.planner("omar").withTimeout(Duration.ofMillis(100)).withAttempts(1).send(put(), A);
    fleet.runUntil(put::isAnswered);

    assertThat(put.lastAnswer()).isInstanceOf(Answer.Invalid.class);
  }

  private static Request put() {
    return new Request.CreateBoard(
        "north", "berth-plan", 3, "", List.of(D, E, F), Ops.INIT.getBytes(UTF_8));
  }

  private void assertGoneOn(ServerId server) {
    assertThat(ask(new Request.Read("north", OptionalLong.empty()), server))
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> assertThat(invalid.reason()).isEqualTo(Answer.Invalid.Reason.NO_SUCH_BOARD));
  }
}
