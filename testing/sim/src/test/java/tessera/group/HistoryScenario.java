package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static tessera.sim.fleet.Ops.annotateWithNoise;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.world.SimulatedServer;

/** The shared setup for tests in which a board's history takes long to copy. */
abstract class HistoryScenario extends GroupScenario {
  static final int EDITS = 160;

  /** The history takes half a minute at this rate, and the snapshot under a second. */
  static final int NARROW_BYTES_PER_SECOND = 20_000;

  void beginWithALongHistory() {
    begin(THREE.withSmallSettings());
    makeHistory();
  }

  void makeHistory() {
    for (int edit = 0; edit < EDITS; edit++) {
      confirmVia(D, book("c", "B1", 0, 5), annotateWithNoise("c", 3_500, edit), cancel("c"));
    }
    fleet.runFor(ofSeconds(5));
  }

  /** Gives a command that moves the board to a new server G, and stops when that begins to copy. */
  void moveSlowly(Command command) {
    SimulatedServer newcomer = fleet.addServer();
    fleet.runUntil(newcomer::isReady);
    network.narrow(G, NARROW_BYTES_PER_SECOND);
    fleet.order(command, A, 3);
    fleet.runUntil(() -> board.isOn(G) && board.on(G).status() == Group.Status.MEMBER);
  }

  /** Wipes a server, and stops when it has the board's state again but little of its history. */
  void refillSlowly(ServerId server) {
    fleet.wipe(server);
    network.narrow(server, NARROW_BYTES_PER_SECOND);
    fleet.restart(server);
    runUntilNext(server, SNAPSHOTS_INSTALLED);
    fleet.runUntil(() -> board.on(server).status() == Group.Status.MEMBER);
    fleet.runFor(ofMillis(500));
  }

  void deleteHistoryFiles(ServerId server) {
    var folder = fleet.server(server).disk().archive();
    folder.names().forEach(folder::remove);
  }

  Answer ask(Command command) {
    return fleet.ask(command, fleet.server(A).isUp() ? A : B);
  }

  Report.Fleet status() {
    return (Report.Fleet) ask(new Command.Status());
  }

  boolean mayStop(ServerId server) {
    return ask(new Command.CheckStop(List.of(server))) instanceof Report.StopCheck check
        && check.okToStop();
  }

  /** Cuts all members off at once, and counts those that have the whole history. */
  long wholeCopies() {
    List<ServerId> members = board.roster();
    members.forEach(fleet::isolate);
    return members.stream().filter(server -> editsOn(server) == board.seq()).count();
  }

  /** Counts the edits from the first on that a server has itself. It is cut off from now on. */
  long editsOn(ServerId server) {
    network.partition(List.of(server));
    long after = 0;
    while (after < board.seq() && read(server, after) instanceof Answer.Edits page) {
      after += page.events().size();
    }
    return after;
  }

  Answer read(ServerId server, long after) {
    return answerTo(fleet.planner("ines").via(server).withAttempts(1).history(board, after, 10));
  }
}
