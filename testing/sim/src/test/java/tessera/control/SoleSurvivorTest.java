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
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedDisk;

/**
 * Tests which copy speaks for a board after an accepted loss, when disks and servers come back. The
 * checkers know one order for each board, so the scenarios with two check for themselves.
 */
class SoleSurvivorTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);
  private static final Duration AGES = Duration.ofSeconds(20);

  private int edited;

  @Test
  void anOldDiskOfASoleSurvivorConfirmsNothingAndRejoins() {
    SimulatedBoard board = goOnFromF();
    SimulatedDisk.Image alone = fleet.server(F).disk().image();
    fleet.restart(D, E);
    awaitRoster(board, 3);
    confirm(board, A);
    fleet.settle();

    fleet.crash(F);
    fleet.server(F).restoreDisk(alone);
    fleet.network().partition(List.of(F));
    fleet.restart(F);
    fleet.runFor(NOTICED);
    var edit = fleet.planner("omar").via(F).withAttempts(1).submit(board);
    fleet.runUntil(edit::isAnswered);

    assertThat(edit.lastAnswer()).isInstanceOf(Answer.Refused.class);
    fleet.network().heal();
    fleet.runUntil(board::isCaughtUp);
  }

  @Test
  void aSoleSurvivorThatRestartsGoesOnOnceItIsVouchedFor() {
    SimulatedBoard board = goOnFromF();
    fleet.restart(F);
    fleet.runFor(NOTICED);
    assertThat(status(A).troubles()).extracting(Report.Trouble::board).containsExactly("north");

    order(new Command.Vouch(F, "north", true), A);

    confirm(board, A);
    awaitRoster(board, 3);
  }

  @Test
  void aSoleSurvivorDoesNotApplyAnEditFromLongAgo() {
    goOnFromF();
    long longAgo = fleet.server(F).wallMillis() - Duration.ofMinutes(6).toMillis();

    assertThat(ask(addition("late", longAgo), F)).isInstanceOf(Answer.Refused.class);
  }

  /** C holds the directory too, and its era is the highest that a roster of three allows. */
  @ParameterizedTest
  @ValueSource(strings = {"accept-loss", "vouch", "accept-loss, all restart", "vouch, not removed"})
  void aFormerSoleSurvivorThatReturnsRollsNothingBack(String story) {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    add("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    add("alone", C);
    fleet.crash(C);
    fleet.restart(A, B);
    fleet.runFor(NOTICED);
    if (story.startsWith("vouch")) {
      order(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
      order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);
    } else {
      order(new Command.AcceptLoss(List.of(C), Command.ALL_BOARDS, true), A);
    }
    fleet.addServer();
    await(() -> fleet.server(D).service().isReady());
    if (!story.endsWith("not removed")) {
      order(new Command.Remove(C), A);
    }
    fleet.runFor(Duration.ofSeconds(10));
    add("after", A);

    if (story.endsWith("all restart")) {
      fleet.restart(A, B, D);
    }
    fleet.restart(C);
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", "after").doesNotContain("alone");
    }
    assertThat(fleet.server(C).metric("set_aside_copies")).isEqualTo(2);
    assertThat(status(C).servers())
        .hasSize(4)
        .filteredOn(server -> !server.state().equals("removed"))
        .hasSize(story.endsWith("not removed") ? 4 : 3);
  }

  @Test
  void aSoleSurvivorThatWasReplacedByServersThatHadOnlyPausedRollsNothingBack() {
    beginUnchecked(6);
    SimulatedBoard board = fleet.requestBoard("north", 3, List.of());
    await(board::isCreated);
    add("before", A);
    fleet.runFor(NOTICED);
    List<ServerId> roster = board.roster();
    ServerId survivor = roster.get(2);
    List<ServerId> others = fleet.serverIds().stream().filter(id -> !id.equals(survivor)).toList();
    fleet.network().partition(List.of(survivor));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(others, "north", true), survivor);
    fleet.runFor(NOTICED);
    fleet.crash(survivor);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(60));
    add("after", roster.get(0));

    fleet.restart(survivor);
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", "after");
    }
  }

  @Test
  void aSoleSurvivorKeepsItsEditsIfThoseThatReplacedItHaveConfirmedNone() {
    beginUnchecked(6);
    SimulatedBoard board = fleet.requestBoard("north", 3, List.of());
    await(board::isCreated);
    add("before", A);
    fleet.runFor(NOTICED);
    ServerId survivor = board.roster().get(2);
    List<ServerId> others = fleet.serverIds().stream().filter(id -> !id.equals(survivor)).toList();
    fleet.network().partition(List.of(survivor));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(others, "north", true), survivor);
    fleet.runFor(NOTICED);
    add("alone", survivor);
    fleet.crash(survivor);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(60));

    fleet.restart(survivor);
    fleet.runFor(AGES);
    ask(new Command.Vouch(survivor, "north", true), A);
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", "alone");
    }
  }

  @Test
  void survivorsThatWereRemovedRollNothingBack() {
    beginUnchecked(10);
    fleet.createBoard("north", D, E, F, G, H);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(G, H));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(status(G).silent(), "north", true), G);
    fleet.runFor(NOTICED);
    order(new Command.Remove(G), A);
    order(new Command.Remove(H), A);
    fleet.runFor(AGES);
    add("after", D);

    fleet.network().heal();
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", "after");
    }
  }

  /** No server is on a roster of both sides, and each side takes the other's servers for down. */
  @Test
  void twoSidesThatShareNoServerMeetOnAWholeNetwork() {
    beginUnchecked(7);
    fleet.createBoard("north", D, E, F);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(B, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(B, E, F), Command.ALL_BOARDS, true), D);
    fleet.runFor(AGES.multipliedBy(2));
    add("first", D);
    fleet.crash(A, C, D, G);
    fleet.restart(B, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, C, D, G), Command.ALL_BOARDS, true), B);
    fleet.runFor(AGES.multipliedBy(2));
    add("second", E);
    fleet.crash(B, E, F);
    fleet.restart(A, C, D, G);
    fleet.runFor(AGES);

    fleet.restart(B, E, F);
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).as("through %s", via).contains("before", "second");
    }
  }

  /** A accepts three losses and C one, so that both sides reach era 3. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSidesInOneEraMeet(boolean isCChosenLast) {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    add("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(B);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    for (ServerId side : isCChosenLast ? List.of(A, A, A, C) : List.of(C, A, A, A)) {
      fleet.restart(side);
      fleet.runFor(NOTICED);
      // By commands, A's rosters would have to grow and be lost again each time.
      for (ObservedReplica replica : fleet.server(side).replicas()) {
        fleet.server(side).inNextTurn(() -> replica.group().acceptLoss(List.of(side), 0));
      }
      fleet.runFor(NOTICED);
    }
    add("west", A);
    add("east", C);
    fleet.runFor(AGES);

    fleet.network().heal();
    fleet.runFor(AGES);
    fleet.restart(B);
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", isCChosenLast ? "east" : "west");
      assertThat(fleet.server(via).service().isReady()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"vouch", "accept-loss"})
  void aRescueGoesOnFromTheLaterChoiceThoughAFormerSoleSurvivorHasReturned(String rescue) {
    goOnFromCAndThenFromAAndB();
    fleet.restart(A, B, C);
    fleet.runFor(NOTICED);

    assertTurnedDown(
        new Command.Vouch(C, Command.ALL_BOARDS, true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "has since gone on without the copy on C");
    if (rescue.equals("vouch")) {
      order(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
      order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);
    } else {
      fleet.crash(B);
      fleet.runFor(NOTICED);
      order(new Command.AcceptLoss(List.of(B), Command.ALL_BOARDS, true), C);
      fleet.restart(B);
    }
    fleet.runFor(AGES);

    for (ServerId via : fleet.serverIds()) {
      assertThat(stateVia(via)).contains("before", "after").doesNotContain("alone");
    }
  }

  @Test
  void aRemovalThatIsCarriedOutLateDoesNotOutrankALossThatWasAcceptedSince() {
    beginUnchecked(9);
    fleet.createBoard("north", D, E, F, G, H);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.pause(D, E, F, G);
    order(new Command.Remove(G), A);
    fleet.network().partition(List.of(H));
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(status(H).silent(), "north", true), H);
    fleet.runFor(NOTICED);
    add("survivor", H);
    fleet.resume(D, E, F, G);
    fleet.runFor(Duration.ofSeconds(10));

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(stateVia(A)).contains("before", "survivor");
  }

  /** C was vouched for last, but by a clock that is a minute behind. */
  @ParameterizedTest
  @ValueSource(strings = {"B returns", "A is chosen", "C is chosen"})
  void aLoneReplicaOfTheLaterChoiceIsNotLeftOutForGood(String ending) {
    goOnFromCAndThenFromAAndB();
    fleet.crash(A, B);
    fleet.server(C).setClock(-Duration.ofMinutes(1).toMillis());
    fleet.restart(C);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(C, Command.ALL_BOARDS, true), C);

    fleet.restart(A);
    fleet.runFor(AGES);

    assertWaitsForTheOperator(C, List.of(C));
    if (ending.equals("B returns")) {
      fleet.restart(B);
      fleet.runFor(NOTICED);
      order(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
      order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);
    } else if (ending.equals("A is chosen")) {
      order(new Command.AcceptLoss(List.of(B), Command.ALL_BOARDS, true), A);
    } else {
      fleet.crash(A);
      order(new Command.Vouch(C, Command.ALL_BOARDS, true), C);
      fleet.restart(A);
    }
    fleet.runFor(AGES);

    for (ServerId via : List.of(A, C)) {
      assertThat(stateVia(via)).contains(ending.equals("C is chosen") ? "alone" : "after");
    }
    fleet.restart(B);
    fleet.runFor(AGES);
    assertThat(fleet.server(A).replicas())
        .hasSize(2)
        .allMatch(replica -> replica.group().status() == Group.Status.MEMBER);
  }

  /** The first side has grown onto servers that the second has never had on its roster. */
  @Test
  void everyMemberOfTheEarlierChoiceWaitsOnceALoneReplicaOfTheLaterIsBack() {
    List<ServerId> first = meetALoneReplicaOfTheLaterChoiceOnD();
    fleet.restart(first.toArray(ServerId[]::new));
    fleet.runFor(AGES);

    for (ServerId via : first) {
      assertWaitsForTheOperator(via, first);
    }
  }

  @Test
  void aMemberThatRestartsAfterTheLoneReplicaIsGoneWaitsWithTheOthersForOneVouch() {
    List<ServerId> first = meetALoneReplicaOfTheLaterChoiceOnD();
    fleet.crash(D);
    fleet.runFor(NOTICED);
    fleet.restart(F);
    fleet.runFor(AGES);

    first.forEach(via -> assertWaitsForTheOperator(via, List.of()));
    order(new Command.Vouch(F, "north", true), F);
    fleet.runFor(NOTICED);

    first.forEach(via -> add("through " + via, via));
  }

  /** Returns the roster of the earlier choice. */
  private List<ServerId> meetALoneReplicaOfTheLaterChoiceOnD() {
    beginUnchecked(6);
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(AGES.multipliedBy(2));
    List<ServerId> first = board.on(F).replica().group().roster().servers();
    assertThat(first).hasSize(3);
    fleet.network().partition(List.of(D, E));
    fleet.restart(D, E);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(D, "north", true), D);
    order(new Command.Vouch(E, "north", true), D);
    fleet.runFor(NOTICED);
    add("second", D);
    fleet.crash(E);

    fleet.network().heal();
    fleet.runFor(AGES);
    return first;
  }

  @Test
  void oneVouchLetsTheEarlierChoiceGoOnAfterTheLoneReplicaOfTheLaterWasWiped() {
    goOnFromCAndThenFromAAndB();
    fleet.crash(A, B);
    fleet.server(C).setClock(-Duration.ofMinutes(1).toMillis());
    fleet.restart(C);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(C, Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    fleet.restart(A);
    fleet.runFor(AGES);
    fleet.wipe(A);
    fleet.restart(A);
    fleet.runFor(AGES);

    assertWaitsForTheOperator(A, List.of());
    order(new Command.Vouch(C, Command.ALL_BOARDS, true), C);
    fleet.runFor(AGES);

    for (ServerId via : List.of(A, C)) {
      assertThat(stateVia(via)).contains("alone");
      assertThat(fleet.server(via).replicas())
          .hasSize(2)
          .allMatch(replica -> replica.group().status() == Group.Status.MEMBER);
    }
  }

  private void assertWaitsForTheOperator(ServerId via, List<ServerId> overruled) {
    assertThat(ask(new Request.Read("north", OptionalLong.empty()), via))
        .isInstanceOf(Answer.Refused.class);
    assertThat(ask(addition("doomed", fleet.server(via).wallMillis()), via))
        .isInstanceOf(Answer.Refused.class);
    assertThat(status(via).troubles())
        .filteredOn(trouble -> trouble.board().equals("north"))
        .singleElement()
        .satisfies(it -> assertThat(it.overruled()).containsExactlyInAnyOrderElementsOf(overruled));
  }

  @Test
  @ExpectedToFail(
      value = "servers behind a partition cannot know that they were declared lost",
      withExceptions = AssertionError.class)
  void serversThatWereDeclaredLostAndRestartTogetherLoseNoEdit() {
    beginUnchecked(8);
    fleet.createBoard("north", D, E, F, G, H);
    add("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F, G);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F, G), "north", true), A);
    fleet.runFor(NOTICED);
    add("survivor", H);
    fleet.network().partition(List.of(D, E, F, G));
    fleet.restart(D, E, F, G);
    fleet.runFor(NOTICED);
    Answer answer = ask(addition("returned", fleet.server(D).wallMillis()), D);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(stateVia(A).contains("returned")).isEqualTo(answer instanceof Answer.Confirmed);
  }

  /** Returns as soon as F works alone. The directory lets the board grow a moment later. */
  private SimulatedBoard goOnFromF() {
    begin(1, 6);
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    confirm(board, D);
    fleet.settle();
    fleet.wipe(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm(board, F);
    assertThat(board.roster()).containsExactly(F);
    return board;
  }

  /** Returns with C down, and still on the roster of A and B. */
  private void goOnFromCAndThenFromAAndB() {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    add("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    add("alone", C);
    fleet.crash(C);
    fleet.restart(A, B);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
    order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);
    fleet.runFor(NOTICED);
    add("after", A);
    fleet.runFor(NOTICED);
  }

  private void beginUnchecked(int servers) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), 64);
    fleet = SimulatedFleet.unchecked(2, FleetLayout.of(servers).with(settings));
    fleet.expectRivalOrders();
    fleet.foundCluster();
  }

  private void add(String berth, ServerId via) {
    assertThat(ask(addition(berth, fleet.server(via).wallMillis()), via))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private Request addition(String berth, long atMillis) {
    String ops = "[{\"op\":\"equip\",\"addBerths\":[\"" + berth + "\"]}]";
    var part = new Request.Part("north", ops.getBytes(UTF_8));
    return new Request.Edit("s", "c", ++edited, atMillis, 0, List.of(part));
  }

  private String stateVia(ServerId via) {
    Answer answer = ask(new Request.Read("north", OptionalLong.empty()), via);
    assertThat(answer).as("through %s", via).isInstanceOf(Answer.Found.class);
    return new String(((Answer.Found) answer).snapshot().stateJson(), UTF_8);
  }
}
