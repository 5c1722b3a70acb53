package tessera.torture.fault;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tessera.torture.load.WaitingEdit;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Exchange;
import tessera.torture.record.Recorder;

/**
 * Makes the wall clocks of all servers, or of a majority, jump ahead and back under load. Each time
 * that they are right again, every kind of request is tried until it works. The same is done after
 * a restart, and in a cluster that is restored from a backup taken just after a jump.
 */
final class ClockJumps {
  private static final int SERVERS = 4;
  private static final int EDIT_PERIOD_MS = 20;
  private static final int WRONG_MS = 6_000;
  private static final List<String> ALL = List.of("s1", "s2", "s3", "s4");

  /** These two are a majority of the directory and of each board. */
  private static final List<String> MAJORITY = List.of("s2", "s3");

  private static final List<String> ROSTER = List.of("s1", "s2", "s3");

  private record Jump(List<String> servers, Duration offset) {}

  private static final List<Jump> JUMPS =
      List.of(
          new Jump(ALL, Duration.ofDays(30)),
          new Jump(ALL, Duration.ofDays(-30)),
          new Jump(MAJORITY, Duration.ofMinutes(20)),
          new Jump(MAJORITY, Duration.ofHours(-1)),
          new Jump(MAJORITY, Duration.ofDays(365)));

  private final Cluster main;
  private final Recorder recorder;
  private final long seed;
  private int boardsMade;

  ClockJumps(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    this.seed = seed;
  }

  void play() throws IOException, InterruptedException {
    Path backup;
    try (var side = newCluster()) {
      backup = side.cluster.folder.resolve("after-a-jump.backup");
      for (String server : ALL) {
        side.server(server).useFakeClock();
      }
      side.found();
      side.make("north", "s1", "s2", "s3");
      side.make("south", "s2", "s3", "s4");
      side.client.start(EDIT_PERIOD_MS, true);
      Thread.sleep(2_000);
      boolean works = true;
      for (int i = 0; works && i < JUMPS.size(); i++) {
        long right = jump(side, JUMPS.get(i));
        if (i == 0) {
          run(side, "backup", backup);
        }
        works = tryEverything(side, "the clocks were put right", right);
      }
      side.cluster.servers.forEach(Server::kill);
      side.cluster.startFounders();
      side.awaitReady();
      tryEverything(side, "a restart", recorder.now());
      side.readBack();
    }
    try (var restored = newCluster()) {
      restored.cluster.startFounders();
      if (run(restored, "restore", backup, "--servers", String.valueOf(SERVERS))) {
        tryEverything(restored, "a restore", recorder.now());
        restored.readBack();
      }
    }
  }

  private SideCluster newCluster() throws IOException, InterruptedException {
    return new SideCluster(main, Experiment.Kind.CLOCK_JUMPS, SERVERS, recorder, seed);
  }

  /** Gives the time from which every server has seen the right time again. */
  private long jump(SideCluster side, Jump jump) throws IOException, InterruptedException {
    long from = recorder.now();
    setClocks(side, jump.servers, jump.offset);
    requireClock(side, jump.offset);
    side.client.make("s2", "made-" + ++boardsMade, ROSTER);
    Thread.sleep(WRONG_MS);
    setClocks(side, jump.servers, Duration.ZERO);
    side.recordFault("clocks of %s off by %s".formatted(jump.servers, jump.offset), from);
    return recorder.now();
  }

  /**
   * A server that does not see the jump would make the experiment pass without testing anything.
   */
  private static void requireClock(SideCluster side, Duration offset) throws IOException {
    long told = WaitingEdit.clockOf("s2", URI.create(side.url("s2")), side.token);
    long errorMs = told - System.currentTimeMillis() - offset.toMillis();
    if (Math.abs(errorMs) > Duration.ofMinutes(1).toMillis()) {
      throw new IOException("libfaketime did not move the clock of s2, whose hello says " + told);
    }
  }

  private static void setClocks(SideCluster side, List<String> servers, Duration offset)
      throws IOException, InterruptedException {
    for (String server : servers) {
      side.server(server).setClock(offset);
    }
    Thread.sleep(FakeClock.DELAY.toMillis());
    side.client.followClock(offset.toMillis());
  }

  private boolean tryEverything(SideCluster side, String after, long since)
      throws InterruptedException {
    var client = side.client;
    var requests = new ArrayList<Supplier<Exchange>>();
    for (String server : ALL) {
      for (var boards : List.of(List.of("north"), List.of("south"), List.of("north", "south"))) {
        requests.add(() -> client.send(server, client.append(boards)));
        requests.add(
            () -> client.send(server, client.append(boards).put("at", System.currentTimeMillis())));
      }
      requests.add(() -> client.get(server, "/v1/boards/north"));
    }
    String board = "made-" + ++boardsMade;
    requests.add(() -> client.make("s4", board, ROSTER));
    var answers = new ArrayList<Exchange>();
    for (var request : requests) {
      answers.add(SideCluster.retry(since + SideCluster.TIMEOUT, request, SideCluster::succeeded));
    }
    recorder.write(new Entry.Retried(side.experiment, after, since, answers));
    return answers.stream().allMatch(SideCluster::succeeded);
  }

  private boolean run(SideCluster side, String command, Path file, String... options)
      throws InterruptedException {
    var line = new ArrayList<>(List.of(command, file.toString(), "--url", side.url("s1")));
    line.addAll(List.of(options));
    try {
      side.cluster.launcher.run(line.toArray(String[]::new));
      return true;
    } catch (IOException e) {
      recorder.write(new Entry.Stuck("a " + command + " after a jump: " + e, recorder.now()));
      return false;
    }
  }
}
