package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** SIGTERM, as a client sees it that takes no notice of it. */
final class GracefulShutdownTest {
  private static final String EDIT =
      "{'type':'edit','ref':%d,'client':'c','n':%<d,'boards':{'east':[{'op':'equip','addBerths':['B%<d']}]}}";

  /** The notice outlasts the test, so that a slow machine cannot miss it. */
  @Test
  void aClientIsWarnedServedAndToldWhereToGo(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server leaver = cluster.server("s1");
      leaver.flags = List.of("--notice=60");
      found(cluster);

      try (var socket = Socket.to(leaver.http)) {
        leaver.process().signal("TERM");
        socket.next("leaving");
        assertThat(leaver.http.get("/readyz").code()).isEqualTo(503);

        String sooner = "";
        for (int n = 1; sooner.isEmpty(); n++) {
          JsonNode answer = socket.ask(EDIT.formatted(n));
          assertThat(answer.path("status").asString()).isEqualTo("confirmed");
          sooner = answer.path("try").asString("");
        }
        assertThat(sooner).isIn("s2", "s3");
      }
    }
  }

  @Test
  void anEditThatNobodyCanTakeIsAnsweredBeforeTheConnectionCloses(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server leaver = cluster.server("s1");
      leaver.flags = List.of("--notice=0");
      found(cluster);

      try (var socket = Socket.to(leaver.http)) {
        cluster.server("s2").process().pause();
        cluster.server("s3").process().pause();
        socket.send(EDIT.formatted(1));
        socket.send("{'type':'cluster','ref':2}");
        JsonNode first = socket.next("answer"); // Either shows that the edit has been read.

        leaver.process().signal("TERM");

        JsonNode second = socket.next("answer");
        JsonNode ofEdit = first.path("ref").asInt() == 1 ? first : second;
        assertThat(ofEdit.path("status").asString()).isIn("unknown", "refused");
        assertThat(socket.awaitClose()).startsWith("leaving");
      }
      assertThat(leaver.process().exitCode()).isZero();
      assertThat(leaver.process().out()).contains("lack a majority or a sequencer elsewhere");
    }
  }

  private static void found(ProcessCluster cluster) throws Exception {
    cluster.found();
    String board = "{'app':'berth-plan','replicas':3,'servers':['s1','s2','s3'],'init':{}}";
    assertThat(cluster.server("s1").http.insist("PUT", "/v1/boards/east", board).code())
        .isIn(200, 201);
  }
}
