package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;
import tessera.client.BoardSpec;
import tessera.client.Counters;
import tessera.client.InProcessClient;
import tessera.client.Session;

/** Several Java clients that create a list of boards as fast as the fleet lets them. */
final class BoardCreators {
  private static final int IN_FLIGHT_PER_CLIENT = 512;

  private final LockstepCluster fleet;
  private final Iterator<BoardModel> unsent;
  private final List<Counters> counters = new ArrayList<>();
  private long created;

  BoardCreators(LockstepCluster fleet, List<BoardModel> boards) {
    this.fleet = fleet;
    this.unsent = boards.iterator();
  }

  void start(int clients, RandomGenerator random) {
    var sessions = new ArrayList<Session>();
    for (int i = 0; i < clients; i++) {
      // As in the load generator, each client is given some of the servers' addresses.
      int servers = fleet.machines().size();
      int first = i * servers / clients;
      int last = Math.max(first + 1, (i + 1) * servers / clients);
      InProcessClient client = fleet.newClient(fleet.machines().subList(first, last), random);
      counters.add(client.counters());
      sessions.add(client.openSession("creator-" + i));
    }
    for (int i = 0; i < IN_FLIGHT_PER_CLIENT; i++) {
      sessions.forEach(this::createNext);
    }
  }

  long created() {
    return created;
  }

  List<Counters> counters() {
    return counters;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles a failure.
  private void createNext(Session session) {
    if (!unsent.hasNext()) {
      return;
    }
    BoardModel board = unsent.next();
    String init = new String(BoardModel.INIT, UTF_8);
    session
        .createBoard(
            board.name,
            new BoardSpec("berth-plan", board.replicas, "p" + board.port, List.of(), init))
        .whenComplete(
            (unused, failure) ->
                fleet.runCheck(
                    () -> {
                      require(failure == null, "true answers", board.name + " got " + failure);
                      created++;
                      createNext(session);
                    }));
  }
}
