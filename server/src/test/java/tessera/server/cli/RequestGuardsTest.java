package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class RequestGuardsTest {
  private static final RequestGuards OLD =
      new RequestGuards(
          path ->
              json(path.equals("/v1/cluster") ? "{'servers':[]}" : "{'reason':'no_such_route'}"));

  private static final RequestGuards NEW =
      new RequestGuards(
          path ->
              json(
                  switch (path) {
                    case "/v1/cluster" -> "{'servers':[],'features':['undelete']}";
                    case "/v1/revision" -> "{'revision':7}";
                    case "/v1/boards/north/revision" -> "{'revision':41}";
                    default -> "{'reason':'no_such_board'}";
                  }));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE /v1/boards/north {}",
        "GET /v1/boards/north?seq=1& {}",
        "GET /v1/boards/north?format=csv {}",
        "GET /v1/boards/north/history?since=1&subject=ines& {}",
        "GET /v1/boards?match=trial-* {}",
        "POST /v1/edits {'ifSeq':0}",
        "POST /v1/accept-loss {'onlyIfSure':true}"
      })
  void whatAnEarlierReleaseWouldMisreadIsNotSent(String request) {
    assertThatThrownBy(() -> pathOf(OLD, request)).hasMessageContaining("upgrade finalize");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE /v1/boards/north?purge=true {}",
        "GET /v1/boards/north? {}",
        "GET /v1/boards/north/history?after=3& {}",
        "GET /v1/boards {}",
        "PUT /v1/boards/north/retention {'retainDays':3}",
        "POST /v1/servers/s1/drain {}"
      })
  void whatItUnderstandsIsSentAsItIs(String request) throws Exception {
    assertThat(pathOf(OLD, request)).isEqualTo(request.split(" ", -1)[1]);
  }

  @Test
  void aChangeNamesTheRevisionOfItsBoardOrOfTheFleet() throws Exception {
    assertThat(pathOf(NEW, "DELETE /v1/boards/north {}")).endsWith("north?revision=41");
    assertThat(pathOf(NEW, "PATCH /v1/boards/north/labels {}")).endsWith("?revision=41");
    assertThat(pathOf(NEW, "POST /v1/boards/absent/undelete {}")).endsWith("?revision=0");
    assertThat(pathOf(NEW, "POST /v1/boards/north/resize {}")).endsWith("?revision=7");
    assertThat(pathOf(NEW, "DELETE /v1/boards/north?purge=true {}")).endsWith("&revision=7");
    assertThat(pathOf(NEW, "PUT /v1/boards/north {}")).endsWith("north");
  }

  private static String pathOf(RequestGuards guards, String request) throws Exception {
    String[] words = request.split(" ", -1);
    return guards.pathFor(words[0], words[1], json(words[2]));
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }
}
