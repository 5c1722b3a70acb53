package tessera.server.process;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/** The feed, the listing and search over HTTP and by their commands, on servers of two lanes. */
@SuppressWarnings("NullAway.Init") // JUnit and makeBoards set the fields.
class FeedAndSearchTest {
  private static final String PLAN = "{'app':'berth-plan','init':{'berths':['B1'],'cranes':[]}}";
  private static final String BOOK =
      "{'client':'c','n':%d,'boards':{'%s':[{'op':'book','call':{'id':'c1','vessel':'Aurora','berth':'B1',"
          + "'start':1,'end':2,'fields':{'IMO':'9321483'}}}]}}";

  @TempDir static Path dir;
  private static ProcessCluster cluster;
  private static Http admin;
  private static Http reader;

  @BeforeAll
  static void makeBoards() throws Exception {
    cluster = new ProcessCluster(dir, 4);
    cluster.servers.forEach(server -> server.flags = List.of("--lanes=2"));
    cluster.found();
    admin = cluster.server("s2").http;
    reader = new Http(admin.port(), cluster.token("--subject=r", "--read=rtm-*"));
    int n = 0;
    for (String board : List.of("ams", "rtm-north", "rtm-south")) {
      admin.insist("PUT", "/v1/boards/" + board, PLAN);
      assertThat(admin.insist("POST", "/v1/edits", BOOK.formatted(++n, board)).code())
          .isEqualTo(200);
    }
    admin.insist("PATCH", "/v1/boards/rtm-south/labels", "{'port':'rtm:2'}");
    cluster.server("s4").kill();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void theFeedGivesAReaderItsBoardsOnce() throws Exception {
    var events = new ArrayList<String>();
    JsonNode page = Http.json("{'cursor':null}");
    do {
      page =
          reader
              .insist("POST", "/v1/changes", "{'cursor':%s}".formatted(page.get("cursor")))
              .json();
      page.path("events")
          .forEach(
              it -> events.add(it.path("board").asString() + " " + it.path("type").asString()));
    } while (!page.path("events").isEmpty() || !page.path("unavailable").isEmpty());

    assertThat(events)
        .hasSize(4)
        .containsSubsequence("rtm-north created", "rtm-north edit")
        .containsSubsequence("rtm-south created", "rtm-south edit");
    assertThat(page.path("behind").asLong()).isZero();
    String cursor = page.path("cursor").asString();
    for (String bad :
        List.of(
            "{'cursor':'%s','boards':'rtm-*'}".formatted(cursor),
            "{'cursor':'%s'}".formatted(cursor.substring(0, cursor.length() - 3)),
            "{'cursor':''}",
            "{'cursor':'1.%s'}".formatted("A".repeat(15 << 20)))) {
      assertThat(reader.insist("POST", "/v1/changes", bad).field("reason")).isEqualTo("bad_cursor");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "POST | /v1/changes | {'part':[2,2]} | malformed",
        "POST | /v1/changes | {'part':3} | malformed",
        "POST | /v1/changes | {'waitMs':30001} | malformed",
        "POST | /v1/changes | {'start':'then'} | malformed",
        "POST | /v1/changes | {'boards':['a']} | malformed",
        "POST | /v1/changes | {'board':'a'} | unknown_field",
        "GET | /v1/boards?label=port | | malformed",
        "GET | /v1/boards?limit=0 | | malformed",
        "GET | /v1/boards?deleted=maybe | | malformed",
        "GET | /v1/search | | malformed",
        "GET | /v1/search?vessel=Au | | malformed",
        "GET | /v1/search?field=IMO | | malformed",
      })
  void badInputIsRefused(String method, String path, @Nullable String body, String reason)
      throws Exception {
    assertThat(reader.send(method, path, requireNonNullElse(body, "")).field("reason"))
        .isEqualTo(reason);
  }

  @Test
  void aBodyOfOverSixteenMebibytesIsTooLarge() throws Exception {
    assertThat(reader.send("POST", "/v1/changes", " ".repeat((16 << 20) + 1)).code())
        .isEqualTo(413);
  }

  @Test
  void aReaderListsAndSearchesOnlyItsBoards() throws Exception {
    Await.until(
        "all are listed",
        () -> boardsIn("/v1/boards", "boards").equals(List.of("rtm-north", "rtm-south")));
    Await.until(
        "the label shows",
        () -> boardsIn("/v1/boards?label=port:rtm:2", "boards").equals(List.of("rtm-south")));
    assertThat(reader.insist("GET", "/v1/boards?limit=1", "").field("next")).isEqualTo("rtm-north");
    assertThat(boardsIn("/v1/search?vessel=aur", "matches"))
        .containsExactly("rtm-north", "rtm-south");
    assertThat(boardsIn("/v1/search?field=IMO:9321483&match=*h", "matches")).hasSize(2);
    assertThat(boardsIn("/v1/search?field=IMO:932", "matches")).isEmpty();
  }

  @Test
  void theCommandsPrintTheSame() throws Exception {
    String file = "--cursor-file=" + dir.resolve("cursor");
    Await.until(
        "no board is unavailable",
        () ->
            admin.insist("GET", "/v1/search?vessel=aur", "").json().path("unavailable").isEmpty());

    assertThat(cluster.command("changes", "--boards=ams", file, "--once").lines())
        .map(line -> Http.json(line).path("type").asString())
        .containsExactly("created", "edit");
    assertThat(cluster.command("changes", "--boards=ams", file, "--once")).isEmpty();
    assertThat(cluster.command("changes", "--part=0/1", "--start=now", "--once")).hasLineCount(3);
    assertThat(cluster.command("search", "Aurora", "--match=ams"))
        .containsPattern("ams +c1 +Aurora +B1");
    assertThat(cluster.command("board", "list", "--label", "port=rtm:2"))
        .contains("rtm-south")
        .hasLineCount(2);
  }

  private static List<String> boardsIn(String path, String field) throws Exception {
    return reader
        .insist("GET", path, "")
        .json()
        .path(field)
        .valueStream()
        .map(it -> it.path("board").asString())
        .toList();
  }
}
