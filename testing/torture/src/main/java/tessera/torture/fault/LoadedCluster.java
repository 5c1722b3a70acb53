package tessera.torture.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tessera.torture.fault.Firewall.Rule;
import tessera.torture.load.LibraryUser;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;

/**
 * The cluster of a harsh experiment. It has a firewall, and its boards are also read during the
 * faults, and used through both client libraries.
 */
final class LoadedCluster implements AutoCloseable {
  private static final int EDIT_PERIOD_MS = 25;
  private static final int LIBRARY_PERIOD_MS = 100;
  private static final int BURST_PERIOD_MS = 500;
  private static final int BURST_EDITS = 8;
  private static final int READ_PERIOD_MS = 500;

  final SideCluster side;
  final RandomChoices choices;
  private final Recorder recorder;
  private final Firewall firewall;
  private final List<LibraryUser> users = new ArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private List<Rule> rules = List.of();

  /** Configures the servers, but does not start them. */
  LoadedCluster(Cluster main, Experiment.Kind kind, int size, Recorder recorder, long seed)
      throws IOException, InterruptedException {
    this.recorder = recorder;
    side = new SideCluster(main, kind, size, recorder, seed);
    choices = new RandomChoices(side.cluster.servers.subList(0, size), seed);
    firewall = Firewall.open(side.cluster);
    Runtime.getRuntime().addShutdownHook(new Thread(firewall::close));
  }

  /** Makes a board, whose name must have no digit. */
  void make(String board, List<Server> roster) throws InterruptedException {
    side.make(board, Faults.names(roster).toArray(String[]::new));
  }

  /** Starts all clients on the boards made so far. A lossless load has multi-board edits. */
  void load(boolean lossless) throws IOException, InterruptedException {
    var script = side.cluster.launcher.script().toAbsolutePath();
    var web = script.resolveSibling("web");
    Shell.run(script.toString(), "build");
    Shell.run("npm", "--prefix", web.toString(), "run", "build", "--workspace", "client");
    startUser(
        "java",
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        Shell.run("", List.of(script.toString(), "--class-path", "bench")),
        LibraryUser.unpack("JavaUser.java", side.cluster.folder));
    startUser(
        "typescript",
        "node",
        LibraryUser.unpack("typescript-user.mjs", side.cluster.folder),
        web.resolve("client/dist").toString());
    var client = side.client;
    client.start(EDIT_PERIOD_MS, lossless);
    every(LIBRARY_PERIOD_MS, () -> users.forEach(user -> user.submit(client.draft(lossless))));
    every(BURST_PERIOD_MS, () -> users.forEach(this::submitBurst));
    every(READ_PERIOD_MS, client::readAny);
    every(READ_PERIOD_MS, () -> users.forEach(user -> user.show(client.anyBoard())));
    choices.sleep(2_000, 3_000);
  }

  /** Makes the library keep many edits of one board in flight. */
  private void submitBurst(LibraryUser user) {
    var board = List.of(side.client.anyBoard());
    for (int i = 0; i < BURST_EDITS; i++) {
      user.submit(side.client.append(board));
    }
  }

  private void startUser(String name, String... program) throws IOException {
    var command = new ArrayList<>(List.of(program));
    command.add(side.token);
    command.add(String.join(",", side.names.stream().limit(3).map(side::url).toList()));
    command.add(String.join(",", side.client.boards()));
    var log = side.cluster.folder.resolve(name + ".log");
    users.add(new LibraryUser(name, command, log, side.experiment, recorder));
  }

  private void every(int periodMs, Runnable task) {
    var unused = timer.scheduleWithFixedDelay(task, 0, periodMs, TimeUnit.MILLISECONDS);
  }

  /** Cuts these servers off from all others, in place of the previous network fault. */
  void partition(List<Server> some) throws IOException, InterruptedException {
    cut(some, side.cluster.servers.stream().filter(server -> !some.contains(server)).toList());
  }

  void cut(List<Server> some, List<Server> others) throws IOException, InterruptedException {
    change(List.of(new Rule(some, others, 100), new Rule(others, some, 100)));
  }

  /** Makes the link into a server narrow and lossy, in place of the previous network fault. */
  void narrow(Server server, int kibPerSecond) throws IOException, InterruptedException {
    var all = side.cluster.servers;
    var to = List.of(server);
    change(List.of(new Rule(all, to, 2), Rule.above(kibPerSecond, all, to)));
  }

  void heal() throws IOException, InterruptedException {
    change(List.of());
  }

  /** The network is never whole in between. */
  private void change(List<Rule> next) throws IOException, InterruptedException {
    firewall.add(next);
    firewall.remove(rules);
    rules = next;
  }

  /** Kills servers, records any that had ended by itself, and starts them again. */
  void restart(List<Server> some) throws IOException, InterruptedException {
    side.recordExits();
    some.forEach(Server::sendKill);
    some.forEach(Server::kill);
    for (var server : some) {
      server.start();
    }
  }

  /** Reads the boards back. Each library must answer every edit, and bring its copies level. */
  void readBack() throws InterruptedException {
    side.awaitReady();
    choices.sleep(2_000, 3_000);
    timer.shutdown();
    timer.awaitTermination(1, TimeUnit.MINUTES);
    for (var user : users) {
      await(user + " to answer its edits", user::isIdle);
    }
    side.readBack();
    for (String board : side.client.boards()) {
      long seq =
          Json.number(side.client.get(side.names.get(0), "/v1/boards/" + board).answer(), "seq");
      for (var user : users) {
        await(
            "%s to show %s at %d".formatted(user, board, seq),
            () -> {
              user.show(board);
              return user.copySeq(board) >= seq;
            });
      }
    }
  }

  private void await(String what, BooleanSupplier done) throws InterruptedException {
    long deadline = recorder.now() + SideCluster.TIMEOUT;
    while (!done.getAsBoolean()) {
      if (recorder.now() > deadline) {
        recorder.write(new Entry.Stuck(what + " in " + side.experiment, recorder.now()));
        return;
      }
      Thread.sleep(READ_PERIOD_MS);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    users.forEach(LibraryUser::close);
    side.close();
    firewall.close();
  }
}
