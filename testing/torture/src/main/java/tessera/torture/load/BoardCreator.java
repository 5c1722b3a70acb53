package tessera.torture.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.torture.plan.Document;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates boards, often racing a request with conflicting settings, and repeats creations. */
final class BoardCreator {
  private static final long RETRY_MS = 300;
  private static final List<Integer> REPLICAS = List.of(3, 3, 5, 3, 4, 3, 7, 5, 3, 9);

  /** The servers that no new board is pinned to. */
  final Set<String> spared = new TreeSet<>();

  private final Clients clients;
  private final String prefix;
  private final Consumer<Board> onFounded;
  private final Set<String> unfounded = new TreeSet<>();
  private final int maxReplicas;
  private int count;

  BoardCreator(Clients clients, String prefix, int maxReplicas, Consumer<Board> onFounded) {
    this.maxReplicas = maxReplicas;
    this.clients = clients;
    this.prefix = prefix;
    this.onFounded = onFounded;
  }

  void foundAnother() {
    var init = Json.object();
    init.set("berths", Json.array(Operations.BERTHS));
    init.set("cranes", Json.array(Operations.CRANES));
    found("berth-plan", init);
  }

  void foundDocument() {
    found(Document.APP, Patches.init());
  }

  private void found(String app, JsonNode init) {
    var servers = new ArrayList<>(clients.servers);
    servers.removeAll(spared);
    int replicas = Math.min(maxReplicas, REPLICAS.get(count % REPLICAS.size()));
    var settings = Json.object().put("app", app).put("replicas", replicas).set("init", init);
    if (count % 3 == 2 && !clients.target.isSample()) {
      settings.put("affinity", prefix);
    } else {
      Collections.shuffle(servers, clients.random);
      settings.set("servers", Json.array(servers.subList(0, replicas)));
    }
    race("%s-%02d".formatted(prefix, count++), settings);
  }

  /** Asks for a deleted board again, as it was and otherwise. Neither may be granted. */
  void foundDeleted(Board deleted) {
    put(deleted, deleted.settings, answer -> {});
    put(deleted, rivalOf(deleted.settings), answer -> {});
  }

  private void race(String id, JsonNode settings) {
    unfounded.add(id);
    sendWithRetries(new Board(id, settings));
    if (clients.chance(0.5)) {
      sendWithRetries(new Board(id, rivalOf(settings)));
    }
  }

  /** Repeats the creation of an existing board, which a wiped server must not found again. */
  void foundAgain() {
    var board = clients.any(clients.boards);
    put(board, clients.chance(0.5) ? board.settings : rivalOf(board.settings), answer -> {});
  }

  List<String> unfounded() {
    return unfounded.stream().map(id -> "the making of " + id).toList();
  }

  private void sendWithRetries(Board board) {
    put(
        board,
        board.settings,
        answer -> {
          if (answer.is("ok") && unfounded.remove(board.id)) {
            onFounded.accept(board);
          } else if (answer.undecided() && unfounded.contains(board.id)) {
            clients.loop.after(RETRY_MS, () -> sendWithRetries(board));
          }
        });
  }

  private void put(Board board, JsonNode settings, Consumer<Exchange> reply) {
    board.unanswered++;
    clients.request(
        clients.any(clients.servers),
        clients.target.admin(),
        "PUT",
        "/v1/boards/" + board.id,
        settings.toString(),
        answer -> {
          board.unanswered--;
          clients.record(board, new Entry.Creation(settings, answer));
          reply.accept(answer);
        });
  }

  private static ObjectNode rivalOf(JsonNode settings) {
    var rival = (ObjectNode) settings.deepCopy();
    rival
        .withObjectProperty("init")
        .withArrayProperty("cranes")
        .add("R" + settings.path("init").path("cranes").size());
    return rival;
  }
}
