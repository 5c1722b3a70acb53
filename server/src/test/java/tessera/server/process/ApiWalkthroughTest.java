package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.server.testing.Http.json;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

/** The public contract on four real servers. Boards live on s1 to s3, so s4 must forward. */
final class ApiWalkthroughTest {
  private static final String SETTINGS =
      "{'app':'berth-plan','replicas':3,'servers':['s1','s2','s3'],"
          + "'init':{'berths':['B1','B2'],'cranes':['C1']}}";

  private static ProcessCluster cluster;
  private static Http member;
  private static Http outsider;

  @BeforeAll
  static void found(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 4);
    // By name, so that the resolver is on the path too.
    cluster.server("s3").advertised = "localhost:" + cluster.server("s3").port;
    cluster.found();
    member = cluster.server("s2").http;
    outsider = cluster.server("s4").http;
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aBoardIsMadeOnceAndASecondInitChangesNothing() throws Exception {
    assertThat(outsider.insist("GET", "/v1/boards/made", "").code()).isEqualTo(404);
    assertThat(outsider.send("PUT", "/v1/boards/made?timeoutMs=60000", SETTINGS).code())
        .isEqualTo(201);
    assertThat(cluster.init().exitCode()).isZero();

    assertThat(member.insist("PUT", "/v1/boards/made", SETTINGS).code()).isEqualTo(200);
    assertThat(member.insist("PUT", "/v1/boards/made", SETTINGS.replace("C1", "C2")).code())
        .isEqualTo(409);
    assertThat(member.insist("PUT", "/v1/boards/odd", "{'app':'chess'}").code()).isEqualTo(400);
    assertThat(member.insist("GET", "/v1/boards/made", "").json().path("state"))
        .isEqualTo(json("{'berths':['B1','B2'],'cranes':['C1'],'calls':{}}"));
  }

  @Test
  void anEditIsAppliedOnceWhereverItIsSentAndIsThenRead() throws Exception {
    create("once");
    String first = booking("once", 1, "a", 100);

    for (ProcessCluster.Server server : cluster.servers) {
      assertThat(server.http.insist("POST", "/v1/edits", first).json().path("seqs"))
          .isEqualTo(json("{'once':1}"));
    }
    var clash = outsider.insist("POST", "/v1/edits", booking("once", 2, "b", 150));

    assertThat(clash.code()).isEqualTo(409);
    assertThat(clash.field("reason")).isEqualTo("overlap");
    assertThat(clash.field("try")).isIn("s1", "s2", "s3");
    assertThat(outsider.metric("tessera_edit_duration_seconds_count")).isPositive();
    JsonNode read = outsider.insist("GET", "/v1/boards/once", "").json();
    assertThat(read.at("/state/calls/a/version").asInt()).isEqualTo(1);
    assertThat(member.insist("GET", "/v1/boards/once?atLeast=1", "").field("hash"))
        .isEqualTo(read.path("hash").asString());
    assertThat(
            outsider
                .insist("POST", "/v1/reads", "{'boards':['once']}")
                .json()
                .at("/boards/once/state"))
        .isEqualTo(read.path("state"));
    JsonNode events =
        outsider.insist("GET", "/v1/boards/once/history?after=0", "").json().path("events");
    assertThat(events).hasSize(1);
    assertThat(events.at("/0/ops")).isEqualTo(json(first).at("/boards/once"));
  }

  @Test
  void whatOnlyTheBoardCanJudgeIsInvalidToo() throws Exception {
    create("strict");
    String nonsense = "{'client':'x','n':1,'boards':{'strict':[{'op':'sink'}]}}";
    String ancient = booking("strict", 1, "a", 100).replace("'n':1", "'n':1,'at':1000");

    assertThat(outsider.insist("POST", "/v1/edits", nonsense).field("reason"))
        .isEqualTo("malformed");
    assertThat(outsider.insist("POST", "/v1/edits", ancient).field("reason")).isEqualTo("expired");
    assertThat(outsider.insist("POST", "/v1/edits", booking("nowhere", 1, "a", 1)).code())
        .isEqualTo(404);
  }

  @Test
  void theLargestEditCrossesTheWireInPieces() throws Exception {
    create("large");
    var ops = new StringBuilder();
    for (int i = 0; i < 61; i++) {
      ops.append(i == 0 ? "" : ",")
          .append(
              "{'op':'book','call':{'id':'c%d','berth':'B1','start':%d,'end':%d,'note':'%s'}}"
                  .formatted(i, i, i + 1, "x".repeat(4096)));
    }

    var answer =
        outsider.insist(
            "POST", "/v1/edits", "{'client':'l','n':1,'boards':{'large':[" + ops + "]}}");

    assertThat(answer.field("status")).isEqualTo("confirmed");
    assertThat(outsider.insist("GET", "/v1/boards/large", "").json().at("/state/calls"))
        .hasSize(61);
  }

  @Test
  void watchersSeeEachEditFromWhereTheyAsked() throws Exception {
    create("seen");
    member.insist("POST", "/v1/edits", booking("seen", 1, "a", 100));
    outsider.insist("GET", "/v1/boards/seen", "");
    var reader = new Http(outsider.port(), cluster.token("--subject=ines", "--read=se*"));
    try (var remote = Socket.to(reader);
        var local = Socket.to(member)) {
      assertThat(remote.ask("{'type':'watch','ref':1,'board':'seen','local':true}").path("status"))
          .isEqualTo(json("'invalid'"));
      remote.ask("{'type':'watch','ref':2,'board':'seen'}");
      local.ask("{'type':'watch','ref':2,'board':'seen','after':0,'local':true}");
      long snapshotSeq = remote.next("snapshot").path("seq").asLong();

      member.insist("POST", "/v1/edits", booking("seen", 2, "b", 200));

      assertThat(remote.next("edit").path("seq").asLong()).isEqualTo(snapshotSeq + 1);
      assertThat(local.next("edit").path("seq").asInt()).isEqualTo(1);
      assertThat(local.next("edit").path("hash").asString())
          .isEqualTo(outsider.insist("GET", "/v1/boards/seen", "").field("hash"));
    }
  }

  @Test
  void anOperatorCanLookInside() throws Exception {
    create("inside");

    Await.until(
        "s4 knows all", () -> outsider.get("/v1/cluster").json().path("servers").size() == 4);
    assertThat(outsider.get("/v1/placement").json().at("/boards/inside"))
        .extracting(JsonNode::asString)
        .containsExactlyInAnyOrder("s1", "s2", "s3");
    Await.until("s2 lists it", () -> member.get("/v1/replicas").text().contains("\"inside\""));
    assertThat(outsider.get("/v1/replicas").json().path("replicas")).isEmpty();
    for (String counted :
        "views_installed_total datagrams_sent_total sent_bytes_total log_syncs_total peers live_bytes"
            .split(" ", -1)) {
      assertThat(member.metric("tessera_" + counted)).as(counted).isPositive();
    }
    assertThat(member.metric("tessera_log_sync_duration_seconds_count")).isPositive();
    assertThat(member.metric("tessera_disk_free_bytes"))
        .isBetween(1L, member.metric("tessera_disk_size_bytes"));
    assertThat(member.metric("tessera_unstable_bytes")).isNotNegative();
    assertThat(member.metric("tessera_resent_bytes_total")).isNotNegative();
  }

  private static void create(String board) throws Exception {
    assertThat(outsider.insist("PUT", "/v1/boards/" + board, SETTINGS).code()).isIn(200, 201);
  }

  private static String booking(String board, int n, String id, int start) {
    String call = "{'id':'%s','berth':'B1','start':%d,'end':%d}".formatted(id, start, start + 100);
    return "{'client':'%s','n':%d,'boards':{'%s':[{'op':'book','call':%s}]}}"
        .formatted(board, n, board, call);
  }
}
