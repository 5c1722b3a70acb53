package tessera.torture.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** Polls every server's replicas, and the placement of the boards. */
final class Inspector {
  private static final long PERIOD_MS = 500;

  private final Clients clients;
  private final Set<List<String>> asking = new HashSet<>();
  private final Map<String, Map<String, JsonNode>> reportsByServer = new HashMap<>();

  Inspector(Clients clients) {
    this.clients = clients;
    clients.loop.every(
        PERIOD_MS,
        () -> {
          clients.servers.forEach(server -> ask(server, "/v1/replicas", this::onReplicas));
          // A large fleet's placement is megabytes long, and pinned boards do not move.
          if (!clients.target.isSample()
              || clients.boards.stream().anyMatch(board -> board.roster.isEmpty())) {
            ask(clients.any(clients.servers), "/v1/placement", this::onPlacement);
          }
        });
  }

  /** Returns the replicas that have not caught up with their board, or still have a hold. */
  List<String> laggards() {
    var laggards = new ArrayList<String>();
    for (var board : clients.boards) {
      if (board.roster.isEmpty()) {
        laggards.add("the placement of " + board.id);
      }
      for (String server : board.roster) {
        var report =
            reportsByServer.getOrDefault(server, Map.of()).getOrDefault(board.id, Json.object());
        if (!Json.text(report, "status").equals("member")
            || Json.number(report, "seq") != board.seq
            || Json.number(report, "pending") != 0) {
          laggards.add("the replica of %s on %s".formatted(board.id, server));
        }
      }
    }
    return laggards;
  }

  private void ask(String server, String path, Consumer<Exchange> reply) {
    var question = List.of(server, path);
    if (asking.add(question)) {
      clients.request(
          server,
          clients.target.admin(),
          "GET",
          path,
          "",
          answer -> {
            asking.remove(question);
            reply.accept(answer);
          });
    }
  }

  private void onReplicas(Exchange answer) {
    var reports = new HashMap<String, JsonNode>();
    answer
        .answer()
        .path("replicas")
        .forEach(report -> reports.put(Json.text(report, "board"), report));
    reportsByServer.put(answer.server(), reports);
    for (var board : clients.boards) {
      var report = reports.get(board.id);
      if (report != null) {
        clients.record(board, new Entry.Replica(answer.server(), answer.got(), report));
      }
    }
  }

  private void onPlacement(Exchange answer) {
    for (var board : clients.boards) {
      var roster = Json.strings(answer.answer().path("boards").path(board.id));
      if (!roster.isEmpty() && !roster.equals(board.roster)) {
        board.roster = roster;
        clients.record(board, new Entry.Roster(roster, answer.got()));
      }
    }
  }
}
