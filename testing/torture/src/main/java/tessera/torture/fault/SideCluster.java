package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tessera.torture.load.AdditionsClient;
import tessera.torture.load.AppendClient;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;
import tools.jackson.databind.node.ObjectNode;

/**
 * A separate cluster for one experiment. An experiment breaks an assumption that the main load's
 * checks rely on, or lasts as long as the whole run, so it cannot share the main cluster. No roster
 * changes automatically here, and the directory stays on s1, s2 and s3.
 */
final class SideCluster implements AutoCloseable {
  static final long TIMEOUT = 60 * Time.SECOND;

  /** Ten years, so that no jump of the clocks expires a token. */
  private static final String TOKEN_SECONDS = "315360000";

  final Experiment experiment;
  final Cluster cluster;

  /** The servers that are to be running at the end. */
  final List<String> names;

  final String token;
  final AppendClient client;

  /** The boards that go through {@code accept-loss}. */
  final Set<String> lostBoards = new HashSet<>();

  private final Recorder recorder;

  /** Configures the servers, but does not start them. */
  SideCluster(Cluster main, Experiment.Kind kind, int size, Recorder recorder, long seed)
      throws IOException, InterruptedException {
    this.recorder = recorder;
    experiment = new Experiment(kind, recorder.now());
    cluster =
        main.another(main.folder.resolve("experiments/" + kind + "-" + experiment.began()), size);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    names = new ArrayList<>(Faults.names(cluster.servers.subList(0, size)));
    token = token("--admin");
    client = new AppendClient(experiment, cluster.urls(), token, recorder, seed);
    client.useGateways(names);
  }

  String token(String right) throws IOException, InterruptedException {
    return cluster.launcher.run("token", "--subject", "ines", right, "--ttl", TOKEN_SECONDS);
  }

  AdditionsClient additionsClient(long seed) {
    return new AdditionsClient(experiment, cluster.urls(), names, token, recorder, seed);
  }

  String url(String server) {
    return String.valueOf(cluster.urls().get(server));
  }

  Server server(String name) {
    return cluster.servers.stream().filter(s -> s.name.equals(name)).findFirst().orElseThrow();
  }

  List<Server> servers(String... some) {
    return Arrays.stream(some).map(this::server).toList();
  }

  /** Starts the servers and founds the cluster. */
  void found() throws IOException, InterruptedException {
    cluster.startFounders();
    cluster.launcher.run("init", "--url", url("s1"));
    awaitReady();
  }

  void awaitReady() throws InterruptedException {
    long deadline = recorder.now() + TIMEOUT;
    for (String server : names) {
      require(
          server + " to be ready",
          deadline,
          () -> client.get(server, "/readyz"),
          SideCluster::succeeded);
    }
  }

  /** Starts a server, and waits until it listens. */
  void start(String server) throws IOException, InterruptedException {
    server(server).start();
    require(server + " to listen", () -> client.get(server, "/healthz"));
  }

  /** Kills servers, and erases their disks. */
  void destroy(String... some) throws IOException, InterruptedException {
    servers(some).forEach(Server::sendKill);
    for (var server : servers(some)) {
      server.kill();
      server.wipe();
    }
  }

  void make(String board, String... roster) throws InterruptedException {
    require("the making of " + board, () -> client.make(roster[0], board, List.of(roster)));
  }

  /** Repeats a request until it succeeds, and records it if a minute was not enough. */
  boolean require(String what, Supplier<Exchange> request) throws InterruptedException {
    return require(what, request, SideCluster::succeeded);
  }

  boolean require(String what, Supplier<Exchange> request, Predicate<Exchange> good)
      throws InterruptedException {
    return require(what, recorder.now() + TIMEOUT, request, good);
  }

  private boolean require(
      String what, long deadline, Supplier<Exchange> request, Predicate<Exchange> good)
      throws InterruptedException {
    var last = retry(deadline, request, good);
    if (!good.test(last)) {
      recorder.write(new Entry.Stuck(what + " in " + experiment + ": " + last, recorder.now()));
    }
    return good.test(last);
  }

  static boolean succeeded(Exchange exchange) {
    return exchange.is("ok") || exchange.is("confirmed");
  }

  /** Gives the first good answer, or the answer to the first request sent after the deadline. */
  static Exchange retry(long deadline, Supplier<Exchange> request, Predicate<Exchange> good)
      throws InterruptedException {
    var answer = request.get();
    for (int delayMs = 50; !good.test(answer) && answer.sent() <= deadline; ) {
      Thread.sleep(delayMs);
      delayMs = Math.min(2 * delayMs, 500);
      answer = request.get();
    }
    return answer;
  }

  void recordFault(String what, long from) {
    recorder.write(new Entry.SideFault(experiment, what, from, recorder.now()));
  }

  /** Stops the load. Then edits and reads every board through every server. */
  void readBack() throws InterruptedException {
    client.stop();
    long deadline = recorder.now() + TIMEOUT;
    for (String board : client.boards()) {
      for (String server : names) {
        var edit =
            retry(deadline, () -> client.send(server, lastEditOf(board)), SideCluster::succeeded);
        var read =
            retry(
                deadline, () -> client.get(server, "/v1/boards/" + board), SideCluster::succeeded);
        recorder.write(new Entry.Step(experiment, Action.LAST_EDIT, board, Json.object(), edit));
        recorder.write(new Entry.Step(experiment, Action.LAST_READ, board, Json.object(), read));
      }
    }
  }

  /** For six minutes after a loss, a board takes only edits that say when they were sent. */
  private ObjectNode lastEditOf(String board) {
    ObjectNode edit = client.append(List.of(board));
    return lostBoards.contains(board) ? edit.put("at", System.currentTimeMillis()) : edit;
  }

  /** Records the servers that have ended by themselves. */
  void recordExits() {
    for (var server : cluster.servers) {
      server
          .reap()
          .ifPresent(
              code ->
                  recorder.write(
                      new Entry.Exit(server.name + " of " + experiment, code, recorder.now())));
    }
  }

  @Override
  public void close() {
    client.close();
    recordExits();
    cluster.close();
  }
}
