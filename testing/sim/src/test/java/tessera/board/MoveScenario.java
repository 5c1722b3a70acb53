package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedNetwork;

/**
 * The shared setup for tests of multi-board edits: boards that have no server in common, and a ship
 * booked on the first. An edit's decider is the first of its boards by name.
 */
@SuppressWarnings("NullAway.Init") // Every story calls begin first.
abstract class MoveScenario {
  /** A scenario forces its own sequence of events, so it must hold under any seed. */
  private static final long SEED = 7;

  static final String SHIP = "aurora";

  /** Long enough for a whole move, and far too short to raise a suspicion. */
  static final Duration MOMENT = ofMillis(50);

  /** Longer than a board waits before it is in doubt. */
  static final Duration AGES = ofSeconds(3);

  SimulatedFleet fleet;
  SimulatedNetwork network;

  /** On D, E and F. */
  SimulatedBoard east;

  /** On A, B and C, beside the directory. */
  SimulatedBoard north;

  /** On G, H and I. */
  SimulatedBoard west;

  void begin() {
    begin(FleetLayout.of(9));
  }

  void begin(FleetLayout layout) {
    fleet = SimulatedFleet.withSeed(SEED, layout);
    network = fleet.network();
    east = fleet.createBoard("east", D, E, F);
    north = fleet.createBoard("north", A, B, C);
    west = fleet.createBoard("west", G, H, I);
    confirm(east.part(book(SHIP, "B1", 0, 10)));
    fleet.runFor(MOMENT);
  }

  /** Ends all faults. Every move must be whole or absent, and every table empty. */
  void recover() {
    fleet.heal();
    fleet.settle();
  }

  /** Sends the move to the first board's sequencer, and goes on sending it through any server. */
  Submission moveShip(SimulatedBoard from, SimulatedBoard to) {
    return submit(from.part(cancel(SHIP)), to.part(book(SHIP, "B1", 0, 10)));
  }

  Submission submit(SimulatedBoard.Part... parts) {
    return fleet.planner("ines").submit(parts);
  }

  Submission confirm(SimulatedBoard.Part... parts) {
    Submission edit = submit(parts);
    fleet.runUntil(edit::isConfirmed);
    return edit;
  }

  /** A client that sends each request once. */
  SimulatedClient onceVia(ServerId server) {
    return fleet.planner("omar").via(server).withAttempts(1);
  }

  Answer answerTo(Submission request) {
    fleet.runUntil(request::isAnswered);
    return request.answers().get(0);
  }

  Event.Snapshot found(Submission read) {
    return ((Answer.Found) answerTo(read)).snapshot();
  }

  boolean hasShip(SimulatedBoard board) {
    Submission read = fleet.planner("ines").read(board);
    fleet.runUntil(read::isFinal);
    return showsShip(((Answer.Found) read.outcome()).snapshot());
  }

  static boolean showsShip(Event.Snapshot board) {
    return new String(board.stateJson(), UTF_8).contains(SHIP);
  }

  static boolean holds(SimulatedBoard board, Submission edit) {
    return board.replicas().stream().anyMatch(replica -> replica.holds().contains(edit.id()));
  }

  /** Stops at the first delivery of the board's hold, and so before its vote has left. */
  void runUntilHeld(SimulatedBoard board, Submission edit) {
    fleet.runUntil(() -> holds(board, edit));
  }

  /** For a decider, this is the first delivery of the ratification. The commits have left. */
  void runUntilApplied(SimulatedBoard board, Submission edit) {
    fleet.runUntil(() -> board.appliedEdits().contains(edit.id()));
  }

  /** Keeps all that one board's servers send to the other's, until the wires are repaired. */
  void holdWires(SimulatedBoard from, SimulatedBoard to) {
    from.roster().forEach(a -> to.roster().forEach(b -> network.hold(a, b)));
  }
}
