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
import static tessera.sim.fleet.SimulatedFleet.H;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests draining, removing and resizing while boards are in use and servers crash. */
class DrainTest extends FleetScenario {
  @Test
  void noEditFailsAndNoWatcherMissesOneWhileTheSequencerIsDrained() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    var watch = fleet.planner("wanda").via(D).watch(board);
    var local = fleet.planner("lena").via(D).watch(board, OptionalLong.empty(), true);
    Stream.of(A, D, E, G).forEach(via -> keepEditing(board, via));

    order(new Command.Drain(D), B);
    assertThat(status(A).changes()).containsExactly(new Report.Progress("drain", "D", 1));
    awaitRoster(board, 3, D);

    assertNoEditFailed();
    assertThat(board.roster()).containsExactlyInAnyOrder(E, F, G);
    assertThat(replicasOn(D)).isZero();
    assertThat(status(A).changes()).isEmpty();
    assertThat(watch.isUpToDate()).isTrue();
    assertThat(local.events()).last().isEqualTo(new Event.Ended("north"));
  }

  @Test
  void noMoveIsAbortedByADrainAmongDistantServers() {
    begin(1, 5);
    List<SimulatedBoard> boards = makeBoards(6);
    List<ServerId> servers = List.of(A, B, C, D, E);
    for (long millis = 10; millis <= 80; millis += 10) { // A sudden rise would look like a failure.
      for (ServerId from : servers) {
        for (ServerId to : servers) {
          fleet.network().delay(from, to, from.equals(to) ? 0 : millis * 1_000_000);
        }
      }
      fleet.runFor(Duration.ofSeconds(2));
    }
    var moves = new ArrayList<Submission>();

    for (ServerId drained : List.of(D, E, A)) {
      beginAsking(new Command.Drain(drained), C);
      for (int i = 0; i < 300; i++) {
        var planner = fleet.planner("ines" + i % 30).via(servers.get(i % 5));
        moves.add(
            planner.submit(boards.get(i % 6).part(), boards.get((i + 1 + i / 6 % 5) % 6).part()));
        fleet.runFor(Duration.ofMillis(50));
      }
      order(new Command.Undrain(drained), C);
    }

    fleet.runUntil(() -> moves.stream().allMatch(Submission::isFinal));
    assertThat(moves.stream().flatMap(move -> move.answers().stream()))
        .filteredOn(it -> it instanceof Answer.Rejected || it.toString().contains("IN_DOUBT"))
        .isEmpty();
  }

  /**
   * The others part from it with a notice that says nothing of their work. An edit that comes in
   * the same turn finds a replica that is stalled, and knows of no member that works.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aLeaverThatHasJustBeenToldOfItsEndStillForwardsAnEdit(long seed) {
    begin(seed, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(D), B);
    fleet.runUntil(() -> board.hasView(D, E, F, G));
    // Or the directory would know a new route, and the edit would get a second chance.
    Stream.of(A, B, C)
        .forEach(to -> Stream.of(E, F, G).forEach(by -> fleet.network().delay(by, to, 50_000_000)));
    fleet.runUntil(() -> board.on(D).status() == Group.Status.STALLED);

    fleet.pause(D);
    fleet.runFor(Duration.ofMillis(20));
    var edit = fleet.planner("ines").via(D).withAttempts(1).submit(board);
    fleet.runFor(Duration.ofMillis(5));
    fleet.resume(D);
    fleet.runUntil(edit::isAnswered);

    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aNewcomerTakesALocalWatchBeforeTheDirectoryHasHeardThatItIsIn() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(D), B);
    fleet.runUntil(() -> board.hasView(D, E, F, G));
    fleet.network().partition(List.of(A, B, C));
    fleet.runFor(Duration.ofSeconds(5));

    var local = fleet.planner("lena").via(G).watch(board, OptionalLong.empty(), true);
    fleet.runFor(Duration.ofMillis(10));

    assertThat(local.isUpToDate()).isTrue();
  }

  @Test
  void aServerThatWasReplacedWhileItWasDownTakesNoLocalWatch() {
    restartAfterBeingReplaced(false);

    assertThat(watchLocally(F))
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> assertThat(invalid.reason()).isEqualTo(Answer.Invalid.Reason.NOT_A_REPLICA));
  }

  @Test
  void aServerThatCannotTellWhetherItWasReplacedRefusesALocalWatch() {
    restartAfterBeingReplaced(true);

    assertThat(watchLocally(F)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aRestartedMemberTakesALocalWatchWithTheDirectoryDown() {
    begin(1, 7);
    fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(A, B, C);
    fleet.restart(F);

    assertThat(watchLocally(F)).isInstanceOf(Answer.Watching.class);
  }

  private void restartAfterBeingReplaced(boolean isCutOff) {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(F);
    order(new Command.Remove(F), A);
    awaitRoster(board, 3, F);
    if (isCutOff) {
      fleet.isolate(F);
    }
    fleet.restart(F);
  }

  private Answer watchLocally(ServerId server) {
    var answers = new ArrayList<Answer>();
    fleet
        .server(server)
        .connect(() -> {})
        .orElseThrow()
        .watch("north", OptionalLong.empty(), true, answers::add, event -> {});
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }

  /** The drain takes about two seconds, and the crash falls ever later in it. */
  @ParameterizedTest
  @ValueSource(strings = {"A", "D", "E", "G", "ABC", "ABCDEFG"})
  void aDrainEndsWhoeverCrashesInTheMiddle(String victims) {
    ServerId[] crashed =
        victims.chars().mapToObj(c -> new ServerId(Character.toString(c))).toArray(ServerId[]::new);
    for (int millis = 0; millis < 2_000; millis += 130) {
      begin(millis, 7);
      var board = fleet.createBoard("north", D, E, F);
      confirm(board, D);

      order(new Command.Drain(D), B);
      fleet.runFor(Duration.ofMillis(millis));
      fleet.crash(crashed);
      fleet.runFor(Duration.ofMillis(millis % 3 * 700L));
      fleet.restart(crashed);

      awaitRoster(board, 3, D);
      fleet.settle();
      await(() -> replicasOn(D) == 0 && status(A).moving() == 0);
    }
  }

  @Test
  void aMoveToAServerThatIsDeadGoesElsewhere() {
    begin(2, 7);
    var board = fleet.createBoard("north", D, E, F);
    fleet.crash(G);

    order(new Command.Drain(D), B);
    await(() -> status(B).moves().stream().anyMatch(move -> move.target().contains(G)));
    awaitRoster(board, 3, D, G);
  }

  /** F's last status names G as a newcomer for good. */
  @Test
  void aDrainDoesNotWaitForALearnerThatOnlyADeadMemberHasInvited() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(D), A);
    fleet.runUntil(() -> board.isOn(G));
    fleet.server(G).stallDisk(true); // It must not join before F dies.
    fleet.runFor(Duration.ofMillis(200));
    fleet.crash(F);
    fleet.runFor(Duration.ofSeconds(2));
    order(new Command.Undrain(D), A);
    order(new Command.Drain(G), A);
    fleet.runFor(Duration.ofSeconds(2));
    fleet.server(G).stallDisk(false);
    assertThat(board.roster()).doesNotContain(G);

    await(() -> !board.isOn(G));
  }

  /** The members' report is late, so the directory cancels a move that they have carried out. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerIsNotShownAsEmptyWhileACancelledMoveHasMadeItAMember(boolean isRemoved) {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(D), A);
    fleet.runUntil(() -> board.isOn(G));
    fleet.runFor(Duration.ofMillis(60));
    Stream.of(A, B, C)
        .forEach(seed -> Stream.of(D, E, F).forEach(member -> fleet.network().cut(seed, member)));
    fleet.runUntil(() -> board.hasView(D, E, F, G));

    order(isRemoved ? new Command.Remove(G) : new Command.Drain(G), G);

    for (int polls = 0; polls < 20; polls++) {
      Report.Fleet status = status(G);
      if (board.roster().contains(G)) {
        assertThat(status.servers()).anyMatch(each -> each.name().equals(G) && each.replicas() > 0);
      }
      fleet.runFor(Duration.ofMillis(50));
    }
    fleet.heal();
    awaitRoster(board, 3, D, G);
    await(
        () ->
            status(A).servers().stream()
                .noneMatch(each -> each.name().equals(G) && each.replicas() > 0));
  }

  @Test
  void membersThatAreCutOffFromTheDirectoryAdmitNoServerThatWasShownAsEmpty() {
    begin(1, 7);
    var board = fleet.createBoard("north", D, E, F);
    cutBetween(List.of(G), List.of(D, E, F));
    order(new Command.Drain(D), A);
    fleet.runFor(Duration.ofMillis(200));
    cutBetween(List.of(A, B, C), List.of(D, E, F));
    order(new Command.Drain(G), A);
    fleet.runFor(CALM);
    boolean wasShownAsEmpty = isShownAsEmpty(G, A);

    Stream.of(D, E, F).forEach(member -> fleet.network().repair(G, member));
    fleet.runFor(Duration.ofSeconds(30));

    assertThat(wasShownAsEmpty && board.roster().contains(G))
        .as("a server that was shown as empty has become a member")
        .isFalse();
  }

  @Test
  void aMemberIsNotShownAsEmptyByAServerWhoseCopyOfTheDirectoryLags() {
    begin(1, 8, H);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Drain(D), A);
    fleet.runUntil(() -> board.roster().contains(G));
    cutBetween(List.of(A, B, C), List.of(D, E, F)); // The members have yet to report that.
    order(new Command.Drain(G), A);
    fleet.restart(H);
    fleet.runUntil(() -> fleet.server(H).directory().position(G) != null);
    Stream.of(A, B, C).forEach(seed -> fleet.network().hold(seed, H));
    Stream.of(A, B, C)
        .forEach(
            seed -> Stream.of(D, E, F).forEach(member -> fleet.network().repair(seed, member)));
    fleet.runUntil(() -> fleet.server(G).directory().replicasOn(G) > 0);
    cutBetween(List.of(A, B, C), List.of(D, E, F)); // This keeps G on the roster.

    boolean isShownAsEmpty = isShownAsEmpty(G, H);

    assertThat(isShownAsEmpty && board.roster().contains(G))
        .as("a member is shown as empty")
        .isFalse();
  }

  /** This is what {@code drain} and {@code remove} wait for. */
  private boolean isShownAsEmpty(ServerId server, ServerId via) {
    return status(via).servers().stream()
        .noneMatch(each -> each.name().equals(server) && each.replicas() > 0);
  }

  private void cutBetween(List<ServerId> some, List<ServerId> others) {
    some.forEach(one -> others.forEach(other -> fleet.network().cut(one, other)));
  }

  @Test
  void anUndrainedServerIsGivenBoardsAgain() {
    begin(3, 6);
    List<SimulatedBoard> boards = makeBoards(8);
    order(new Command.Drain(D), A);
    await(() -> replicasOn(D) == 0);

    order(new Command.Undrain(D), A);

    await(() -> boards.stream().filter(board -> board.roster().contains(D)).count() >= 3);
  }

  @Test
  void aRemovedServerThatComesBackWithItsDiskOnlyEmptiesIt() {
    begin(4, 7);
    var board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.crash(D);
    order(new Command.Remove(D), A);
    awaitRoster(board, 3, D);
    long view = board.on(E).view().number();
    keepEditing(board, E);

    fleet.restart(D);
    await(() -> replicasOn(D) == 0);
    confirm(board, D);
    fleet.runFor(CALM.multipliedBy(2));

    assertNoEditFailed();
    assertThat(board.on(E).view().number()).isEqualTo(view);
    assertThat(replicasOn(D)).isZero();
    assertThat(fleet.server(D).isReady()).isFalse();
    assertThat(fleet.server(A).listedServers()).noneMatch(server -> server.id().equals(D));
  }

  @Test
  void aBoardGrowsToSevenAndShrinksAgainWhileItIsEdited() {
    begin(5, 7);
    var board = fleet.createBoard("north", D, E, F);
    Stream.of(A, D, G).forEach(via -> keepEditing(board, via));

    order(new Command.Resize("north", 7), A);
    awaitRoster(board, 7);
    order(new Command.Resize("north", 3), G);
    awaitRoster(board, 3);

    assertNoEditFailed();
  }

  @Test
  void aResizeOutlivesARestartOfEverything() {
    begin(6, 7);
    var board = fleet.createBoard("north", D, E, F);
    order(new Command.Resize("north", 7), A);
    fleet.runUntil(() -> board.roster().size() == 5);

    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));

    awaitRoster(board, 7);
    fleet.settle();
  }

  @Test
  void aPutAfterAResizeFindsTheBoardByEitherCountAndChangesNothing() {
    begin(7, 7);
    var board = makeBoards(1).get(0);
    order(new Command.Resize("b0", 5), A);
    awaitRoster(board, 5);

    assertThat(ask(put(3), A)).isEqualTo(new Answer.Created(false));
    assertThat(ask(put(5), A)).isEqualTo(new Answer.Created(false));
    assertThat(ask(put(7), A)).isInstanceOf(Answer.Invalid.class);
    fleet.runFor(CALM);
    assertThat(board.roster()).hasSize(5);
  }

  @Test
  void commandsThatCannotWorkSayWhy() {
    begin(8, 6);
    fleet.createBoard("north", D, E, F);
    assertTurnedDown(new Command.Drain(G), A, Answer.Invalid.Reason.NO_SUCH_SERVER, "G");
    assertTurnedDown(new Command.Resize("west", 5), A, Answer.Invalid.Reason.NO_SUCH_BOARD, "west");
    assertTurnedDown(
        new Command.Resize("north", 7), A, Answer.Invalid.Reason.NOT_POSSIBLE, "6 are up");

    fleet.crash(E, F);
    fleet.runFor(Duration.ofSeconds(1));

    assertTurnedDown(
        new Command.Remove(D),
        D,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "north has no majority without [E, F]");
    assertThat(fleet.directory().roster()).containsExactly(A, B, C);
  }

  private static Request put(int replicas) {
    return new Request.CreateBoard(
        "b0", "berth-plan", replicas, "", List.of(), Ops.INIT.getBytes(UTF_8));
  }

  @Test
  void aServerThatABoardIsAboutToNeedIsNotDrained() {
    begin(9, 5);
    fleet.createBoard("north", A, B, C, D);
    order(new Command.Drain(D), A);

    assertTurnedDown(
        new Command.Drain(E), A, Answer.Invalid.Reason.NOT_POSSIBLE, "needs 4 servers");
    fleet.settle();
  }
}
