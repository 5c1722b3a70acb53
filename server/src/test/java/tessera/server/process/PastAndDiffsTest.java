package tessera.server.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.BoardSpec;
import tessera.client.Diff;
import tessera.client.Edit;
import tessera.client.HistoryFilter;
import tessera.client.Outcome;
import tessera.client.PastState;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * Past states, diffs and tables through HTTP, the commands and the Java client, with a server down.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@SuppressWarnings("NullAway.Init") // The cluster is founded before all tests.
final class PastAndDiffsTest {
  private static final String QUAY = "{'app':'berth-plan','init':{'berths':['B1','B2']}}";

  @TempDir static Path dir;
  @AutoClose private static ProcessCluster cluster;
  private static Http http;
  private static long lastN;

  @BeforeAll
  static void found() throws Exception {
    cluster = new ProcessCluster(dir, 4);
    cluster.found();
    http = cluster.server("s4").http;
    for (String board : "past guard back a b table big java".split(" ", -1)) {
      assertThat(http.insist("PUT", "/v1/boards/" + board, QUAY).code()).isIn(200, 201);
    }
    cluster.server("s1").kill();
  }

  @Test
  void aBoardIsReadAtASeqOrATimeAndItsHistoryIsFiltered() throws Exception {
    JsonNode empty = get("past");
    edit("past", book("a", 0));
    JsonNode one = get("past");
    long time = get("past/history").at("/events/0/time").asLong();
    Await.until("the clock moves on", () -> System.currentTimeMillis() > time + 1_000);
    edit("past", book("b", 10));
    edit("past", "{'op':'cancel','id':'a'}");

    assertThat(get("past?seq=0").get("state")).isEqualTo(empty.get("state"));
    assertThat(get("past?seq=1").get("hash")).isEqualTo(one.get("hash"));
    assertThat(get("past?asOf=" + time).get("state")).isEqualTo(one.get("state"));
    assertThat(
            Http.json(command("board", "read", "past", "--as-of=" + Instant.ofEpochMilli(time)))
                .get("time")
                .asLong())
        .isEqualTo(time);
    assertThat(get("past/retention").get("oldestStateSeq").asLong()).isZero();
    assertThat(get("past/history?item=a").findValuesAsString("seq")).containsExactly("1", "3");
    assertThat(get("past/history?item=a&limit=1").get("next").asLong()).isOne();
    assertThat(get("past/history?since=" + (time + 1)).findValuesAsString("seq"))
        .containsExactly("2", "3");
    assertThat(get("past/history?subject=nobody").has("next")).isFalse();
    assertThat(command("board", "history", "past", "--item=b")).hasLineCount(1);
    assertThat(
            Stream.of(
                    "seq=4",
                    "asOf=9" + time,
                    "seq=1&asOf=1",
                    "seq=-1",
                    "seq=1&atLeast=1",
                    "format=xls")
                .map(query -> codeOf(http, "GET", "/v1/boards/past?" + query, "")))
        .containsExactly(409, 409, 400, 400, 400, 400);
  }

  @Test
  void anEditWithIfSeqAppliesOnceAndOnlyAtThatSeq() throws Exception {
    String edit = "{'client':'g','n':%d,'ifSeq':%d,'boards':{'guard':[" + book("a", 0) + "]}}";

    assertThat(post("/v1/edits", edit.formatted(1, 7)).field("reason")).isEqualTo("changed");
    assertThat(post("/v1/edits", edit.formatted(2, 0)).code()).isEqualTo(200);
    assertThat(post("/v1/edits", edit.formatted(2, 0)).code()).isEqualTo(200);
    assertThat(post("/v1/edits", edit.formatted(2, 1)).field("reason")).isEqualTo("reused");
    assertThat(post("/v1/edits", edit.formatted(3, 0)).field("reason")).isEqualTo("changed");
    assertThat(
            post("/v1/edits", "{'client':'g','n':4,'ifSeq':1,'boards':{'guard':[],'a':[]}}").code())
        .isEqualTo(400);

    String following =
        "{'client':'g','n':5,'follows':2,'ifSeq':1,'boards':{'guard':[{'op':'cancel','id':'a','ifVersion':%d}]}}";
    assertThat(post("/v1/edits", following.formatted(-2)).code()).isEqualTo(200);
    assertThat(post("/v1/edits", following.formatted(1)).code()).isEqualTo(200);
  }

  @Test
  void aRevertCanBeResentAndRespectsRights() throws Exception {
    edit("back", book("a", 0));
    edit("back", "{'op':'cancel','id':'a'}," + book("b", 0));
    String revert = "{'client':'r','n':%d,'toSeq':1,'ifSeq':2}";
    var reader = new Http(http.port(), cluster.token("--subject=guest", "--read=back"));

    assertThat(codeOf(reader, "POST", "/v1/boards/back/revert", revert.formatted(1)))
        .isEqualTo(403);
    assertThat(codeOf(reader, "POST", "/v1/diffs", "{'from':{'board':'back'},'to':{'board':'a'}}"))
        .isEqualTo(403);
    assertThat(codeOf(reader, "GET", "/v1/boards/a?seq=0&format=csv", "")).isEqualTo(403);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              post("/v1/boards/back/revert", revert.formatted(1)).json().at("/seqs/back").asLong())
          .isEqualTo(3);
    }
    assertThat(post("/v1/boards/back/revert", revert.formatted(2)).field("reason"))
        .isEqualTo("changed");
    assertThat(post("/v1/boards/back/revert", "{'client':'r','n':3,'toSeq':1,'ifSeq':3}").code())
        .isEqualTo(200);
    assertThat(
            post("/v1/boards/back/revert", "{'client':'r','n':4,'toSeq':1,'ifSeq':1}")
                .field("reason"))
        .isEqualTo("changed");
    assertThat(get("back").at("/state/calls/a/version").asLong()).isEqualTo(3);

    assertThat(command("board", "revert", "back", "--seq=2")).contains("Nothing was done");
    assertThat(callsOn("back")).containsExactly("a");
    command("board", "revert", "back", "--seq=2", "--yes");
    assertThat(callsOn("back")).containsExactly("b");
  }

  @Test
  void aResendOfARevertGetsItsOutcomeWithoutItsStates() throws Exception {
    for (String board : List.of("from", "to")) {
      http.insist("PUT", "/v1/boards/" + board, "{'app':'berth-plan','init':{'berths':['B1']}}");
    }
    edit("from", book("x", 0));
    String move = "'from':[{'op':'cancel','id':'x'}],'to':[" + book("x", 0) + "]";
    post("/v1/edits", "{'client':'again','n':1,'boards':{" + move + "}}");
    String path = "/v1/boards/from/revert";
    String back = "{'client':'again','n':2,'toSeq':1,'ifSeq':2,'era':'0@2','force':%s}";
    String empty = "{'client':'again','n':3,'toSeq':3,'ifSeq':3,'sentIn':'0'}";
    assertThat(post(path, back.formatted(true)).code()).isEqualTo(200);
    assertThat(post(path, empty).code()).isEqualTo(200);
    edit("from", book("y", 10));

    // Without force, no edit can be worked out, as when the history has lost the states.
    assertThat(post(path, back.formatted(false)).json().at("/seqs/from").asLong()).isEqualTo(3);
    assertThat(post(path, empty).json().at("/seqs/from").asLong()).isEqualTo(3);
    assertThat(get("from").path("seq").asLong()).isEqualTo(4);
  }

  @Test
  void aMoveIsUndoneWholeAndACopyIsAppliedAroundOtherEdits() throws Exception {
    edit("a", book("x", 0) + "," + book("y", 10));
    post(
        "/v1/edits",
        "{'client':'m','n':1,'boards':{'a':[{'op':'cancel','id':'x'}],'b':["
            + book("x", 0)
            + "]}}");

    assertThat(
            post("/v1/boards/a/revert", "{'client':'m','n':2,'toSeq':1,'ifSeq':2}").field("reason"))
        .isEqualTo("not_possible");
    command("board", "undo", "a", "2", "--yes");
    assertThat(callsOn("a")).containsExactly("x", "y");
    assertThat(callsOn("b")).isEmpty();

    command("board", "copy", "a", "trial", "--yes");
    assertThat(get("trial").at("/labels/copiedFrom").asString()).isEqualTo("a@3");
    edit("trial", "{'op':'cancel','id':'y'}");
    edit("a", book("z", 20));
    command("board", "apply", "trial", "--yes");
    assertThat(callsOn("a")).containsExactly("x", "z");
  }

  @Test
  void aTableAndABackupPutABoardBack() throws Exception {
    edit("table", book("a", 0));
    Path csv = Files.writeString(dir.resolve("t.csv"), command("board", "read", "table", "--csv"));
    command("backup", dir.resolve("backup").toString());
    try (var export =
        LaunchedProcess.in(dir, "backup", "export", dir.resolve("backup").toString(), "table")) {
      assertThat(export.exitCode()).isZero();
      Files.writeString(dir.resolve("t.json"), export.out());
    }

    assertThat(csv)
        .content()
        .startsWith("id,vessel,berth,cranes,start,end,note\r\na,'=a,B1,,1970-");
    for (Path file : List.of(csv, dir.resolve("t.json"))) {
      edit("table", "{'op':'cancel','id':'a'}," + book("b", 0));
      command("board", "put", "table", file.toString(), "--yes");
      assertThat(callsOn("table")).containsExactly("a");
      assertThat(get("table").at("/state/calls/a/vessel").asString()).isEqualTo("=a");
    }
  }

  @Test
  void badDiffsAreRefusedWithTheirCauses() throws Exception {
    assertThat(
            http.insist("PUT", "/v1/boards/doc", "{'app':'json','servers':['s2','s3','s4']}")
                .code())
        .isIn(200, 201);
    Map<String, String> reasons =
        Map.of(
            "{'board':'doc'}", "not_possible",
            "{'board':'absent'}", "no_such_board",
            "{'board':'b','sq':1}", "unknown_field",
            "{'board':'b','state':{}}", "malformed",
            "{'csv':'id'}", "malformed",
            "{'state':{'calls':{'c':{'id':'c'}}}}", "malformed");

    for (var to : reasons.entrySet()) {
      assertThat(
              post("/v1/diffs", "{'from':{'board':'b'},'to':" + to.getKey() + "}").field("reason"))
          .isEqualTo(to.getValue());
    }
    assertThat(codeOf(http, "GET", "/v1/boards/doc?format=csv", "")).isEqualTo(409);
  }

  @Test
  void theJavaClientHasEveryMethod() throws Exception {
    String token = cluster.token("--subject=ines", "--write=java");
    var seed = URI.create("http://" + cluster.server("s2").advertised);
    try (var client = TesseraClient.builder(List.of(seed), () -> token).build()) {
      Session ines = client.openSession();
      var booking = Edit.on("java", "[" + book("a", 0).replace('\'', '"') + "]");

      assertThat(ines.edit(booking.ifSeq(1)).get()).isInstanceOf(Outcome.Rejected.class);
      assertThat(ines.edit(booking.ifSeq(0)).get()).isInstanceOf(Outcome.Confirmed.class);
      PastState one = ines.readAt("java", 1).get();
      assertThat(ines.readAt("java", Instant.ofEpochMilli(one.time())).get()).isEqualTo(one);
      assertThat(ines.history("java", HistoryFilter.ALL.item("a").subject("ines")).get().events())
          .hasSize(1);
      Diff.Side table = Diff.Side.ofCsv(ines.readCsv("java").get());
      assertThat(ines.diff(Diff.Side.of("java"), table).get())
          .isEqualTo(new Diff(1, List.of(), "0"));
      assertThat(ines.diff(Diff.Side.of("java", 0), Diff.Side.ofState(one.state())).get().steps())
          .hasSize(1);
      assertThat(ines.revert("java", 0, 1, false).get())
          .isEqualTo(new Outcome.Confirmed(3, Map.of("java", 2L)));
      assertThat(ines.revert("java", 0, 1, false).get()).isInstanceOf(Outcome.Rejected.class);
      assertThat(ines.revert("java", 9, 2, false).get()).isInstanceOf(Outcome.Failed.class);
    }
  }

  @Test
  void aDiffOfSeveralStepsIsSentOnlyOnRequest() throws Exception {
    String calls =
        IntStream.range(0, 2_500)
            .mapToObj(
                i ->
                    "c%d,B1,%s,%s"
                        .formatted(i, Instant.ofEpochSecond(i), Instant.ofEpochSecond(i + 1)))
            .collect(joining("\n", "id,berth,start,end\n", ""));
    String file = Files.writeString(dir.resolve("big.csv"), calls).toString();

    assertThatThrownBy(() -> command("board", "put", "big", file, "--yes"))
        .hasMessageContaining("--in-steps");
    assertThat(callsOn("big")).isEmpty();
    command("board", "put", "big", file, "--yes", "--in-steps");
    assertThat(callsOn("big")).hasSize(2_500);

    command("board", "revert", "big", "--seq=0", "--yes");
    assertThat(post("/v1/boards/big/revert", "{'client':'r','n':1,'toSeq':2,'ifSeq':3}").code())
        .isEqualTo(413);
    command("board", "revert", "big", "--seq=2", "--yes", "--in-steps");
    assertThat(callsOn("big")).hasSize(2_500);
  }

  @Test
  void aDiffTakesFarMoreThanAnEdit() throws Exception {
    String sides = "{'from':{'board':'guard','seq':0},'to':{'csv':'id,berth,start,end,note%s'}}";
    String rows =
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    "\\nc%d,B1,%s,%s,%s"
                        .formatted(
                            i,
                            Instant.ofEpochSecond(i),
                            Instant.ofEpochSecond(i + 1),
                            "x".repeat(900)))
            .collect(joining());

    assertThat(post("/v1/diffs", sides.formatted(rows)).json().findValues("call")).hasSize(1_000);
  }

  @Test
  void theJavaClientMakesADocumentFromAnArray() throws Exception {
    String token = cluster.token("--subject=operator", "--admin");
    var seed = URI.create("http://" + cluster.server("s2").advertised);
    try (var client = TesseraClient.builder(List.of(seed), () -> token).build()) {
      Session operator = client.openSession();
      var unused =
          operator
              .createBoard("list", new BoardSpec("json", 3, "", List.of("s2", "s3", "s4"), "[1]"))
              .get();

      assertThat(operator.readAt("list", 0).get().state()).isEqualTo("[1]");
    }
  }

  private static String command(String... words) throws Exception {
    var line = new ArrayList<>(List.of(words));
    line.add("--url=http://" + cluster.server("s4").advertised);
    line.add("--token=" + cluster.token("--subject=operator", "--admin"));
    try (var process = LaunchedProcess.in(dir, line.toArray(String[]::new))) {
      if (process.exitCode() != 0) {
        throw new IllegalStateException(process.err());
      }
      return process.out();
    }
  }

  private static String book(String id, int start) {
    return "{'op':'book','call':{'id':'%s','vessel':'=%1$s','berth':'B1','start':%d,'end':%d}}"
        .formatted(id, start, start + 5);
  }

  private static void edit(String board, String ops) throws Exception {
    String edit = "{'client':'c','n':%d,'boards':{'%s':[%s]}}".formatted(++lastN, board, ops);
    assertThat(post("/v1/edits", edit).code()).isEqualTo(200);
  }

  private static Http.Response post(String path, String body) throws Exception {
    return http.insist("POST", path, body);
  }

  private static JsonNode get(String path) throws Exception {
    Http.Response answer = http.insist("GET", "/v1/boards/" + path, "");
    assertThat(answer.code()).as(answer.text()).isEqualTo(200);
    return answer.json();
  }

  private static Collection<String> callsOn(String board) throws Exception {
    return get(board).at("/state/calls").propertyNames();
  }

  private static int codeOf(Http as, String method, String path, String body) {
    try {
      return as.insist(method, path, body).code();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
