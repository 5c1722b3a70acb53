package tessera.server.cli;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.audit.AuditEntry;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Asks every server for the part of the audit log that it holds, and merges the parts. */
@Command(
    name = "audit",
    description = "Lists the administrative actions: who asked for what, when, and the outcome.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class AuditCommand implements Callable<Integer> {
  private static final int MAX_ASKED_AT_ONCE = 32;

  @Option(names = "--since", paramLabel = "TIME", description = "Such as 2030-01-31T00:00:00Z.")
  Instant since = Instant.EPOCH;

  @Option(names = "--subject", paramLabel = "NAME", description = "Only that person's actions.")
  @Nullable String subject;

  @Option(names = "--target", paramLabel = "NAME", description = "Only on that board or server.")
  @Nullable String target;

  @Mixin RemoteOptions remote;

  /** The entry that tells most about each action. */
  private final Map<String, AuditEntry> byId = new ConcurrentHashMap<>();

  private final Set<String> commands = ConcurrentHashMap.newKeySet();
  private final AuditCoverage coverage = new AuditCoverage();
  private final Set<String> silent = new ConcurrentSkipListSet<>();

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    String token = remote.token();
    JsonNode cluster = remote.get("/v1/cluster");
    String route = "/v1/audit?cluster=" + cluster.path("id").asString();
    // The named server is asked first, so that a token without the right is an error.
    collect(new AdminClient(remote.url(), token, Duration.ZERO, obstacle -> {}), route);
    List<Callable<Boolean>> questions = new ArrayList<>();
    remote
        .urlsIn(cluster)
        .forQuestions()
        .forEach((name, url) -> questions.add(() -> tryToCollect(name.name(), url, token, route)));
    ExecutorService askers = Executors.newFixedThreadPool(MAX_ASKED_AT_ONCE);
    for (Future<Boolean> answer : askers.invokeAll(questions)) {
      answer.get();
    }
    askers.shutdown();
    new RescueRecords(cluster.path("id").asString(), System.getenv())
        .all().stream().filter(entry -> !commands.contains(entry.id())).toList().forEach(this::add);
    remote.show(report(), AuditCommand::print);
    return 0;
  }

  private boolean tryToCollect(String server, URI url, String token, String route)
      throws InterruptedException {
    try {
      collect(
          new AdminClient(url, token, Duration.ZERO, obstacle -> {}), route + "&server=" + server);
      return true;
    } catch (StartupException e) {
      silent.add(server);
      return false;
    }
  }

  private void collect(AdminClient server, String route) throws InterruptedException {
    for (String path = route; path != null; ) {
      JsonNode page = server.send("GET", path, "").body();
      coverage.add(page);
      page.path("entries")
          .forEach(it -> add(JsonMapper.shared().treeToValue(it, AuditEntry.class)));
      path = page.has("next") ? route + "&from=" + page.path("next").asString() : null;
    }
  }

  /**
   * Copies of one request share an id for a minute, and it is done if any of them is. Only the
   * outcome's time tells which of them that was.
   */
  void add(AuditEntry entry) {
    if (entry.command() != null) {
      commands.add(entry.command());
    }
    if (entry.at() < since.toEpochMilli()
        || (subject != null && !subject.equals(entry.subject()))
        || (target != null && !target.equals(entry.target()))) {
      return;
    }
    byId.merge(entry.id(), entry, (one, other) -> rankOf(one) >= rankOf(other) ? one : other);
  }

  private static int rankOf(AuditEntry entry) {
    return switch (entry.status()) {
      case AuditEntry.REQUESTED -> 0;
      case "done" -> 2;
      default -> 1;
    };
  }

  ObjectNode report() {
    ObjectNode report = RemoteOptions.object();
    var actions = report.putArray("actions");
    byId.values().stream()
        .sorted(Comparator.comparingLong(AuditEntry::at).thenComparing(AuditEntry::id))
        .map(
            entry ->
                JsonMapper.shared()
                    .<ObjectNode>valueToTree(entry)
                    .put("status", rankOf(entry) == 0 ? "unknown" : entry.status()))
        .forEach(actions::add);
    silent.forEach(report.putArray("silent")::add);
    coverage.listGapsIn(report.putArray("damaged"));
    return report;
  }

  private static void print(JsonNode report) {
    var table = new TextTable("WHEN", "WHO", "ACTION", "TARGET", "OUTCOME", "SERVER", "DETAILS");
    for (JsonNode row : report.path("actions")) {
      table.add(
          Instant.ofEpochSecond(row.path("at").asLong() / 1000),
          row.path("subject"),
          row.path("action"),
          row.path("target"),
          row.path("status"),
          row.path("server"),
          row.path("details"));
    }
    table.print();
    for (JsonNode gap : report.path("damaged")) {
      System.out.printf(
          "Records are missing here: no server that answered can read %s.audit from byte %d.%n",
          gap.path("journal").asString(), gap.path("from").asLong());
    }
    if (!report.path("silent").isEmpty()) {
      System.out.println(
          "No answer from "
              + TextTable.text(report.path("silent"))
              + ". An action is missing here if only those servers hold it.");
    }
  }
}
