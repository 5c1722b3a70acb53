package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Request;
import tessera.server.gateway.http.HttpRoutes;
import tessera.server.gateway.http.OpenApi;
import tessera.server.gateway.json.RequestKind;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class UnknownFieldsTest {
  private static final JsonNode API = JsonMapper.shared().readTree(OpenApi.TEXT);

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http admin = server.admin();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST   | /v1/edits               | {'client':'c','n':1,'boards':{'north':[]},'dryRun':true}     | dryRun
          POST   | /v1/edits               | {'client':'c','n':1,'boards':{'north':[]},'dryRun':null}     | dryRun
          POST   | /v1/edits               | {'client':'c','n':1,'boards':{'north':[]},'confirm':false}   | confirm
          POST   | /v1/edits               | {'client':'c','n':2,'boards':{'north':[]},'retries':[{'m':1}]} | retries.m
          POST   | /v1/edits?dryRun        | {'client':'c','n':1,'boards':{'north':[]}}                   | dryRun
          POST   | /v1/reads               | {'boards':['north'],'atLeast':3}                             | atLeast
          GET    | /v1/boards/north?sek=0  | ``                                                           | sek
          GET    | /v1/boards/north?after=0 | ``                                                          | after
          GET    | /v1/boards/north        | {'atLeast':3}                                                | atLeast
          PUT    | /v1/boards/north        | {'app':'json','retaindays':365}                              | retaindays
          PUT    | /v1/boards/north        | {'app':'json','board':'south'}                               | board
          DELETE | /v1/boards/north        | {'confirm':false}                                            | confirm
          POST   | /v1/servers/s1/drain    | {'dryRun':true}                                              | dryRun
          POST   | /v1/accept-loss         | {'servers':['s2'],'boards':['north'],'confirm':true}         | boards
          POST   | /v1/accept-loss?board=a | {'servers':['s2'],'confirm':true}                            | board
          """)
  void aRequestIsNotCarriedOutWithoutOneOfItsFields(
      String method, String path, String body, String name) throws Exception {
    Http.Response response = admin.send(method, path, body);

    assertThat(response.code()).isEqualTo(400);
    assertThat(response.field("reason")).isEqualTo("unknown_field");
    assertThat(response.field("message")).contains('"' + name + '"');
    assertThat(server.requests).isEmpty();
    assertThat(server.recorded).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | /v1/edits        | {'client':'c','n':1,'boards':{'north':[]},'boards':{'south':[]}}
          POST | /v1/edits        | {'client':'c','n':1,'boards':{'north':[]},'era':{'north':'0@1','north':'0@2'}}
          POST | /v1/edits        | {'client':'c','n':3,'boards':{'north':[]},'retries':[{'client':'c','n':1,'n':2}]}
          POST | /v1/accept-loss  | {'servers':['s2'],'confirm':false,'confirm':true}
          PUT  | /v1/boards/north | {'app':'json','retainDays':365,'retainDays':1}
          PUT  | /v1/boards/north | {'app':'json','init':{'calls':{'a':1,'a':2}}}
          """)
  void neitherOfTwoValuesOfOneNameIsDropped(String method, String path, String body)
      throws Exception {
    Http.Response response = admin.send(method, path, body);

    assertThat(response.field("reason")).isEqualTo("malformed");
    assertThat(response.field("message")).contains("twice");
    assertThat(server.requests).isEmpty();
  }

  @Test
  void everyRouteButTheProbesAndTheFrontPageRefusesAnUnknownParameter() throws Exception {
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      String path = route.path().pattern().replace("([^/]*)", "north");
      if (path.startsWith("/v1/") || path.equals("/metrics")) {
        Http.Response response = admin.send(route.method().name(), path + "?unheardOf=1", "");
        assertThat(response.field("reason")).as(path).isEqualTo("unknown_field");
      }
    }
    assertThat(admin.get("/healthz?from=balancer").code()).isEqualTo(200);
  }

  @Test
  void aClientsOwnNamesAreIgnored() throws Exception {
    String edit = "{'client':'c','n':1,'boards':{'north':[]},'x-trace':{'id':7}}";

    assertThat(admin.send("POST", "/v1/edits?x-trace=7", edit).code()).isEqualTo(200);
  }

  @Test
  void aWebSocketRefusesOnlyTheMessageThatHasOne() throws Exception {
    try (var socket = Socket.to(server.planner(DAY_MILLIS))) {
      String edit = "'type':'edit','client':'c','boards':{'north':[]}";
      JsonNode refused = socket.ask("{'dryRun':true,'n':1," + edit + ",'ref':5}");
      JsonNode watch = socket.ask("{'type':'watch','ref':6,'board':'north','atLeast':3}");
      JsonNode confirmed = socket.ask("{'x-dryRun':true,'n':2," + edit + ",'ref':7}");

      assertThat(refused.path("ref").asInt()).isEqualTo(5);
      assertThat(refused.path("reason").asString()).isEqualTo("unknown_field");
      assertThat(watch.path("reason").asString()).isEqualTo("unknown_field");
      assertThat(confirmed.path("status").asString()).isEqualTo("confirmed");
      assertThat(server.requests).extracting(it -> ((Request.Edit) it).n()).containsExactly(2L);
    }
  }

  @Test
  void theClusterSaysThatItRefusesThem() throws Exception {
    assertThat(admin.get("/v1/cluster").json().path("features").values())
        .extracting(JsonNode::asString)
        .contains("unknown_field");
  }

  @Test
  void allThatTheDescriptionOffersIsTaken() {
    for (var path : API.get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        RequestKind kind = kindOf(operation.getKey(), path.getKey());
        JsonNode schema =
            resolved(operation.getValue().at("/requestBody/content/application~1json/schema"));
        assertThat(schema.path("properties").propertyNames())
            .as(path.getKey())
            .isSubsetOf(kind.fields());
        assertThat(operation.getValue().path("parameters").values())
            .map(UnknownFieldsTest::resolved)
            .filteredOn(parameter -> parameter.path("in").asString().equals("query"))
            .map(parameter -> parameter.path("name").asString())
            .as(path.getKey())
            .isSubsetOf(kind.parameters());
      }
    }
  }

  private static RequestKind kindOf(String method, String path) {
    return HttpRoutes.ROUTES.stream()
        .filter(
            it -> it.method().name().equalsIgnoreCase(method) && it.path().matcher(path).matches())
        .findFirst()
        .orElseThrow()
        .kind();
  }

  private static JsonNode resolved(JsonNode node) {
    return node.has("$ref") ? API.at(node.get("$ref").asString().substring(1)) : node;
  }
}
