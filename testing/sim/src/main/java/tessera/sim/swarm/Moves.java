package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Generates the workload's multi-board requests. */
final class Moves {
  private static final int MAX_BOARDS = 8;

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final ClientKnowledge knowledge;
  private final Workload clients;

  Moves(SimulatedFleet fleet, RandomChoices random, ClientKnowledge knowledge, Workload clients) {
    this.fleet = fleet;
    this.random = random;
    this.knowledge = knowledge;
    this.clients = clients;
  }

  boolean arePossible() {
    return fleet.boards().size() >= 2;
  }

  void request(ServerId server) {
    List<SimulatedBoard> boards = someBoards();
    int kind = random.between(0, 99);
    if (kind < 25) {
      moveShip(server, boards.get(0), boards.get(1));
    } else if (kind < 33) {
      moveCrane(server, boards.get(0), boards.get(1));
    } else if (kind < 55) {
      editAll(server, boards);
    } else if (kind < 65) {
      race(boards.get(0), boards.get(1));
    } else if (kind < 77) {
      cycle(random.some(Math.min(3, fleet.boards().size()), fleet.boards()));
    } else if (kind < 88) {
      editAll(server, boards);
      peek(boards);
    } else {
      readCut(server, boards);
    }
  }

  /** Picks some boards, usually two or three. */
  List<SimulatedBoard> someBoards() {
    int most = Math.min(fleet.boards().size(), random.oneIn(4) ? MAX_BOARDS : 3);
    return random.some(random.between(2, most), fleet.boards());
  }

  /** Edits all these boards. Most parts are empty, or an edit of many boards would rarely apply. */
  Submission editAll(ServerId server, List<SimulatedBoard> boards) {
    String call = knowledge.anyCall();
    List<SimulatedBoard.Part> parts =
        boards.stream()
            .map(
                board ->
                    random.oneIn(2 * boards.size())
                        ? board.part(knowledge.op(board, call))
                        : board.part())
            .toList();
    Submission edit = clients.edit(server, parts.toArray(SimulatedBoard.Part[]::new));
    parts.forEach(part -> part.ops().forEach(op -> knowledge.follow(edit, part.board(), call, op)));
    return edit;
  }

  /** Sends reads of each kind while an edit may be applied on only some of these boards. */
  void peek(List<SimulatedBoard> boards) {
    for (int reads = random.between(2, 6); reads > 0; reads--) {
      SimulatedBoard board = random.pick(boards);
      soon(
          20 * MILLIS,
          server -> {
            switch (random.between(0, 5)) {
              case 0 -> readCut(server, boards);
              case 1, 2 -> readCut(server, withAnUnrelatedBoard(board, boards));
              case 3 -> clients.submit(server, planner -> planner.readAtLeast(board, 0));
              default -> clients.submit(server, planner -> planner.read(board));
            }
          });
    }
  }

  /**
   * Adds an unrelated board, because the boards' clocks alone order a cut after an edit when the
   * cut includes all of the edit's boards.
   */
  private List<SimulatedBoard> withAnUnrelatedBoard(
      SimulatedBoard board, List<SimulatedBoard> boards) {
    SimulatedBoard other = random.pick(fleet.boards());
    return boards.stream().anyMatch(each -> each.name().equals(other.name()))
        ? List.of(board)
        : List.of(board, other);
  }

  private void moveShip(ServerId server, SimulatedBoard from, SimulatedBoard to) {
    moveShip(server, knowledge.movable(from, to).orElseGet(knowledge::anyCall), from, to);
  }

  private void moveShip(ServerId server, String call, SimulatedBoard from, SimulatedBoard to) {
    long start = random.between(0, 40);
    String cancel = Ops.cancel(call);
    String book = Ops.book(call, "B" + random.between(1, 4), start, start + random.between(1, 5));
    Submission move = clients.edit(server, from.part(cancel), to.part(book));
    knowledge.follow(move, from, call, cancel);
    knowledge.follow(move, to, call, book);
  }

  /** Moves a crane. Every board starts with C4, so that crane must be renamed when it moves. */
  private void moveCrane(ServerId server, SimulatedBoard from, SimulatedBoard to) {
    String leaving = "C" + random.between(4, 5);
    String arriving = "C" + random.between(4, 5);
    clients.edit(server, from.part(Ops.removeCrane(leaving)), to.part(Ops.addCrane(arriving)));
  }

  /** Has several clients compete to move one ship, often to the same board. */
  private void race(SimulatedBoard from, SimulatedBoard to) {
    String call = knowledge.movable(from, to).orElseGet(knowledge::anyCall);
    List<SimulatedBoard> others =
        fleet.boards().stream().filter(board -> !board.equals(from)).toList();
    for (int rivals = random.between(2, 3); rivals > 0; rivals--) {
      SimulatedBoard target = random.oneIn(2) ? to : random.pick(others);
      soon(1 * MILLIS, server -> moveShip(server, call, from, target));
    }
  }

  /**
   * Sends a ring of edits. Each board shares one edit with the next, so no pair of boards alone
   * could reveal a wrong order.
   */
  private void cycle(List<SimulatedBoard> ring) {
    for (int i = 0; i < ring.size(); i++) {
      List<SimulatedBoard> pair = List.of(ring.get(i), ring.get((i + 1) % ring.size()));
      soon(1 * MILLIS, server -> editAll(server, pair));
    }
    soon(5 * MILLIS, server -> readCut(server, random.some(2, ring)));
  }

  private void readCut(ServerId server, List<SimulatedBoard> boards) {
    clients.submit(server, planner -> planner.readCut(boards.toArray(SimulatedBoard[]::new)));
  }

  private void soon(long withinNanos, Consumer<ServerId> request) {
    ServerId server = random.pick(fleet.serverIds());
    fleet.world().after(random.scaled(10 * MICROS, withinNanos), () -> request.accept(server));
  }
}
