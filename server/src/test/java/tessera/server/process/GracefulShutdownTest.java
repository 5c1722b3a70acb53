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

  @Test
  void aClientIsWarnedServedAndToldWhereToGoAndNoAnswerIsLost(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server leaver = cluster.server("s1");
      leaver.flags = List.of("--notice=4");
      cluster.found();
      String board = "{'app':'berth-plan','replicas':3,'servers':['s1','s2','s3'],'init':{}}";
      assertThat(leaver.http.insist("PUT", "/v1/boards/east", board).code()).isIn(200, 201);

      int confirmed = 0;
      try (var socket = Socket.to(leaver.http)) {
        leaver.process().signal("TERM");
        socket.next("leaving");
        assertThat(leaver.http.get("/readyz").code()).isEqualTo(503);

        String sooner = "";
        while (sooner.isEmpty()) {
          JsonNode answer = socket.ask(EDIT.formatted(++confirmed));
          assertThat(answer.path("status").asString()).isEqualTo("confirmed");
          sooner = answer.path("try").asString("");
          Thread.sleep(20);
        }
        assertThat(sooner).isIn("s2", "s3");

        // With nobody to pass it to, it is still answered before the connection closes.
        cluster.server("s2").process().signal("STOP");
        cluster.server("s3").process().signal("STOP");
        socket.send(EDIT.formatted(confirmed + 1));
        assertThat(socket.next("answer").path("status").asString()).isIn("unknown", "refused");
        assertThat(socket.awaitClose()).startsWith("leaving");
      }
      assertThat(leaver.process().exitCode()).isZero();
      assertThat(leaver.process().out()).contains("lack a majority or a sequencer elsewhere");
    }
  }
}
