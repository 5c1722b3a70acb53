package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.testing.Await;
import tessera.server.testing.Socket;

/** Three real servers under faults, while planners edit. Each test ends by checking every edit. */
final class FaultsTest {
  @AutoClose private ProcessCluster cluster;
  @AutoClose private Planners planners;

  @BeforeEach
  void startEditing(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    planners = new Planners(cluster);
    planners.awaitProgress();
    awaitAllMembers();
  }

  @AfterEach
  void nothingConfirmedIsLostAndAllReplicasAgree() throws Exception {
    planners.awaitProgress();
    planners.stopAndVerify();
  }

  @Test
  void aBoardOutlivesItsSequencer() throws Exception {
    ProcessCluster.Server sequencer = sequencer();

    sequencer.kill();
    planners.awaitProgress();

    sequencer.start();
  }

  @Test
  void aPausedSequencerIsReplacedAndAnswersNothingStaleWhenItWakes() throws Exception {
    ProcessCluster.Server sequencer = sequencer();

    sequencer.process().pause();
    planners.awaitProgress();

    sequencer.process().signal("CONT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "TERM"})
  void aBoardOutlivesARestartBesideADeadServer(String signal) throws Exception {
    ProcessCluster.Server restarted = cluster.server("s2");
    cluster.server("s3").kill();
    planners.awaitProgress();

    restarted.process().signal(signal);
    restarted.process().exitCode();
    restarted.start();
    restarted.awaitReady();
    planners.awaitProgress();

    cluster.server("s3").start();
  }

  @Test
  void everyDiskIsWipedInTurn() throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      server.kill();
      server.wipe();
      planners.awaitProgress();

      server.start();
      server.awaitReady();
    }
  }

  @Test
  void allServersDieAtOnceAndOneLosesItsDisk() throws Exception {
    ProcessCluster.Server sequencer = sequencer();

    for (ProcessCluster.Server server : cluster.servers) {
      server.process().process().destroyForcibly();
    }
    cluster.servers.forEach(ProcessCluster.Server::kill);
    sequencer.wipe();

    for (ProcessCluster.Server server : cluster.servers) {
      server.start();
    }
  }

  @Test
  void aLoneSurvivorRefusesAndSaysSoToWatchersUntilTheOthersReturn() throws Exception {
    ProcessCluster.Server survivor = cluster.server("s1");
    try (var watcher = Socket.to(survivor.http)) {
      watcher.send("{'type':'watch','ref':1,'board':'north','local':true}");
      watcher.next("snapshot");

      cluster.server("s2").kill();
      cluster.server("s3").kill();

      watcher.next("stalled");
      Await.until(
          "reads are refused",
          () -> survivor.http.get("/v1/boards/north").field("reason").equals("no_majority"));
      assertThat(survivor.http.get("/v1/boards/north?atLeast=1").code()).isEqualTo(200);
      assertThat(survivor.http.get("/v1/boards/unheard-of?timeoutMs=500").code()).isEqualTo(503);

      cluster.server("s2").start();
      cluster.server("s3").start();
      watcher.next("live");
    }
  }

  private ProcessCluster.Server sequencer() throws Exception {
    var name = new String[1];
    Await.until(
        "north has a sequencer",
        () -> {
          name[0] = Planners.replica(cluster.server("s1"), "north").path("sequencer").asString("");
          return !name[0].isEmpty();
        });
    return cluster.server(name[0]);
  }

  private void awaitAllMembers() throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      for (String board : Planners.BOARDS) {
        Await.until(
            server.name + " is a member of " + board,
            () -> Planners.replica(server, board).path("status").asString().equals("member"));
      }
    }
  }
}
