package tessera.server.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shows which secrets each server holds. A step of a rotation is safe only once every server has
 * completed the previous one.
 */
@Command(
    name = "secrets",
    description = "Shows which secrets each server holds; exits 0 if all hold the same.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SecretsCommand implements Callable<Integer> {
  private static final int MAX_ASKED_AT_ONCE = 32;

  @Mixin RemoteOptions remote;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    String token = remote.token();
    List<Callable<ObjectNode>> questions = new ArrayList<>();
    for (JsonNode server : remote.get("/v1/cluster").path("servers")) {
      questions.add(() -> ask(server, token));
    }
    ObjectNode report = RemoteOptions.object();
    var servers = report.putArray("servers");
    ExecutorService askers = Executors.newFixedThreadPool(MAX_ASKED_AT_ONCE);
    for (Future<ObjectNode> answer : askers.invokeAll(questions)) {
      servers.add(answer.get());
    }
    askers.shutdown();
    boolean agreed =
        servers.valueStream().noneMatch(server -> server.has("trouble"))
            && servers.valueStream().map(server -> server.path("accepts")).distinct().count() == 1;
    remote.show(report.put("agreed", agreed), SecretsCommand::print);
    return agreed ? 0 : 1;
  }

  private ObjectNode ask(JsonNode server, String token) throws InterruptedException {
    ObjectNode row = RemoteOptions.object().put("name", server.path("name").asString());
    try {
      JsonNode held =
          new AdminClient(remote.urlOf(server), token, Duration.ZERO, obstacle -> {})
              .send("GET", "/v1/secrets", "")
              .body();
      return row.set("signs", held.path("signs")).set("accepts", held.path("accepts"));
    } catch (StartupException e) {
      return row.put("trouble", e.getMessage());
    }
  }

  private static void print(JsonNode report) {
    var table = new TextTable("SERVER", "SIGNS WITH", "ACCEPTS", "TROUBLE");
    report
        .path("servers")
        .forEach(row -> table.addFields(row, "name", "signs", "accepts", "trouble"));
    table.print();
    System.out.println(
        report.path("agreed").asBoolean()
            ? "Every server holds the same secrets."
            : "The servers differ, or some did not answer: do not take the next step yet.");
  }
}
