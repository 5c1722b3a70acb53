package tessera.server.cli;

import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.server.backup.HttpCluster;
import tessera.server.policy.Policy;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows which policy each server holds. A token is revoked only once all of them say so. */
@Command(
    name = "policy",
    description = "Shows each server's policy and the quotas' use; exits 0 if all hold the same.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PolicyCommand implements Callable<Integer> {
  private static final String[] FIELDS = {"fingerprint", "revoked", "problem"};
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Mixin RemoteOptions remote;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    ArrayNode servers = ServerPoll.get(remote, "/v1/policy", FIELDS);
    servers.addAll(removedThatMayRun());
    ObjectNode report = RemoteOptions.object().set("servers", servers);
    boolean agreed =
        servers.valueStream().allMatch(server -> troubleOf(server).isEmpty())
            && servers.valueStream().map(it -> it.path("fingerprint")).distinct().count() == 1
            && !servers.path(0).path("fingerprint").asString().equals(Policy.NONE.fingerprint());
    try {
      JsonNode quotas = remote.get("/v1/policy?usage=true").path("quotas");
      report.set("quotas", quotas.isArray() ? quotas : report.arrayNode());
    } catch (StartupException e) {
      report.put("usageProblem", e.getMessage()); // Revocation needs no majority, but usage does.
    }
    remote.show(report.put("agreed", agreed), PolicyCommand::print);
    return agreed ? 0 : 1;
  }

  /**
   * A removed server forwards requests for as long as it runs, which most no longer do. One that
   * this command cannot ask counts unless the cluster gets no answer from it either.
   */
  private List<JsonNode> removedThatMayRun() throws InterruptedException, ExecutionException {
    List<JsonNode> rows =
        ServerPoll.get(remote, removedServers(), "/v1/policy", FIELDS).valueStream().toList();
    if (rows.stream().noneMatch(row -> row.has("trouble"))) {
      return rows;
    }
    try {
      List<JsonNode> running = remote.get("/v1/status").path("removedAndUp").valueStream().toList();
      return rows.stream()
          .filter(row -> !row.has("trouble") || running.contains(row.path("name")))
          .toList();
    } catch (StartupException unknown) {
      return rows;
    }
  }

  private Map<ServerId, URI> removedServers() throws InterruptedException {
    try (var cluster = new HttpCluster(remote.url(), "", Map.of(), remote.token(), 1, PATIENCE)) {
      Answer answer = cluster.await(done -> cluster.ask(new BackupRequest.ListServers(), done));
      if (!(answer instanceof Report.Roll roll)) {
        throw new StartupException("the removed servers cannot be listed: " + answer);
      }
      var urls = new LinkedHashMap<ServerId, URI>();
      roll.removed()
          .forEach(
              it ->
                  urls.put(
                      it.server(), URI.create(remote.url().getScheme() + "://" + it.address())));
      return urls;
    }
  }

  private static String troubleOf(JsonNode server) {
    return server.path("trouble").asString("") + server.path("problem").asString("");
  }

  private static void printUsage(JsonNode report) {
    if (report.has("usageProblem")) {
      System.out.println("The quotas' use is unknown: " + report.path("usageProblem").asString());
    } else if (!report.path("quotas").isEmpty()) {
      var table = new TextTable("QUOTA", "BOARDS", "OF", "BYTES", "OF", "UNAVAILABLE", "MOST DAYS");
      for (JsonNode quota : report.path("quotas")) {
        table.addFields(
            quota,
            "boards",
            "usedBoards",
            "maxBoards",
            "usedBytes",
            "maxBytes",
            "unavailable",
            "maxRetainDays");
      }
      System.out.println();
      table.print();
    }
  }

  private static void print(JsonNode report) {
    var table = new TextTable("SERVER", "POLICY", "REVOKED SUBJECTS", "TROUBLE");
    for (JsonNode server : report.path("servers")) {
      ObjectNode row = ((ObjectNode) server).deepCopy().put("trouble", troubleOf(server));
      table.addFields(row, "name", "fingerprint", "revoked", "trouble");
    }
    table.print();
    printUsage(report);
    System.out.println(
        report.path("agreed").asBoolean()
            ? "Every server holds the same policy."
            : "The servers differ, or some did not answer, were started without --policy, or cannot use their file.");
  }
}
