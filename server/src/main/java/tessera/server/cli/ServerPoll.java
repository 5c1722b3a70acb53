package tessera.server.cli;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import tessera.base.ServerId;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Asks every server of a cluster the same question, once. */
final class ServerPoll {
  private static final int MAX_ASKED_AT_ONCE = 32;

  private ServerPoll() {}

  /** Returns each server's {@code name}, with these fields of its answer or its {@code trouble}. */
  static ArrayNode get(RemoteOptions remote, String path, String... fields)
      throws InterruptedException, ExecutionException {
    return get(remote, remote.urlsIn(remote.get("/v1/cluster")).forQuestions(), path, fields);
  }

  /** Like the other form, for these servers. */
  static ArrayNode get(RemoteOptions remote, Map<ServerId, URI> urls, String path, String... fields)
      throws InterruptedException, ExecutionException {
    String token = remote.token();
    List<Callable<ObjectNode>> questions = new ArrayList<>();
    for (var server : urls.entrySet()) {
      var client = new AdminClient(server.getValue(), token, Duration.ZERO, obstacle -> {});
      questions.add(() -> ask(client, server.getKey().name(), path, fields));
    }
    ArrayNode rows = RemoteOptions.object().arrayNode();
    ExecutorService askers = Executors.newFixedThreadPool(MAX_ASKED_AT_ONCE);
    for (Future<ObjectNode> answer : askers.invokeAll(questions)) {
      rows.add(answer.get());
    }
    askers.shutdown();
    return rows;
  }

  private static ObjectNode ask(AdminClient client, String name, String path, String[] fields)
      throws InterruptedException {
    ObjectNode row = RemoteOptions.object().put("name", name);
    try {
      JsonNode answer = client.send("GET", path, "").body();
      for (String field : fields) {
        row.set(field, answer.path(field));
      }
      return row;
    } catch (StartupException e) {
      return row.put("trouble", e.getMessage());
    }
  }
}
