package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * The shared setup for tests of a changing fleet. A, B and C are the seeds, and servers are
 * assigned to three zones in rotation.
 */
abstract class FleetScenario {
  static final Duration REPLACE_AFTER = Duration.ofSeconds(20);
  static final Duration CALM = Duration.ofSeconds(5);

  @SuppressWarnings("NullAway.Init")
  SimulatedFleet fleet;

  final List<Submission> edits = new ArrayList<>();
  private boolean isEditing;

  void begin(long seed, int servers, ServerId... absent) {
    begin(seed, servers, FleetSettings.DEFAULT.keepers(), absent);
  }

  void begin(long seed, int servers, int keepers, ServerId... absent) {
    var settings = new FleetSettings(REPLACE_AFTER.toNanos(), CALM.toNanos(), keepers);
    fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(servers).with(settings));
    fleet.crash(absent);
    fleet.foundCluster();
  }

  /** Boards that the directory places. */
  List<SimulatedBoard> makeBoards(int count) {
    List<SimulatedBoard> boards =
        IntStream.range(0, count).mapToObj(i -> fleet.requestBoard("b" + i, 3, List.of())).toList();
    await(() -> boards.stream().allMatch(SimulatedBoard::isCreated));
    return boards;
  }

  /** Sends an edit through that server every 20 ms, each with one attempt only, until stopped. */
  void keepEditing(SimulatedBoard board, ServerId via) {
    isEditing = true;
    editAgain(board, fleet.planner("via " + via).via(via).withAttempts(1));
  }

  private void editAgain(SimulatedBoard board, SimulatedClient planner) {
    if (isEditing) {
      edits.add(planner.submit(board));
      fleet.world().after(20_000_000, () -> editAgain(board, planner));
    }
  }

  void stopEditing() {
    isEditing = false;
    fleet.runFor(Duration.ofSeconds(2));
  }

  void assertNoEditFailed() {
    stopEditing();
    assertThat(edits).isNotEmpty().allMatch(Submission::isConfirmed);
  }

  void confirm(SimulatedBoard board, ServerId via) {
    fleet.runUntil(fleet.planner("ines").via(via).submit(board)::isConfirmed);
  }

  /** Sends one attempt at a request, and does not wait for its answer. */
  Submission beginAsking(Request request, ServerId via) {
    return fleet
        .planner("admin")
        .withTimeout(Duration.ofSeconds(5))
        .withAttempts(1)
        .send(request, via);
  }

  /** One attempt at a request. */
  Answer ask(Request request, ServerId via) {
    Submission sent = beginAsking(request, via);
    fleet.runUntil(sent::isAnswered);
    return sent.lastAnswer();
  }

  void order(Command command, ServerId via) {
    assertThat(ask(command, via)).isInstanceOf(Report.class);
  }

  void assertTurnedDown(Request request, ServerId via, Answer.Invalid.Reason reason, String words) {
    assertThat(ask(request, via))
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> {
              assertThat(invalid.reason()).isEqualTo(reason);
              assertThat(invalid.message()).contains(words);
            });
  }

  Report.Fleet status(ServerId via) {
    return (Report.Fleet) ask(new Command.Status(), via);
  }

  /** As {@link SimulatedFleet#runUntil}, for a condition that is dear to ask, and for longer. */
  void await(BooleanSupplier condition) {
    for (int polls = 0; !condition.getAsBoolean(); polls++) {
      assertThat(polls).as("polls until the condition holds").isLessThan(1_200);
      fleet.runFor(Duration.ofMillis(100));
    }
  }

  /**
   * Until the board works on so many servers, none of them these. It checks after every event,
   * because under steady edits a lazy member is level with the others only just after each batch.
   */
  void awaitRoster(SimulatedBoard board, int size, ServerId... without) {
    fleet.runUntil(
        () ->
            board.roster().size() == size
                && Collections.disjoint(board.roster(), List.of(without))
                && board.isCaughtUp());
  }

  long replicasOn(ServerId server) {
    return fleet.server(server).metric("replicas");
  }
}
