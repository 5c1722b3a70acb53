package tessera.limit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shows that the work was really done: no edit was rejected, every replica has its sequencer's hash
 * and as many edits as were confirmed, and the watchers got as many events as they were owed.
 */
record FinalCheck(
    long confirmed, long rejected, int replicas, int wrongReplicas, long events, long eventsOwed) {
  static FinalCheck of(
      Layout layout,
      List<Planner> planners,
      List<Generator> generators,
      List<ServerProcess> servers)
      throws IOException {
    var confirmed = new long[layout.boards];
    long rejected = 0;
    long events = 0;
    for (Generator generator : generators) {
      Arrays.setAll(
          confirmed, board -> confirmed[board] + generator.clients.confirmedByBoard[board]);
      rejected += generator.clients.rejected;
      events += generator.clients.events;
    }
    long eventsOwed =
        planners.stream()
            .flatMap(planner -> planner.watched().stream())
            .mapToLong(board -> confirmed[board])
            .sum();
    var states = new ArrayList<String[]>();
    for (ServerProcess server : servers) {
      states.add(server.states());
    }
    int replicas = 0;
    int wrongReplicas = 0;
    for (int board = 0; board < layout.boards; board++) {
      String hash = states.get(layout.sequencer(board))[board].split(":")[1];
      for (int server = 0; server < servers.size(); server++) {
        if (layout.holds(server, board)) {
          replicas++;
          wrongReplicas += states.get(server)[board].equals(confirmed[board] + ":" + hash) ? 0 : 1;
        }
      }
    }
    return new FinalCheck(
        Arrays.stream(confirmed).sum(), rejected, replicas, wrongReplicas, events, eventsOwed);
  }

  boolean passed() {
    return rejected == 0 && wrongReplicas == 0 && events == eventsOwed;
  }

  String summary() {
    return "check %s: %d edits confirmed, %d rejected, %d of %d replicas wrong, %d of %d events"
        .formatted(
            passed() ? "passed" : "FAILED",
            confirmed,
            rejected,
            wrongReplicas,
            replicas,
            events,
            eventsOwed);
  }
}
