package tessera.torture.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes boards, often in a race with a rival who wants other settings, and makes them again. */
final class Founder {
  private static final long RETRY_MS = 300;
  private static final List<Integer> REPLICAS = List.of(3, 3, 5, 3, 4, 3, 7, 5, 3, 9);

  private final Clients clients;
  private final String prefix;
  private final Consumer<Board> onFounded;
  private final Set<String> unfounded = new TreeSet<>();
  private int count;

  Founder(Clients clients, String prefix, Consumer<Board> onFounded) {
    this.clients = clients;
    this.prefix = prefix;
    this.onFounded = onFounded;
  }

  void foundAnother() {
    int replicas = Math.min(clients.servers.size(), REPLICAS.get(count % REPLICAS.size()));
    var settings = Json.object().put("app", "berth-plan").put("replicas", replicas);
    if (count % 3 == 2) {
      settings.put("affinity", prefix);
    } else {
      var servers = new ArrayList<>(clients.servers);
      Collections.shuffle(servers, clients.random);
      settings.set("servers", Json.array(servers.subList(0, replicas)));
    }
    var init = settings.putObject("init");
    init.set("berths", Json.array(Operations.BERTHS));
    init.set("cranes", Json.array(Operations.CRANES));
    String id = "%s-%02d".formatted(prefix, count++);
    unfounded.add(id);
    insist(id, settings);
    if (clients.chance(0.5)) {
      insist(id, rivalOf(settings));
    }
  }

  /** Asks again for a board that exists: a wiped server must not be fooled into founding it. */
  void foundAgain() {
    var board = clients.any(clients.boards);
    put(board.id, clients.chance(0.5) ? board.settings : rivalOf(board.settings), answer -> {});
  }

  List<String> unfounded() {
    return unfounded.stream().map(id -> "the making of " + id).toList();
  }

  private void insist(String id, JsonNode settings) {
    put(
        id,
        settings,
        answer -> {
          if (answer.is("ok") && unfounded.remove(id)) {
            onFounded.accept(new Board(id, settings));
          } else if (answer.undecided() && unfounded.contains(id)) {
            clients.loop.after(RETRY_MS, () -> insist(id, settings));
          }
        });
  }

  private void put(String id, JsonNode settings, Consumer<Exchange> reply) {
    clients.request(
        clients.any(clients.servers),
        clients.target.admin(),
        "PUT",
        "/v1/boards/" + id,
        settings.toString(),
        answer -> {
          clients.recorder.write(id, new Entry.Creation(settings, answer));
          reply.accept(answer);
        });
  }

  private static JsonNode rivalOf(JsonNode settings) {
    var rival = (ObjectNode) settings.deepCopy();
    rival
        .withObjectProperty("init")
        .withArrayProperty("cranes")
        .add("R" + settings.path("init").path("cranes").size());
    return rival;
  }
}
