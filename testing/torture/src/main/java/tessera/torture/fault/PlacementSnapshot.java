package tessera.torture.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.torture.load.Http;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** A snapshot of where the directory places each board, and of what the servers really hold. */
final class PlacementSnapshot {
  private final Map<String, JsonNode> entries = new TreeMap<>();

  /** By board and server. */
  private final Map<String, Map<String, JsonNode>> replicas = new TreeMap<>();

  private final List<String> disagreements = new ArrayList<>();

  PlacementSnapshot(Http http, String token, List<Server> servers) {
    for (var server : servers) {
      var held = http.get(server.name, token, "/v1/replicas").join();
      for (var replica : held.answer().path("replicas")) {
        replicasOf(Json.text(replica, "board")).put(server.name, replica);
      }
      var listed = http.get(server.name, token, "/v1/boards").join();
      var mirror = new TreeMap<String, JsonNode>();
      listed
          .answer()
          .path("boards")
          .valueStream()
          .filter(entry -> !entry.has("kept"))
          .forEach(entry -> mirror.put(Json.text(entry, "board"), entry));
      if (server.equals(servers.get(0))) {
        entries.putAll(mirror);
      }
      if (!held.is("ok") || !listed.is("ok") || !mirror.equals(entries)) {
        disagreements.add(server.name + " to list the same boards as the others");
      }
    }
    if (!servers.isEmpty()) {
      String path = "/v1/boards/" + Rest.DIRECTORY + "/replicas";
      var directory = http.get(servers.get(0).name, token, path).join().answer();
      entries.put(Rest.DIRECTORY, directory.path("entry"));
      for (var replica : directory.path("replicas")) {
        if (replica.has("members")) {
          replicasOf(Rest.DIRECTORY).put(Json.text(replica, "server"), replica);
        }
      }
    }
  }

  /**
   * Returns what must still happen before the fleet is in the state that the operator asked for.
   */
  List<String> problems(List<String> away, Set<String> withdrawn, Map<String, Integer> sizes) {
    var problems = new ArrayList<>(disagreements);
    replicas.forEach(
        (board, held) -> {
          if (!entries.containsKey(board)) {
            problems.add(held.keySet() + " to erase the unlisted " + board);
          }
        });
    entries.forEach(
        (board, entry) -> {
          var roster = roster(board);
          long size = sizes.getOrDefault(board, entry.path("size").asInt(0));
          if (Json.text(entry, "state").equals("founding")) {
            return;
          }
          if (!Json.text(entry, "state").equals("ready")
              || roster.size() != size
              || !Collections.disjoint(roster, withdrawn)
              || !(isPinned(board) || Collections.disjoint(roster, away))) {
            problems.add("the move of " + board + ", now " + entry);
          } else {
            checkReplicas(board, away, problems);
          }
        });
    return problems;
  }

  private void checkReplicas(String board, List<String> away, List<String> problems) {
    var roster = roster(board);
    var present = roster.stream().filter(server -> !away.contains(server)).toList();
    var held = replicasOf(board);
    for (String server : present) {
      var replica = held.getOrDefault(server, Json.object());
      var members = Json.strings(replica.path("members"));
      if (!Json.text(replica, "status").equals("member")
          || !members.containsAll(present)
          || !roster.containsAll(members)) {
        problems.add(
            "%s to be a member of %s with %s: %s".formatted(server, board, present, replica));
      }
    }
    held.forEach(
        (server, replica) -> {
          if (!roster.contains(server)) {
            problems.add(server + " to erase " + replica);
          }
        });
  }

  /** The boards that are ready, the directory among them. */
  List<String> boards() {
    return entries.keySet().stream()
        .filter(board -> Json.text(entry(board), "state").equals("ready"))
        .toList();
  }

  List<String> roster(String board) {
    return Json.strings(entry(board).path("roster")).stream().sorted().toList();
  }

  boolean isPinned(String board) {
    return entry(board).path("pinned").asBoolean(false);
  }

  Map<String, Entry.RosterAtRest> atRest() {
    var atRest = new TreeMap<String, Entry.RosterAtRest>();
    for (String board : boards()) {
      var views = replicasOf(board).values().stream().mapToLong(r -> Json.number(r, "view"));
      atRest.put(board, new Entry.RosterAtRest(roster(board), views.max().orElse(0)));
    }
    return atRest;
  }

  boolean movedSince(PlacementSnapshot before) {
    return before.boards().stream().anyMatch(board -> !before.roster(board).equals(roster(board)));
  }

  private JsonNode entry(String board) {
    return entries.getOrDefault(board, Json.object());
  }

  private Map<String, JsonNode> replicasOf(String board) {
    return replicas.computeIfAbsent(board, unused -> new TreeMap<>());
  }
}
