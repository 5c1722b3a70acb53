package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;
import static tessera.server.testing.Http.json;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Answer;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.board.machine.BoardRefusals;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

final class HttpApiTest {
  private static final String EDIT = "{'client':'c','n':1,'boards':{'north':[]}}";

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http admin = server.admin();
  private final Http planner = server.planner(DAY_MILLIS);

  @Test
  void anEditReachesTheServiceStampedAndWithItsOperationsAsWrittenButCompact() throws Exception {
    long before = System.currentTimeMillis();

    var response =
        planner.edit(
            "{'boards': {'north': [ {'note': 'é \\' \\\\', \n 'x': 1.50} ], 'north2': []},"
                + " 'x-unheardOf': {'a': [1]}, 'n': 12, 'client': 'c', 'settled': 10, 'at': null}");

    assertThat(response.json()).isEqualTo(json("{'status':'confirmed','seqs':{'north':1}}"));
    var edit = (Request.Edit) server.requests.get(0);
    assertThat(List.of(edit.subject(), edit.client(), edit.n(), edit.settled()))
        .isEqualTo(List.of("ines", "c", 12L, 10L));
    assertThat(edit.atMillis()).isBetween(before, System.currentTimeMillis());
    assertThat(edit.parts()).extracting(Request.Part::board).containsExactly("north", "north2");
    assertThat(new String(edit.parts().get(0).opsJson(), UTF_8))
        .isEqualTo("[{\"note\":\"é \\\" \\\\\",\"x\":1.50}]");
    assertThat(server.lastTimeoutMillis).isLessThanOrEqualTo(4_750);
  }

  @Test
  void aChangedRetentionDoesNotPassOneReplicasOldestEditForTheBoards() throws Exception {
    server.behaviour =
        (request, reply) ->
            reply.accept(
                new Reply(
                    request instanceof PastRequest.Reach
                        ? BoardRefusals.lacksOldestEdits()
                        : new Report.Retention("north", 7, 90),
                    null));

    var response = admin.send("PUT", "/v1/boards/north/retention", "{'retainDays':7}");

    assertThat(response.code()).isEqualTo(504);
    assertThat(response.text()).contains("is set").doesNotContain("oldestSeq");
  }

  @Test
  void aRevertThatRunsOutOfTimeIsRefusedAndNotInvalid() throws Exception {
    server.behaviour =
        (request, reply) -> {
          Answer answer = new Answer.Refused(Answer.Refused.Reason.OUT_OF_ORDER, "no outcome", 0);
          if (request instanceof PastRequest.AtSeq at) {
            byte[] state = ("[" + at.seq() + "]").getBytes(UTF_8);
            answer = new Answer.Past("north", "json", at.seq(), StateHash.ZERO, 0, state, null);
          }
          Reply given = new Reply(answer, null);
          CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS, server::execute)
              .execute(() -> reply.accept(given));
        };
    String revert = "{'client':'c','n':1,'toSeq':1,'ifSeq':2,'timeoutMs':2400}";

    assertThat(planner.send("POST", "/v1/boards/north/revert", revert).field("status"))
        .isEqualTo("refused");
  }

  @Test
  void anyClientOfUpTo64CharactersIsTakenAndNoLongerOne() throws Exception {
    String tooLong = EDIT.replace("'c'", "'" + "c".repeat(65) + "'");
    assertInvalid(planner.edit(tooLong), 400, "malformed", "64 characters");

    for (String client : List.of("c;name=Omar", ";name=", "🚢".repeat(64))) {
      assertThat(planner.edit(EDIT.replace("'c'", "'" + client + "'")).json())
          .isEqualTo(json("{'status':'confirmed','seqs':{'north':1}}"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                                             | a JSON object
          []                                                             | a JSON object
          {'client':'c','n':1,'boards':{'north':[                        | not JSON
          {'client':'c','n':1,'boards':{'north':[]}} {}                  | nothing after
          {'n':1,'boards':{'north':[]}}                                  | "client"
          {'client':7,'n':1,'boards':{'north':[]}}                       | "client" must be a string
          {'client':'\\ud800','n':1,'boards':{'north':[]}}               | "client"
          {'client':'c','n':0,'boards':{'north':[]}}                     | from 1
          {'client':'c','n':1.5,'boards':{'north':[]}}                   | "n" must be a whole
          {'client':'c','n':99999999999999999999,'boards':{'north':[]}}  | "n" must be a whole
          {'client':'c','n':1,'at':9000000000000,'boards':{'north':[]}}  | a minute ahead
          {'client':'c','n':2,'follows':2,'boards':{'north':[]}}         | another edit
          {'client':'c','n':2,'follows':0,'boards':{'north':[]}}         | another edit
          {'client':'c','n':2,'follows':'1','boards':{'north':[]}}       | whole number
          {'client':'c','n':2,'follows':1,'boards':{'north':[],'n2':[]}} | of one board
          {'client':'c','n':1,'timeoutMs':0,'boards':{'north':[]}}       | "timeoutMs"
          {'client':'c','n':1,'boards':{}}                               | 1 to 8 boards
          {'client':'c','n':1,'boards':['north']}                        | 1 to 8 boards
          {'client':'c','n':1,'boards':{'north':'book'}}                 | must be an array
          {'client':'c','n':1,'boards':{'north':[],'north':[]}}          | each board once
          {'client':'c','n':1,'boards':{'.north':[]}}                    | not a board's id
          """)
  void aMalformedEditIsToldWhatToChange(String body, String advice) throws Exception {
    assertInvalid(admin.edit(body), 400, "malformed", advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'replicas':3}                                       | "app"
          {'app':'x','replicas':2}                             | 3 to 9
          {'app':'x','replicas':10}                            | 3 to 9
          {'app':'x','replicas':5,'servers':['a','b','c']}     | "servers"
          {'app':'x','servers':['a','b','b']}                  | "servers"
          {'app':'x','servers':['a','b',3]}                    | "servers"
          {'app':'x','init':{'a':1e99999999999}}               | "init"
          """)
  void malformedSettingsAreToldWhatToChange(String body, String advice) throws Exception {
    assertInvalid(admin.send("PUT", "/v1/boards/north", body), 400, "malformed", advice);
  }

  @Test
  void deepHugeAndMisdirectedRequestsGetTheContractsError() throws Exception {
    for (int depth : new int[] {100, 200_000}) {
      String deep = "{'client':'c','n':1,'boards':{'north':" + "[".repeat(depth);
      assertInvalid(admin.edit(deep), 400, "malformed", "nested too deeply");
    }
    assertInvalid(admin.edit(" ".repeat(4 << 20)), 413, "too_large", "256 KiB");
    assertInvalid(admin.get("/v1/boards/north?atLeast=-1"), 400, "malformed", "atLeast");
    assertInvalid(admin.get("/v1/boards/north/history?limit=0"), 400, "malformed", "limit");
    assertInvalid(admin.get("/v1/boards/" + "n".repeat(65)), 400, "malformed", "id");
    assertInvalid(admin.get("/v1/ws"), 400, "malformed", "WebSocket");
    assertInvalid(admin.get("/v2/edits"), 404, "no_such_route", "/v2/edits");
    assertInvalid(admin.send("POST", "/v1/boards/north", ""), 405, "wrong_method", "GET or PUT");
    assertThat(raw("NONSENSE\r\n\r\n")).contains(" 400 ", "not HTTP");
    assertThat(raw(request("GET /%zz", ""))).contains(" 400 ", "hexadecimal");
    assertThat(raw(request("POST /v1/edits", "{\"client\":\"\u00c0\u0080\"}"))).contains("UTF-8");
    assertThat(
            raw(
                "POST /v1/edits HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 999999\r\n\r\n"))
        .contains(" 413 ", "too_large");
  }

  @Test
  void anEditMayBeExactlyAsLargeAsTheLimit() throws Exception {
    String padded = EDIT + " ".repeat(ClientRequest.MAX_BYTES - EDIT.length());

    assertThat(admin.edit(padded + " ").code()).isEqualTo(413);
    assertThat(admin.edit(padded).code()).isEqualTo(200);
  }

  @Test
  void withoutAGoodTokenOnlyHealthIsTold() throws Exception {
    var nobody = new Http(server.port(), "");

    for (Http stranger : List.of(nobody, new Http(server.port(), "x.y.z"), server.planner(-2000))) {
      assertInvalid(stranger.edit(EDIT), 401, "unauthorized", "tessera token");
      for (String path : List.of("/v1/boards/north", "/v1/cluster", "/v1/placement", "/metrics")) {
        assertInvalid(stranger.get(path), 401, "unauthorized", "tessera token");
      }
    }
    assertThat(nobody.get("/healthz").code()).isEqualTo(200);
    assertThat(nobody.get("/readyz").code()).isEqualTo(200);
    assertThat(nobody.get("/").text()).contains("Tessera");
  }

  @Test
  void aTokenOpensOnlyItsOwnBoards() throws Exception {
    String move = "{'client':'c','n':1,'boards':{'north':[],'south':[]}}";

    assertInvalid(planner.edit(move), 403, "forbidden", "edit south");
    assertInvalid(planner.get("/v1/boards/west"), 403, "forbidden", "--read");
    assertInvalid(planner.get("/v1/boards/west/history"), 403, "forbidden", "--read");
    assertInvalid(
        planner.send("POST", "/v1/reads", "{'boards':['west']}"), 403, "forbidden", "west");
    assertInvalid(
        planner.send("PUT", "/v1/boards/north", "{'app':'x'}"), 403, "forbidden", "admin");
    assertInvalid(planner.send("POST", "/v1/init", ""), 403, "forbidden", "--admin");
    assertInvalid(planner.get("/v1/replicas"), 403, "forbidden", "--admin");
    assertInvalid(planner.get("/metrics"), 403, "forbidden", "--admin");
    assertThat(planner.get("/v1/placement").json())
        .isEqualTo(json("{'boards':{'north':['s1'],'south':['s1']}}"));
  }

  @ParameterizedTest
  @CsvSource({"NO_SUCH_BOARD,404", "CONFLICT,409", "GONE,410", "EXPIRED,400", "SETTLED,400"})
  void theServicesInvalidAnswersHaveTheirStatusCodes(Answer.Invalid.Reason reason, int code)
      throws Exception {
    server.answerWith(new Answer.Invalid(reason, "why"));

    var response = admin.edit(EDIT);

    assertThat(response.code()).isEqualTo(code);
    assertThat(response.field("reason")).isEqualTo(reason.name().toLowerCase(Locale.ROOT));
  }

  @Test
  void outcomesHaveTheContractsShape() throws Exception {
    server.answerWith(new Answer.Rejected("north", 6, "overlap", "\"A\"\n"));
    assertResponse(
        admin.edit(EDIT),
        409,
        "{'status':'rejected','board':'north','seq':6,'reason':'overlap','message':'\\'A\\'\\n'}");

    var refused = new Answer.Refused(Answer.Refused.Reason.NO_MAJORITY, "m", 50);
    server.behaviour = (request, reply) -> reply.accept(new Reply(refused, FakeServer.S1));
    assertResponse(
        admin.edit(EDIT),
        503,
        "{'status':'refused','reason':'no_majority','message':'m','retryAfterMs':50,'try':'s1'}");

    server.answerWith(new Answer.Unknown("m"));
    assertResponse(
        admin.edit(EDIT), 504, "{'status':'unknown','reason':'no_outcome','message':'m'}");
  }

  @Test
  void readsHaveTheContractsShape() throws Exception {
    server.answerWith(new Answer.Found(FakeServer.snapshot("{\"a\":1}")));
    String board =
        "'board':'north','seq':7,'hash':'00000000000000010000000000000002','view':3,"
            + "'era':'0','state':{'a':1},'pending':[]";

    assertResponse(
        planner.get("/v1/boards/north?atLeast=5&timeoutMs=200000"),
        200,
        "{'status':'ok'," + board + "}");
    assertThat(server.requests).containsExactly(new Request.Read("north", OptionalLong.of(5)));
    assertThat(server.lastTimeoutMillis).isBetween(190_000L, 199_750L);
    server.answerWith(new Answer.Cut(List.of(FakeServer.snapshot("{\"a\":1}"))));
    assertResponse(
        planner.send("POST", "/v1/reads", "{'boards':['north']}"),
        200,
        "{'status':'ok','boards':{'north':{" + board + "}}}");
    assertResponse(
        planner.get("/v1/cluster"),
        200,
        "{'id':'c1','features':['follows','unknown_field','past','diffs','ifSeq','labels','undelete','changes','listing','search','revocation','quotas','revisions'],'servers':[{'name':'s1','url':'http://[::1]:7400','zone':'a','status':'up'}]}");
    assertThat(admin.get("/v1/replicas").json().at("/replicas/0/pending").asInt(-1)).isZero();
    assertThat(admin.metric("tessera_live_bytes")).isPositive();
  }

  @Test
  void equalSettingsReachTheServiceAsEqualBytes() throws Exception {
    server.answerWith(new Answer.Created(true));

    var response =
        admin.send(
            "PUT", "/v1/boards/north", "{'app':'x','init':{'b':[2,1],'a':{'z':0,'\\u0079':0}}}");

    assertThat(response.code()).isEqualTo(201);
    assertThat(new String(((Request.CreateBoard) server.requests.get(0)).initJson(), UTF_8))
        .isEqualTo("{\"a\":{\"y\":0,\"z\":0},\"b\":[2,1]}");
  }

  @Test
  void aServerThatCannotTakeARequestRefusesIt() throws Exception {
    server.ready = false;
    assertThat(admin.get("/readyz").code()).isEqualTo(503);
    assertThat(admin.get("/readyz?for=clients").code()).isEqualTo(200);
    server.full = true;
    assertThat(admin.edit(EDIT).field("reason")).isEqualTo("overloaded");
    server.started = false;
    assertThat(admin.edit(EDIT).field("reason")).isEqualTo("catching_up");
    assertThat(admin.get("/healthz").code()).isEqualTo(200);
    assertThat(server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "200, 190", "5000, 4750", "200000, 199750", "9000000, 299750"})
  void someOfTheClientsTimeIsKeptForTheWayBack(long asked, long granted) {
    var message = new ClientRequest();
    message.timeoutMillis = asked;

    assertThat(RequestValidator.timeoutMillis(message)).isEqualTo(granted);
  }

  @Test
  void timeInTheQueueIsTakenFromTheRequestsOwn() throws Exception {
    server.queueMillis = 50;

    admin.send("POST", "/v1/edits?timeoutMs=200000", EDIT);

    assertThat(server.lastTimeoutMillis).isBetween(190_000L, 199_700L);
  }

  @Test
  void aRequestThatHasSpentItsTimeInTheQueueIsRefusedAndHasNoEffect() throws Exception {
    server.queueMillis = 50;

    var response = admin.send("POST", "/v1/edits?timeoutMs=50", EDIT);

    assertThat(response.field("reason")).isEqualTo("overloaded");
    assertThat(server.requests).isEmpty();
  }

  @Test
  void largeAnswersThatNobodyReadsCostBoundedMemory() throws Exception {
    var large = new Reply(new Answer.Found(FakeServer.snapshot("0".repeat(16 << 20))), null);
    var replies = new ConcurrentLinkedQueue<Consumer<Reply>>();
    server.behaviour = (request, reply) -> replies.add(reply);
    List<Socket> idlers = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      idlers.add(new Socket(InetAddress.getLoopbackAddress(), server.port()));
      idlers.get(i).getOutputStream().write(request("GET /v1/boards/north", "").getBytes(UTF_8));
    }
    // All are answered in one turn. A slow run would close the first idlers before the last answer.
    Await.until(
        "all have asked",
        () -> replies.size() == 50 || admin.metric("tessera_gateway_overloads_total") > 0);
    server.execute(() -> replies.forEach(reply -> reply.accept(large)));
    Await.until("some are refused", () -> admin.metric("tessera_gateway_overloads_total") > 0);

    for (Socket idler : idlers) {
      idler.close();
    }

    Await.until("memory is freed", () -> admin.metric("tessera_gateway_unsent_bytes") == 0);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderThoughTheFirstIsSlow() throws Exception {
    var slow = new CompletableFuture<Consumer<Reply>>();
    server.behaviour = (request, reply) -> slow.complete(reply);
    var unknown = new Reply(new Answer.Unknown("first"), null);
    var unused = slow.thenAccept(reply -> server.execute(() -> reply.accept(unknown)));

    String responses =
        raw(
            request("GET /v1/boards/north", "")
                + request("GET /healthz", "").repeat(3000)
                + request("GET /last", ""));

    assertThat(responses).startsWith("HTTP/1.1 504").endsWith("lists the routes\"}\n");
    assertThat(responses.split("HTTP/1.1 200", -1)).hasSize(3001);
  }

  @Test
  void aClientThatHasFinishedSendingGetsTheAnswerToItsLastPipelinedRequest() throws Exception {
    var late = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, server::execute);
    server.behaviour =
        (request, reply) ->
            late.execute(() -> reply.accept(new Reply(new Answer.Unknown("slow"), null)));

    String responses = raw(request("GET /v1/boards/north", "").repeat(3));

    assertThat(responses.split("HTTP/1.1 ", -1)).hasSize(4);
  }

  @Test
  void aConnectionIsClosedIfItsInputEndsWhileAnUpgradeWaitsItsTurn() throws Exception {
    var late = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, server::execute);
    server.behaviour =
        (request, reply) ->
            late.execute(() -> reply.accept(new Reply(new Answer.Unknown("slow"), null)));
    String upgrade =
        """
        GET /v1/ws HTTP/1.1\r
        Upgrade: websocket\r
        Connection: Upgrade\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        Sec-WebSocket-Version: 13\r
        \r
        """;

    String responses = raw(request("GET /v1/boards/north", "") + upgrade);

    assertThat(responses).startsWith("HTTP/1.1 ").doesNotContain("hello");
  }

  private String request(String line, String body) {
    return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, admin.token(), body.length(), body);
  }

  /** Sends bytes, closes its half of the connection, and reads all that comes back. */
  private String raw(String bytes) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.setSoTimeout((int) Await.PATIENCE.toMillis());
      var unused = CompletableFuture.runAsync(() -> write(socket, bytes));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void write(Socket socket, String bytes) {
    try {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      socket.shutdownOutput();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertResponse(Http.Response response, int code, String body) {
    assertThat(response.json()).isEqualTo(json(body));
    assertThat(response.code()).isEqualTo(code);
  }

  private void assertInvalid(Http.Response response, int code, String reason, String advice) {
    assertThat(response.field("message")).contains(advice);
    assertThat(response.field("status")).isEqualTo("invalid");
    assertThat(response.field("reason")).isEqualTo(reason);
    assertThat(response.code()).isEqualTo(code);
    assertThat(server.requests).isEmpty();
  }
}
