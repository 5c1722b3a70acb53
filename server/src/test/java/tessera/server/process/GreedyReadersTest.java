package tessera.server.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;

/** Many readers ask at once for more than a small heap holds. The server may only refuse them. */
@SuppressWarnings("NullAway.Init") // JUnit calls begin first.
final class GreedyReadersTest {
  private final Random random = new Random(1);
  private ProcessCluster cluster;
  private Http http;
  private int edits;

  @BeforeEach
  void begin(@TempDir Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    for (ProcessCluster.Server server : cluster.servers) {
      server.javaOptions = "-Xmx256m";
      server.flags = List.of("--lanes=1");
    }
    cluster.found();
    http = cluster.server("s1").http;
  }

  @AfterEach
  void end() throws Exception {
    cluster.close();
  }

  @Test
  void pastStatesAndDiffsOfALargeBoard() throws Exception {
    create("large", "{'n': 0}");
    for (int part = 0; part < 40; part++) {
      edit("large", "{'op': 'add', 'path': '/part" + part + "', 'value': " + noise() + "}");
    }
    // Enough edits follow for a base of the whole state, and for several pages after it.
    for (int i = 0; i < 100; i++) {
      edit("large", "{'op': 'replace', 'path': '/n', 'value': " + noise() + "}");
    }

    askAtOnce(200, reader -> () -> http.get("/v1/boards/large?seq=" + (139 - reader % 8)));
    String diff = "{'from': {'board': 'large', 'seq': 139}, 'to': {'board': 'large', 'seq': 138}}";
    askAtOnce(100, reader -> () -> http.send("POST", "/v1/diffs", diff));

    assertThat(http.insist("GET", "/v1/boards/large?seq=139", "").code()).isEqualTo(200);
    assertThat(http.insist("POST", "/v1/diffs", diff).code()).isEqualTo(200);
  }

  @Test
  void searchesWhoseMatchesAreWholeDocuments() throws Exception {
    String copies =
        IntStream.range(0, 9)
            .mapToObj(i -> "{'op': 'copy', 'from': '/bay', 'path': '/bay" + i + "'}")
            .collect(joining(","));
    for (int ship = 0; ship < 20; ship++) {
      create("ship" + ship, "{'vessel': 'Aurora " + ship + "', 'bay': " + noise() + "}");
      edit("ship" + ship, copies);
    }

    askAtOnce(64, reader -> () -> http.get("/v1/search?vessel=Aurora&timeoutMs=20000"));

    Http.Response many = http.insist("GET", "/v1/search?vessel=Aurora", "");
    assertThat(many.json().path("matches").size()).isBetween(4, 5);
    assertThat(many.json().path("truncated").asBoolean()).isTrue();
    Http.Response one = http.insist("GET", "/v1/search?vessel=Aurora%2019", "");
    assertThat(one.json().path("matches").size()).isOne();
    assertThat(one.json().path("truncated").asBoolean()).isFalse();
  }

  private static void askAtOnce(int count, IntFunction<Callable<Http.Response>> requests)
      throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(count);
    try {
      var codes = new ArrayList<Future<Integer>>();
      for (int reader = 0; reader < count; reader++) {
        Callable<Http.Response> request = requests.apply(reader);
        codes.add(threads.submit(() -> request.call().code()));
      }
      for (Future<Integer> code : codes) {
        assertThat(code.get()).isIn(200, 503);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Returns a JSON string of 100 kB that cannot be compressed much. */
  private String noise() {
    var bytes = new byte[75_000];
    random.nextBytes(bytes);
    return "'" + Base64.getEncoder().encodeToString(bytes) + "'";
  }

  private void create(String board, String init) throws Exception {
    String body = "{'app': 'json', 'init': " + init + "}";
    assertThat(http.insist("PUT", "/v1/boards/" + board, body).field("status")).isEqualTo("ok");
  }

  private void edit(String board, String ops) throws Exception {
    String body =
        "{'client': 'c', 'n': %d, 'at': %d, 'boards': {'%s': [%s]}}"
            .formatted(++edits, System.currentTimeMillis(), board, ops);
    assertThat(http.insist("POST", "/v1/edits", body).code()).isEqualTo(200);
  }
}
