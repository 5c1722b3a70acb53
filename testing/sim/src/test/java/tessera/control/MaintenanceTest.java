package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_SERVER;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.liveness.Liveness;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests the commands that make it safe to stop servers. */
final class MaintenanceTest extends FleetScenario {
  @Test
  void serversMayStopTogetherOnlyIfEveryBoardKeepsAMajority() {
    begin(1, 6);
    fleet.createBoard("north", D, E, F);

    assertThat(boardsThatNeed(A, D)).isEmpty();
    assertThat(boardsThatNeed(D, E)).containsExactly("north");
    assertThat(boardsThatNeed(A, B)).containsExactly(DirectoryApp.NAME);
    assertTurnedDown(new Command.CheckStop(List.of(G)), A, NO_SUCH_SERVER, "G");
  }

  @Test
  void aServerMayNotStopUntilItsPeerHasReturnedAndCaughtUp() {
    begin(2, 6);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.crash(F);
    assertThat(boardsThatNeed(D)).containsExactly("north");
    assertThat(boardsThatNeed(F)).isEmpty();

    fleet.network().cut(F, D);
    fleet.network().cut(F, E);
    fleet.restart(F);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(boardsThatNeed(D)).containsExactly("north");

    fleet.heal();
    fleet.runUntil(() -> north.isCaughtUp() && hears(E, F) && hears(F, E));
    assertThat(boardsThatNeed(D)).isEmpty();
  }

  @Test
  void twoCallersAreNotBothAllowedToStopAMajority() {
    begin(6, 6);
    fleet.createBoard("north", D, E, F);

    boolean mayStopD = boardsThatNeed(D).isEmpty();
    boolean mayStopE = boardsThatNeed(E).isEmpty();

    assertThat(mayStopD && mayStopE).as("both may stop").isFalse();
  }

  @Test
  void aClaimCoversAProcessThatHasNotRegisteredYet() {
    begin(6, 6);
    fleet.createBoard("north", D, E, F);
    fleet.restart(D);

    boolean mayStopD = boardsThatNeed(D).isEmpty();
    fleet.runFor(Duration.ofSeconds(2));
    boolean mayStopE = boardsThatNeed(E).isEmpty();

    assertThat(mayStopD && mayStopE).as("both may stop").isFalse();
  }

  @Test
  void ofCallersWhoAskDifferentServersAtOnceExactlyOneMayGoAhead() {
    begin(7, 6);
    fleet.createBoard("north", D, E, F);
    fleet.settle();

    List<Submission> calls =
        Stream.of(List.of(A, D), List.of(B, E), List.of(C, F))
            .map(
                it ->
                    fleet
                        .planner("script" + it.get(0))
                        .withAttempts(1)
                        .send(new Command.CheckStop(List.of(it.get(1))), it.get(0)))
            .toList();
    fleet.runUntil(() -> calls.stream().allMatch(Submission::isAnswered));

    assertThat(calls).filteredOn(it -> ((Report.StopCheck) it.lastAnswer()).okToStop()).hasSize(1);
  }

  @Test
  void aYesEndsWithTheServersProcessOrAfterHalfAMinute() {
    begin(8, 6);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    assertThat(boardsThatNeed(D)).isEmpty();

    fleet.restart(D);
    fleet.runUntil(() -> fleet.server(D).isReady() && north.isCaughtUp());
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(boardsThatNeed(E)).isEmpty();

    fleet.runFor(Duration.ofSeconds(30));
    assertThat(boardsThatNeed(F)).containsExactly("north");
    fleet.runFor(Duration.ofSeconds(6));
    assertThat(boardsThatNeed(D)).as("a no has claimed nothing").isEmpty();
  }

  private boolean hears(ServerId server, ServerId other) {
    return fleet.server(server).node(0).stack().liveness().verdict(other) == Liveness.Verdict.ALIVE;
  }

  @Test
  void aSequencerMayNotStopWhileItsFollowersCannotReachEachOther() {
    begin(4, 6);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.settle();
    fleet.network().cut(E, F);
    fleet.runFor(Duration.ofSeconds(3));
    confirm(north, D);

    assertThat(boardsThatNeed(D)).containsExactly("north");
  }

  @Test
  void aServerMayNotStopWhileItsPeersDiskIsFull() {
    begin(5, 6);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    fleet.server(F).fillDisk(true);
    while (fleet.server(F).node(0).stack().liveness().hasRoom(F)) {
      confirm(north, D);
    }

    assertThat(boardsThatNeed(E)).containsExactly("north");
    assertThat(boardsThatNeed(F)).isEmpty();
  }

  @Test
  void aServerThatIsDownIsNotReplacedDuringAPause() {
    begin(3, 6);
    SimulatedBoard board = makeBoards(1).get(0);
    ServerId away = Collections.max(board.roster());
    order(new Command.PauseReplacement(true), A);
    fleet.crash(away);
    fleet.runFor(REPLACE_AFTER.multipliedBy(4));

    assertThat(board.roster()).contains(away);
    assertThat(status(B).replacementPaused()).isTrue();

    order(new Command.PauseReplacement(false), B);
    awaitRoster(board, 3, away);
  }

  @Test
  void aYesOutlivesARestartOfTheDirectorysMembers() {
    begin(9, 6);
    fleet.createBoard("north", D, E, F);
    fleet.settle();
    assertThat(boardsThatNeed(D)).isEmpty();

    for (ServerId member : List.of(A, B, C)) {
      fleet.restart(member);
      fleet.runFor(CALM);
    }

    Violation.require(
        boardsThatNeed(E).contains("north"), "no majority may stop", "%s may stop beside %s", E, D);
  }

  private List<String> boardsThatNeed(ServerId... servers) {
    var check = (Report.StopCheck) ask(new Command.CheckStop(List.of(servers)), A);
    assertThat(check.okToStop()).isEqualTo(check.boards().isEmpty());
    return check.boards().stream().map(Report.StopCheck.Board::board).toList();
  }
}
