package tessera.server.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import picocli.CommandLine.Option;
import tessera.server.backup.HttpCluster;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;

/** The options that set the concurrency and the timeout of a backup or a restore. */
final class ArchiveOptions {
  private static final int MAX_WIDTH = 1_024;
  private static final long POLL_MILLIS = 200;

  @Option(names = "--parallel", paramLabel = "N", description = "Boards asked at a time; 32.")
  int width = 32;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for a server or a board that does not answer; 120.")
  int waitSeconds = 120;

  // The history can be thousands of times the size of the states. This is off because history is
  // confirmed data. Turn it on if time or room is short. See
  // journal/decisions/history-in-backups.md.
  @Option(names = "--without-history", description = "Only the states, which is much faster.")
  boolean isWithoutHistory;

  Duration patience() {
    return Duration.ofSeconds(Math.max(0, waitSeconds));
  }

  /** Returns a client that gives the server at {@code --url} as long to restart as a board gets. */
  AdminClient admin(RemoteOptions remote) {
    return new AdminClient(remote.url(), remote.token(), patience(), obstacle -> {});
  }

  /** Waits for a server with an empty disk to learn which cluster it is in. */
  JsonNode describeCluster(RemoteOptions remote) throws InterruptedException {
    Instant deadline = Instant.now().plus(patience());
    for (AdminClient admin = admin(remote); ; Thread.sleep(POLL_MILLIS)) {
      JsonNode cluster = admin.send("GET", "/v1/cluster", "").body();
      if (!cluster.path("id").asString("").equals("0")) {
        return cluster;
      } else if (Instant.now().isAfter(deadline)) {
        throw new StartupException("gave up waiting for " + remote.url() + " to join a cluster");
      }
    }
  }

  /** Returns a way to the server at {@code --url} alone, which need not be in a cluster yet. */
  HttpCluster connectToEntrance(RemoteOptions remote) {
    return new HttpCluster(remote.url(), "", Map.of(), remote.token(), 1, patience());
  }

  HttpCluster connect(RemoteOptions remote) throws InterruptedException {
    if (width < 1 || width > MAX_WIDTH) {
      throw new StartupException("--parallel must be from 1 to " + MAX_WIDTH);
    }
    JsonNode cluster = describeCluster(remote);
    if (!cluster.has("id")) {
      throw new StartupException(
          "the cluster runs a release of disk format 7 or earlier; use that release's command");
    }
    return new HttpCluster(
        remote.url(),
        cluster.path("id").asString(),
        remote.urlsIn(cluster).shortcuts(),
        remote.token(),
        width,
        patience());
  }
}
