package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.backup.Restore;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;
import tessera.sim.fleet.Submission;

/**
 * Tests that everything works again after every server's wall clock has been wrong and is
 * corrected.
 */
class ClocksPutRightTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7, FleetLayout.of(3));
  private final SimulatedBoard north = fleet.createBoard("north", A, B, C);
  private final SimulatedBoard south = fleet.createBoard("south", A, B, C);

  /** How far real time is ahead of the simulation's clock. */
  private Duration passed = Duration.ZERO;

  private int names;

  @Test
  void afterAFewSecondsOfClocksThatRanAhead() {
    setClocks(ofDays(30));
    List<Submission> edits = useEverything();

    setClocks(Duration.ZERO);

    useEverything();
    assertNotAppliedAgain(edits);
  }

  @Test
  void afterHoursOfClocksThatRanAheadAndARestartAndWhenRealTimeGetsThere() {
    List<Submission> edits = workForTwoHoursWithClocksOffBy(ofDays(30));

    setClocks(Duration.ZERO);
    fleet.restart(A, B, C);
    useEverything();

    pass(ofDays(30).minusHours(2), Duration.ZERO);
    useEverything();
    assertNotAppliedAgain(edits);
  }

  /** The times that right clocks now show have been used, and those outcomes are forgotten. */
  @Test
  void afterClocksRanAheadByLessThanTheTimeForWhichTheyDid() {
    List<Submission> edits = workForTwoHoursWithClocksOffBy(ofHours(1));

    setClocks(Duration.ZERO);

    useEverything();
    assertNotAppliedAgain(edits);
  }

  @Test
  void afterHoursOfClocksThatRanBehindOverTimesThatWereUsedAlready() {
    List<Submission> edits = workForTwoHoursWithClocksOffBy(Duration.ZERO);
    setClocks(ofHours(-2));
    assertNotAppliedAgain(edits);
    workForTwoHoursWithClocksOffBy(ofHours(-2));

    setClocks(Duration.ZERO);

    useEverything();
  }

  @Test
  void inANewClusterThatIsRestoredFromABackup() {
    var operator = new SimulatedOperator(fleet, 1);
    List<Submission> edits = workForTwoHoursWithClocksOffBy(ofHours(1));
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 2, taken::add);
    fleet.runUntil(() -> !taken.isEmpty());
    setClocks(Duration.ZERO);
    Submission later = fleet.planner("later").submit(north);

    var fresh = SimulatedFleet.withSeed(8, FleetLayout.of(3));
    fresh.servers().forEach(server -> server.setClock(passed.toMillis()));
    fresh.foundCluster();
    var done = new ArrayList<Restore.Summary>();
    new Restore(
            new SimulatedOperator(fresh, 1), taken.get(0), 1, OptionalLong.empty(), 2, done::add)
        .start();
    fresh.runUntil(() -> !done.isEmpty());

    assertThat(ask(fresh, later.request())).isInstanceOf(Answer.Confirmed.class);
    for (Submission edit : edits) {
      assertThat(ask(fresh, edit.request())).isInstanceOf(Answer.Invalid.class);
    }
  }

  private List<Submission> workForTwoHoursWithClocksOffBy(Duration error) {
    setClocks(error);
    var edits = new ArrayList<Submission>();
    for (int round = 0; round < 8; round++) {
      edits.addAll(useEverything());
      pass(ofMinutes(15), error);
    }
    return edits;
  }

  /** Makes a board, which edits the directory, and confirms an edit and a move of new clients. */
  private List<Submission> useEverything() {
    long startNanos = fleet.world().nanos();
    fleet.createBoard("board-" + ++names, A, B, C);
    Submission edit = fleet.planner("ines-" + names).via(A).submit(north);
    fleet.runUntil(edit::isFinal);
    assertThat(edit.outcome()).isInstanceOf(Answer.Confirmed.class);
    Submission move;
    do {
      move = fleet.planner("omar-" + ++names).via(A).submit(north.part(), south.part());
      fleet.runUntil(move::isFinal);
    } while (move.isRejectedAs("aborted") && fleet.world().nanos() - startNanos < 60 * SECONDS);
    assertThat(move.outcome()).isInstanceOf(Answer.Confirmed.class);
    assertThat(fleet.world().nanos() - startNanos).isLessThan(60 * SECONDS);
    return List.of(edit, move);
  }

  private void assertNotAppliedAgain(List<Submission> edits) {
    edits.forEach(edit -> edit.resendVia(B));
    fleet.runFor(ofSeconds(5));
    fleet.settle();
    edits.forEach(edit -> assertThat(north.appliedEdits()).containsOnlyOnce(edit.id()));
  }

  private void pass(Duration time, Duration clockError) {
    passed = passed.plus(time);
    fleet.lapse(time.toNanos());
    setClocks(clockError);
  }

  private void setClocks(Duration error) {
    fleet.servers().forEach(server -> server.setClock(passed.plus(error).toMillis()));
    fleet.runFor(ofSeconds(2));
  }

  /** The checkers of a restored fleet know nothing of its boards, so they do not see this. */
  private static Answer ask(SimulatedFleet restored, Request request) {
    var answers = new ArrayList<Answer>();
    for (int left = 100; left > 0; left--) {
      answers.clear();
      restored
          .server(A)
          .connect(() -> {})
          .orElseThrow()
          .submitUnseen(request, SECONDS, answers::add);
      restored.runUntil(() -> !answers.isEmpty());
      if (!(answers.get(0) instanceof Answer.Refused)) {
        break;
      }
      restored.runFor(Duration.ofMillis(100));
    }
    return answers.get(0);
  }
}
