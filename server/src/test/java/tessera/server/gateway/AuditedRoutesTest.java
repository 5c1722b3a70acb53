package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.server.audit.AdminAction;
import tessera.server.auth.Rights;
import tessera.server.gateway.http.HttpRoutes;

final class AuditedRoutesTest {
  private static final Map<String, String> VALUES =
      Map.of("app", "'json'", "replicas", "3", "confirm", "true", "retainDays", "9");
  private static final String LIST_BOARDS = "\0\0";

  /** These read, or change only a board's contents, which its history records. */
  private static final List<String> UNRECORDED =
      List.of(
          "/v1/edits",
          "/v1/boards/north/revert",
          "/v1/reads",
          "/v1/diffs",
          "/v1/previews",
          "/v1/changes",
          "/v1/ok-to-stop");

  @AutoClose private final FakeServer server = new FakeServer();

  /** It goes through the table of routes, so that a new one can't go unrecorded by mistake. */
  @Test
  void everyRouteThatChangesAnythingButABoardsContentsIsRecorded() throws Exception {
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      String path = route.path().pattern().replace("([^/]*)", "north");
      if (!route.method().equals(HttpMethod.GET) && !UNRECORDED.contains(path)) {
        var values = new HashMap<>(VALUES);
        values.put("servers", route.method().equals(HttpMethod.PUT) ? "[]" : "['s1']");
        String body =
            route.kind().fields().stream()
                .filter(values::containsKey)
                .map(field -> "'" + field + "':" + values.get(field))
                .collect(Collectors.joining(",", "{", "}"));
        server.recorded.clear();

        server
            .admin()
            .send(route.method().name(), path, path.equals("/v1/archival") ? LIST_BOARDS : body);

        assertThat(server.recorded).as(path).singleElement().returns("root", it -> it.subject());
      }
    }
  }

  @Test
  void aBackupTokenCopiesNoBoardWithoutARecordAndItsRecordsAreRationed() throws Exception {
    server.answerWith(new Answer.Found(FakeServer.snapshot("{}")));
    var rights =
        new Rights(
            "nightly", false, List.of(), List.of(), List.of(), false, true, Long.MAX_VALUE / 2);

    server.as(rights).send("POST", "/v1/archival", "\1\5north");

    assertThat(server.recorded)
        .containsExactly(new AdminAction("nightly", "backup-or-restore", "", "").rationed());
  }

  @Test
  void aNarrowTokensCreationIsRecordedOnlyIfItsBoardMayNotExist() throws Exception {
    var maker =
        server.as(
            new Rights(
                "maker",
                false,
                List.of(),
                List.of(),
                List.of("*"),
                false,
                false,
                Long.MAX_VALUE / 2));
    server.answerWith(new Report.Retention("north", 7, 1));
    maker.send("PUT", "/v1/boards/north", "{'app':'json'}");

    assertThat(server.requests).last().isInstanceOf(Request.CreateBoard.class);
    assertThat(server.recorded).isEmpty();

    server.answerWith(new Answer.Unknown("late"));
    maker.send("PUT", "/v1/boards/south", "{'app':'json'}");

    assertThat(server.recorded).extracting(AdminAction::target).containsExactly("south");
  }

  @Test
  void readsDryRunsAndRequestsWithoutTheRightAreNotRecorded() throws Exception {
    server.admin().get("/v1/status");
    server.admin().send("POST", "/v1/accept-loss", "{'servers':['s1']}");
    server.planner(FakeServer.DAY_MILLIS).send("DELETE", "/v1/boards/north", "");

    assertThat(server.requests).hasSize(2);
    assertThat(server.recorded).isEmpty();
  }
}
