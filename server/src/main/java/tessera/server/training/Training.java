package tessera.server.training;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tessera.server.cli.AdminClient;
import tessera.server.cli.TokenCommand;
import tessera.server.cli.dev.DevCluster;
import tessera.server.cli.dev.DevServer;
import tessera.server.runtime.StartupException;

/**
 * Has the JVM record one server of a throwaway cluster, first in calm and then through failures. A
 * compiler that starts from this record keeps the paths of those failures in its code, and may
 * leave out the rest. See journal/decisions/trained-compiler.md.
 */
public final class Training {
  private static final int SERVERS = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** An edit's path is fully compiled after so many. Only then does a failure leave a mark. */
  private static final int WARMING_EDITS = 40_000;

  private static final int BETWEEN_FAILURES = 8_000;

  /** Rates, in thousands of edits a second. The second makes a small cluster batch and queue. */
  private static final int CALM = 4;

  private static final int SURGE = 30;

  private final DevCluster cluster;
  private final String token;
  private final TrainingLoad load;
  private final long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();

  private Training(DevCluster cluster) {
    this.cluster = cluster;
    this.token = TokenCommand.adminToken(cluster.secret(), "training", Duration.ofHours(1));
    List<URI> urls = cluster.servers().stream().map(server -> URI.create(server.url())).toList();
    this.load = new TrainingLoad(urls, token);
  }

  /** Works in the current folder, and leaves the JVM's record in the file that is named. */
  public static void main(String[] args) throws IOException, InterruptedException {
    // The JVM's own trap limits let it note each path that a failure takes for the first time.
    String recorded =
        "-Xmx1g -XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:AOTMode=record"
            + (" -XX:AOTConfiguration=" + args[0]);
    String other = "-Xmx512m -XX:TieredStopAtLevel=1";
    var cluster = DevCluster.throwaway(Path.of("").toAbsolutePath(), SERVERS);
    try {
      cluster.add(List.of("--lanes=2", "--notice=0"), recorded);
      while (cluster.servers().size() < SERVERS) {
        cluster.add(List.of("--lanes=1"), other);
      }
      new Training(cluster).run();
    } finally {
      cluster.stop();
    }
  }

  private void run() throws IOException, InterruptedException {
    List<DevServer> servers = cluster.servers();
    cluster.found(token, PATIENCE);
    try (load) {
      load.start();
      offer(CALM, WARMING_EDITS / 4);
      offer(SURGE, WARMING_EDITS);
      offer(CALM, BETWEEN_FAILURES);
      pause(servers.get(1), 1_500);
      servers.get(2).kill();
      offer(CALM, BETWEEN_FAILURES / 2);
      servers.get(2).restart();
      offer(CALM, BETWEEN_FAILURES);
      admin(servers.get(2)).send("GET", "/readyz", "");
      pause(servers.get(0), 1_500);
      stopInOrder(servers.get(0));
    }
  }

  /** Offers the rate until so many more edits are confirmed, however slow the machine is. */
  private void offer(int thousandsPerSecond, int edits) throws InterruptedException {
    load.offer(thousandsPerSecond);
    for (long goal = load.confirmed() + edits; load.confirmed() < goal; MILLISECONDS.sleep(100)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new StartupException("the training's cluster is too slow; is this machine busy?");
      }
    }
    admin(cluster.servers().get(0)).send("GET", "/v1/boards/" + TrainingLoad.name(0), "");
  }

  private void pause(DevServer server, long millis) throws IOException, InterruptedException {
    server.setPaused(true);
    try {
      MILLISECONDS.sleep(millis);
    } finally {
      server.setPaused(false);
    }
    offer(SURGE, BETWEEN_FAILURES);
    offer(CALM, BETWEEN_FAILURES / 2);
  }

  private AdminClient admin(DevServer server) {
    return new AdminClient(
        URI.create(server.url()), token, PATIENCE, why -> cluster.requireAlive());
  }

  /** The JVM writes its record as it ends. */
  private void stopInOrder(DevServer server) throws InterruptedException {
    Process process = server.process();
    process.destroy();
    SECONDS.sleep(1);
    load.offer(0);
    if (!process.waitFor(PATIENCE.toSeconds(), SECONDS) || process.exitValue() != 0) {
      throw new StartupException("the recorded server did not stop in order");
    }
  }
}
