package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The {@code json} app on real servers: made through one, edited through another, read on all. */
@SuppressWarnings("NullAway.Init")
class JsonPatchSuiteTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> everyEnabledCasePasses() {
    List<DynamicTest> tests = new ArrayList<>();
    for (String file : List.of("tests.json", "spec_tests.json")) {
      var text = getClass().getResourceAsStream("/json-patch-test-suite/" + file);
      for (JsonNode example : JsonMapper.shared().readTree(Objects.requireNonNull(text))) {
        String board = "case-" + tests.size();
        if (!example.path("disabled").asBoolean(false)) {
          tests.add(dynamicTest(board + " " + example.path("comment"), () -> run(board, example)));
        }
      }
    }
    assertThat(tests).hasSize(91);
    return tests.stream();
  }

  @Test
  void aDocumentIsAnyValue() throws Exception {
    List<String> documents = List.of("null", "false", "0.5", "'text'", "[]");
    for (int i = 0; i < documents.size(); i++) {
      create("any-" + i, documents.get(i));
      assertEveryReplicaShows("any-" + i, 0, Http.json(documents.get(i)));
    }
  }

  @Test
  void anEditOfTwoDocumentsIsWholeOrAbsent() throws Exception {
    create("inbox", "{'letter': 'hello'}");
    create("outbox", "{'open': false}");
    String move =
        """
        'inbox': [{'op': 'remove', 'path': '/letter'}],
        'outbox': [{'op': 'test', 'path': '/open', 'value': %s},
                   {'op': 'add', 'path': '/letter', 'value': 'hello'}]""";

    assertThat(edit("guarded", move.formatted(true)).field("reason")).isEqualTo("test_failed");
    assertEveryReplicaShows("inbox", 0, Http.json("{'letter': 'hello'}"));

    assertThat(edit("moved", move.formatted(false)).field("status")).isEqualTo("confirmed");
    assertEveryReplicaShows("inbox", 1, Http.json("{}"));
    assertEveryReplicaShows("outbox", 1, Http.json("{'open': false, 'letter': 'hello'}"));
  }

  private static void run(String board, JsonNode example) throws Exception {
    JsonNode before = example.get("doc");
    create(board, before.toString());
    Http.Response answer = edit(board, "'" + board + "': " + example.get("patch"));
    if (example.has("error")) {
      assertThat(answer.field("reason"))
          .as(answer.text())
          .isIn("malformed", "missing", "test_failed");
      assertEveryReplicaShows(board, 0, before);
    } else {
      assertThat(answer.field("status")).as(answer.text()).isEqualTo("confirmed");
      assertEveryReplicaShows(board, 1, example.has("expected") ? example.get("expected") : before);
    }
  }

  private static void create(String board, String document) throws Exception {
    String body = "{'app': 'json', 'init': " + document + "}";
    Http.Response answer = cluster.server("s1").http.insist("PUT", "/v1/boards/" + board, body);
    assertThat(answer.field("status")).as(answer.text()).isEqualTo("ok");
  }

  private static Http.Response edit(String client, String parts) throws Exception {
    String body = "{'client': '%s', 'n': 1, 'boards': {%s}}".formatted(client, parts);
    return cluster.server("s2").http.insist("POST", "/v1/edits", body);
  }

  private static void assertEveryReplicaShows(String board, long seq, JsonNode state)
      throws Exception {
    for (ProcessCluster.Server server : cluster.servers) {
      JsonNode read = server.http.insist("GET", "/v1/boards/" + board, "").json();
      assertThat(read.get("state")).isEqualTo(state);
      assertThat(read.get("seq").asLong()).isEqualTo(seq);
    }
  }
}
