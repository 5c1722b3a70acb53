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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedFolder;

/**
 * Tests which copy speaks for a board after an accepted loss, when disks and servers come back. The
 * checkers know one order for each board, so the scenarios with two check for themselves.
 */
class SoleSurvivorTest extends TwoDirectoriesScenario {
  /** These sides must find each other sooner than those of other scenarios. */
  private static final Duration AGES = Duration.ofSeconds(20);

  @Test
  void anOldDiskOfASoleSurvivorConfirmsNothingAndRejoins() {
    SimulatedBoard board = goOnFromF();
    SimulatedFolder.Image alone = fleet.server(F).image();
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
    var part =
        new Request.Part("north", "[{\"op\":\"equip\",\"addBerths\":[\"late\"]}]".getBytes(UTF_8));

    assertThat(ask(new Request.Edit("s", "c", 1, longAgo, 0, List.of(part)), F))
        .isInstanceOf(Answer.Refused.class);
  }

  /** C holds the directory too, so it returns with one of its own. */
  @ParameterizedTest
  @ValueSource(strings = {"accept-loss", "vouch", "accept-loss, all restart", "vouch, not removed"})
  void aFormerSoleSurvivorThatReturnsRollsNothingBack(String story) {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    confirm("alone", C);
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
    await(() -> fleet.server(D).isReady());
    if (!story.endsWith("not removed")) {
      order(new Command.Remove(C), A);
    }
    fleet.runFor(Duration.ofSeconds(10));
    confirm("after", A);

    if (story.endsWith("all restart")) {
      fleet.restart(A, B, D);
    }
    fleet.restart(C);
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(List.of(C), A);
    confirm("later", B);
    assertReunitedWith("before", "after", "later");
    assertThat(fleet.server(C).metric("set_aside_copies")).isEqualTo(2);
    // A removed server is listed only until its kept copy has moved.
    assertThat(keptStatesOf("north", C)).singleElement().asString().contains("alone");
    assertThat(status(C).servers())
        .noneMatch(server -> server.state().equals("removed"))
        .hasSize(story.endsWith("not removed") ? 4 : 3);
  }

  @Test
  void aSoleSurvivorThatWasReplacedByServersThatHadOnlyPausedRollsNothingBack() {
    ServerId survivor = goOnFromOneThatIsCutOff();
    fleet.crash(survivor);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(60));
    ServerId other = allBut(survivor).get(0);
    confirm("after", other);

    fleet.restart(survivor);
    fleet.runFor(AGES);

    assertOnlyTheseServe(allBut(survivor), "before", "after");
    adopt(List.of(survivor), other);
    assertReunitedWith("before", "after");
  }

  @Test
  void aSoleSurvivorKeepsItsEditsIfItAdoptsThoseThatReplacedIt() {
    ServerId survivor = goOnFromOneThatIsCutOff();
    confirm("alone", survivor);
    fleet.crash(survivor);
    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(60));

    fleet.restart(survivor);
    fleet.runFor(AGES);
    vouchFor(survivor);

    assertNeitherServes();
    adopt(allBut(survivor), survivor);
    assertReunitedWith("before", "alone");
  }

  private ServerId goOnFromOneThatIsCutOff() {
    beginUnchecked(6);
    SimulatedBoard board = fleet.requestBoard("north", 3, List.of());
    await(board::isCreated);
    confirm("before", A);
    fleet.runFor(NOTICED);
    ServerId survivor = board.roster().get(2);
    fleet.network().partition(List.of(survivor));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(survivor), survivor);
    return survivor;
  }

  /** Their directory works and is the descendant, and a removal chooses no side. */
  @Test
  void survivorsThatWereRemovedRollNothingBack() {
    beginUnchecked(10);
    fleet.createBoard("north", D, E, F, G, H);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(G, H));
    fleet.runFor(NOTICED);
    goOnWithout(allBut(G, H), G);
    order(new Command.Remove(G), A);
    order(new Command.Remove(H), A);
    fleet.runFor(AGES);
    await(() -> fleet.server(G).directory().roster().size() > 1);
    confirm("after", D);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(List.of(G, H), A);
    assertReunitedWith("before", "after");
  }

  /** No server is on a roster of both sides, and each side takes the other's servers for down. */
  @Test
  void twoSidesThatShareNoServerMeetOnAWholeNetwork() {
    beginUnchecked(7);
    fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(B, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(B, E, F), Command.ALL_BOARDS, true), D);
    fleet.runFor(AGES.multipliedBy(2));
    confirm("first", D);
    fleet.crash(A, C, D, G);
    fleet.restart(B, E, F);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, C, D, G), Command.ALL_BOARDS, true), B);
    fleet.runFor(AGES.multipliedBy(2));
    confirm("second", E);
    fleet.crash(B, E, F);
    fleet.restart(A, C, D, G);
    fleet.runFor(AGES);

    fleet.restart(B, E, F);
    fleet.runFor(AGES);

    assertOnlyTheseServe(List.of(B, E, F), "before", "second");
    adopt(List.of(A, C, D, G), B);
    assertReunitedWith("before", "second");
  }

  /** Both directories are of one generation, so both give the board the same era. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSidesInOneEraMeet(boolean isCChosen) {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(B);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    goOnWithout(List.of(B, C), A);
    confirm("west", A);
    confirm("east", C);
    fleet.runFor(AGES);

    fleet.network().heal();
    fleet.runFor(AGES);
    fleet.restart(B);
    fleet.runFor(AGES);

    assertFenced(List.of(A, B, C));
    ServerId chosen = isCChosen ? C : A;
    adopt(allBut(chosen), chosen);
    assertReunitedWith("before", isCChosen ? "east" : "west");
    assertThat(fleet.servers()).allMatch(server -> server.isReady());
  }

  @ParameterizedTest
  @ValueSource(strings = {"vouch", "accept-loss"})
  void aRescueGoesOnFromItsOwnSideThoughAFormerSoleSurvivorHasReturned(String rescue) {
    goOnFromCAndThenFromAAndB();
    fleet.restart(A, B, C);
    fleet.runFor(NOTICED);

    assertTurnedDown(
        new Command.Vouch(C, Command.ALL_BOARDS, true),
        A,
        Answer.Invalid.Reason.NOT_POSSIBLE,
        "C does not answer");
    if (rescue.equals("vouch")) {
      vouchFor(A, B);
    } else {
      fleet.crash(B);
      fleet.runFor(NOTICED);
      order(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, true), A);
      fleet.restart(B);
    }
    fleet.runFor(AGES);

    assertFenced(rescue.equals("vouch") ? List.of(A, B) : List.of(C));
    adopt(List.of(B, C), A);
    assertReunitedWith("before", "after");
  }

  @Test
  void aRemovalThatIsCarriedOutLateDoesNotOutrankALossThatWasAcceptedSince() {
    beginUnchecked(9);
    fleet.createBoard("north", D, E, F, G, H);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.pause(D, E, F, G);
    order(new Command.Remove(G), A);
    giveDirectoryTo(H);
    order(new Command.AcceptLoss(status(H).silent(), "north", true), H);
    fleet.runFor(NOTICED);
    confirm("survivor", H);
    fleet.resume(D, E, F, G);
    fleet.runFor(Duration.ofSeconds(10));

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "survivor");
  }

  /** C was vouched for last, by a clock that is a minute behind. Neither fact decides anything. */
  @ParameterizedTest
  @ValueSource(strings = {"B returns", "A is chosen", "C is chosen"})
  void aLoneReplicaOfTheOtherSideIsNotLeftOutForGood(String ending) {
    meetALoneAWithC();

    if (ending.equals("B returns")) {
      fleet.restart(B);
      fleet.runFor(NOTICED);
      vouchFor(A, B);
      fleet.runFor(NOTICED);
      assertOnlyTheseServe(List.of(C), "alone");
      adopt(List.of(C), A);
    } else if (ending.equals("A is chosen")) {
      order(new Command.AcceptLoss(List.of(B, C), Command.ALL_BOARDS, true), A);
      adopt(List.of(C), A);
    } else {
      adopt(List.of(A), C);
    }

    String chosen = ending.equals("C is chosen") ? "alone" : "after";
    for (ServerId via : List.of(A, C)) {
      assertThat(stateVia(via)).contains(chosen);
    }
    fleet.restart(B);
    fleet.runFor(AGES);
    adopt(List.of(B), A);
    assertReunitedWith("before", chosen);
    assertThat(fleet.server(A).replicas())
        .hasSize(2)
        .allMatch(replica -> replica.group().status() == Group.Status.MEMBER);
  }

  @Test
  void aSoleSurvivorGoesOnAfterTheLoneReplicaOfTheOtherSideWasWiped() {
    meetALoneAWithC();

    fleet.wipe(A);
    fleet.restart(A);
    fleet.runFor(AGES);

    for (ServerId via : List.of(A, C)) {
      assertThat(stateVia(via)).contains("alone");
      assertThat(fleet.server(via).replicas())
          .hasSize(2)
          .allMatch(replica -> replica.group().status() == Group.Status.MEMBER);
    }
  }

  private void meetALoneAWithC() {
    goOnFromCAndThenFromAAndB();
    fleet.crash(A, B);
    fleet.server(C).setClock(-Duration.ofMinutes(1).toMillis());
    fleet.restart(C);
    fleet.runFor(NOTICED);
    vouchFor(C);
    fleet.restart(A);
    fleet.runFor(AGES);
    assertOnlyTheseServe(List.of(C), "alone");
  }

  /** The new era has grown onto servers that the old one has never had on its roster. */
  @ParameterizedTest
  @ValueSource(strings = {"all restart", "one restarts after the lone replica is gone"})
  void aLaterVouchForTheOldEraStopsNoMemberOfTheNewOne(String story) {
    beginUnchecked(6);
    SimulatedBoard board = fleet.createBoard("north", D, E, F);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(D, E);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    fleet.runFor(AGES.multipliedBy(2));
    List<ServerId> members = board.on(F).replica().group().roster().servers();
    assertThat(members).hasSize(3);
    fleet.network().partition(List.of(D, E));
    fleet.restart(D, E);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(D, "north", true), D);
    order(new Command.Vouch(E, "north", true), D);
    fleet.runFor(NOTICED);
    confirm("second", D);
    fleet.crash(E);
    fleet.network().heal();
    fleet.runFor(AGES);

    if (story.equals("all restart")) {
      fleet.restart(members.toArray(ServerId[]::new));
    } else {
      fleet.crash(D);
      fleet.runFor(NOTICED);
      fleet.restart(F);
    }
    fleet.runFor(AGES);

    confirm("third", F);
    fleet.restart(D, E);
    fleet.runFor(AGES);
    assertNorthGoesOnWith("before", "third");
  }

  /** They cannot know that they were declared lost, so the harm can only be bounded. */
  @Test
  void serversThatWereDeclaredLostAndRestartBehindAPartitionKeepTheirEditInACopy() {
    beginUnchecked(8);
    fleet.createBoard("north", D, E, F, G, H);
    confirm("before", D);
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F, G);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E, F, G), "north", true), A);
    fleet.runFor(NOTICED);
    confirm("survivor", H);
    fleet.network().partition(List.of(D, E, F, G));
    fleet.restart(D, E, F, G);
    fleet.runFor(NOTICED);
    confirm("returned", D);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNorthGoesOnWith("before", "survivor");
  }

  @Test
  void aSoleSurvivorTakesNoVouchForADiskThatItKnowsToBeOld() {
    beginUnchecked(3);
    fleet.createBoard("north", A, B, C);
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    goOnWithout(List.of(A, B), C);
    SimulatedFolder.Image old = fleet.server(C).image();
    confirm("alone", C);
    fleet.server(C).stayBooted(true);
    fleet.crash(C);
    fleet.server(C).restoreDisk(old);
    fleet.restart(C);
    fleet.runFor(NOTICED);

    ask(new Command.Vouch(C, Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);

    Answer edit = add("again", C);
    Violation.require(
        !(edit instanceof Answer.Confirmed), "an old disk confirms nothing", "%s", edit);

    goOnWithout(List.of(A, B, C), C);
    confirm("in a new era", C);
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
    confirm("before", A);
    fleet.runFor(NOTICED);
    fleet.crash(A, B);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), Command.ALL_BOARDS, true), C);
    fleet.runFor(NOTICED);
    confirm("alone", C);
    fleet.crash(C);
    fleet.restart(A, B);
    fleet.runFor(NOTICED);
    order(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
    order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);
    fleet.runFor(NOTICED);
    confirm("after", A);
    fleet.runFor(NOTICED);
  }

  private void beginUnchecked(int servers) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), 64);
    beginUnchecked(FleetLayout.of(servers).with(settings));
  }
}
