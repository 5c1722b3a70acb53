package tessera.sim.scale;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;

/**
 * Founds the cluster and creates its boards, with the same requests that an operator would send.
 */
final class FleetSetup {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int BOARDS_AT_ONCE = 2_000;

  private final LockstepCluster fleet;
  private int open;

  FleetSetup(LockstepCluster fleet) {
    this.fleet = fleet;
  }

  void foundCluster() {
    create(new Request.FoundCluster(), fleet.machines().get(0));
    awaitReady();
  }

  void makeBoards(List<BoardModel> boards) {
    for (int i = 0; i < boards.size(); i++) {
      BoardModel board = boards.get(i);
      create(
          new Request.CreateBoard(
              board.name,
              "berth-plan",
              board.replicas,
              "p" + board.port,
              List.of(),
              BoardModel.INIT),
          fleet.machines().get(0));
      if (open == BOARDS_AT_ONCE) {
        fleet.runUntil("new boards", () -> open == 0);
      }
    }
    awaitReady();
    Map<String, List<ServerId>> rosters = new HashMap<>();
    fleet
        .machines()
        .get(0)
        .node()
        .service()
        .placement(slices -> slices.forEachRemaining(rosters::putAll), unused -> {});
    for (BoardModel board : boards) {
      board.roster = requireNonNull(rosters.get(board.name)).stream().map(fleet::machine).toList();
    }
  }

  private void awaitReady() {
    fleet.runUntil(
        "all servers being ready",
        () ->
            open == 0 && fleet.machines().stream().allMatch(one -> one.node().service().isReady()));
  }

  private void create(Request request, SimulatedMachine server) {
    open++;
    server.post(
        service ->
            service.submit(
                request,
                TIMEOUT_MILLIS,
                server.toClient(reply -> onAnswer(request, server, reply.answer()))));
  }

  private void onAnswer(Request request, SimulatedMachine server, Answer answer) {
    open--;
    if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
      create(request, server);
    } else if (!(answer instanceof Answer.Created)) {
      throw new Violation("true answers", request + " got " + answer);
    }
  }
}
