package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.RawSocket;
import tessera.server.testing.Socket;

/**
 * Edits without {@code at} wait in the sockets of a server that is stopped with SIGSTOP. The
 * server's limit on that wait is lowered, so that five seconds are a long stall.
 */
final class PausedServerTest {
  private static final String REFUSAL = "cannot tell how long";

  @Test
  void editsThatWaitedOutALongPauseAreRefusedAndMayBeSentAgain(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      ProcessCluster.Server paused = cluster.server("s1");
      paused.javaOptions = "-Dtessera.maxWaitMillis=3000";
      cluster.found();
      Http http = paused.http;
      String settings = "{'app':'berth-plan','replicas':3,'init':{'berths':[],'cranes':[]}}";
      assertThat(http.insist("PUT", "/v1/boards/quay", settings).code()).isIn(200, 201);
      String split = post(http, 1);

      try (var halfRead = new RawSocket(paused.port);
          var established = new RawSocket(paused.port);
          var webSocket = Socket.to(http)) {
        halfRead.send(split.substring(0, split.length() - 1));
        established.send("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").expect("200");
        paused.process().pause();
        try (var notYetAccepted = new RawSocket(paused.port)) {
          halfRead.send(split.substring(split.length() - 1));
          established.send(post(http, 2));
          notYetAccepted.send(post(http, 3));
          webSocket.send("{'type':'edit','ref':4," + edit(4).substring(1));
          Thread.sleep(5_000); // This is the stall, which may be longer.

          paused.process().signal("CONT");

          halfRead.expect(REFUSAL);
          established.expect("connection: close");
          notYetAccepted.expect(REFUSAL);
          assertThat(webSocket.next("answer").path("status").asString()).isEqualTo("refused");
          assertThat(webSocket.awaitClose()).startsWith("stalled");
        }
      }

      assertThat(http.insist("GET", "/v1/boards/quay", "").json().path("seq").asInt()).isZero();
      for (int n = 1; n <= 4; n++) {
        assertThat(http.insist("POST", "/v1/edits", edit(n)).json().at("/seqs/quay").asInt())
            .isEqualTo(n);
      }
    }
  }

  @Test
  void changesThatWaitedOutAShortPauseUndoNoLaterOnes(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      ProcessCluster.Server paused = cluster.server("s3");
      Http http = cluster.server("s1").http;
      for (String board : List.of("quay", "back")) {
        assertThat(http.insist("PUT", "/v1/boards/" + board, "{'app':'json'}").code())
            .isIn(200, 201);
      }
      assertThat(http.insist("DELETE", "/v1/boards/back", "").code()).isEqualTo(200);
      var late = new ArrayList<RawSocket>();

      paused.process().pause();
      for (String request :
          List.of(
              "PATCH /v1/boards/quay/labels {\"stage\":\"draft\"}",
              "PUT /v1/boards/quay/retention {\"retainDays\":1}",
              "POST /v1/replacement/pause {}",
              "DELETE /v1/boards/back?purge=true {}")) {
        String[] words = request.split(" ", -1);
        late.add(new RawSocket(paused.port).send(raw(http, words[0], words[1], words[2])));
      }
      http.insist("PATCH", "/v1/boards/quay/labels", "{'stage':'final'}");
      http.insist("PUT", "/v1/boards/quay/retention", "{'retainDays':365}");
      http.insist("POST", "/v1/replacement/resume", "");
      http.insist("POST", "/v1/boards/back/undelete", "");
      Thread.sleep(500); // This is the stall, which may be longer.
      paused.process().signal("CONT");

      for (RawSocket socket : late) {
        try (socket) {
          socket.expect("503");
        }
      }
      assertThat(http.insist("GET", "/v1/boards/quay", "").json().at("/labels/stage").asString())
          .isEqualTo("final");
      assertThat(http.insist("GET", "/v1/boards/back", "").code()).isEqualTo(200);

      // A proxy has held these since the boards were new.
      http.insist("PUT", "/v1/boards/quay/retention?revision=1", "{'retainDays':1}");
      http.insist("PATCH", "/v1/boards/quay/labels?revision=1", "{'stage':'draft'}");
      http.insist("DELETE", "/v1/boards/back?revision=1", "");
      assertThat(http.insist("GET", "/v1/boards/back", "").code()).isEqualTo(200);
      Await.until(
          "the audit log says that none of them stands",
          () ->
              cluster.command("audit").lines().filter(it -> it.contains("overtaken")).count() == 3);
    }
  }

  private static String edit(int n) {
    return "{'client':'c','n':%d,'boards':{'quay':[{'op':'equip','addCranes':['C%d']}]}}"
        .formatted(n, n);
  }

  private static String post(Http server, int n) {
    return raw(server, "POST", "/v1/edits", edit(n).replace('\'', '"'));
  }

  private static String raw(Http server, String method, String path, String body) {
    return "%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"
            .formatted(method, path, server.token())
        + "Content-Length: %d\r\n\r\n%s".formatted(body.length(), body);
  }
}
