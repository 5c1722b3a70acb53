package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.gateway.FakeServer.DAY_MILLIS;
import static tessera.server.testing.Http.json;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;
import tools.jackson.databind.JsonNode;

final class WebSocketApiTest {
  private static final byte[] NO_OPS = "[]".getBytes(UTF_8);
  private static final String WATCH = "{'type':'watch','ref':1,'board':'north'}";

  @AutoClose private final FakeServer server = new FakeServer();
  private final Http planner = server.planner(DAY_MILLIS);
  @AutoClose private final Socket socket = Socket.to(planner);

  WebSocketApiTest() throws InterruptedException {}

  @Test
  void requestsNeedAHelloButNeedNotWaitForItsAnswer() throws Exception {
    try (var fresh = new Socket(server.port())) {
      assertReason(fresh.ask(edit(1, "[]")), 1, "unauthorized");
      assertReason(fresh.ask("{'type':'hello','ref':2,'token':'x'}"), 2, "unauthorized");
      assertThat(server.requests).isEmpty();

      fresh.send("[" + hello(planner) + "," + edit(4, "[]") + "]");

      assertThat(fresh.next().path("time").asLong()).isPositive();
      assertThat(fresh.next())
          .isEqualTo(json("{'type':'answer','ref':4,'status':'confirmed','seqs':{'north':1}}"));
    }
  }

  @Test
  void aBadMessageIsAnsweredUnderItsRefAndSpoilsNoOther() throws Exception {
    socket.send(
        "["
            + String.join(
                ",",
                "{'n':'one','type':'edit','ref':1}",
                "{'type':'dance','ref':2}",
                edit(3, "[".repeat(5000) + "]".repeat(5000)),
                edit(4, "['" + "é".repeat(ClientRequest.MAX_BYTES / 2) + "']"),
                "{'type':'watch','ref':5,'board':'west'}",
                "{'type':'read','ref':6,'board':'west'}",
                "{'type':'ping'}",
                "7",
                edit(9, "[]"))
            + "]");

    List<String> reasons =
        List.of("malformed", "malformed", "malformed", "too_large", "forbidden", "forbidden");
    for (int ref = 1; ref <= reasons.size(); ref++) {
      assertReason(socket.next(), ref, reasons.get(ref - 1));
    }
    assertThat(socket.next().path("message").asString()).contains("\"ref\"");
    assertThat(socket.next().path("message").asString()).contains("object");
    assertThat(socket.next().path("status").asString()).isEqualTo("confirmed");
    assertReason(socket.ask("{'ref':10,'type':"), 10, "malformed");
    assertThat(server.requests).hasSize(1);
  }

  @Test
  void eventsHaveTheContractsShape() throws Exception {
    assertThat(socket.ask(WATCH)).isEqualTo(json("{'type':'answer','ref':1,'status':'ok'}"));
    String at = "'board':'north','hash':'00000000000000010000000000000002','view':3,";

    server.publish(FakeServer.snapshot("{}"));
    server.publish(FakeServer.edit(8, NO_OPS));
    server.publish(new Event.View("north", 4, 8, List.of(FakeServer.S1)));
    server.publish(new Event.Stalled("north", "no_majority"));
    server.publish(new Event.Live("north"));

    for (String event :
        List.of(
            "{'type':'snapshot','era':'0'," + at + "'seq':7,'state':{},'pending':[]}",
            "{'type':'edit',"
                + at
                + "'seq':8,'time':1800000000000,"
                + "'client':'c\\'é','n':8,'subject':'ines','ops':[],'with':[]}",
            "{'type':'view','board':'north','view':4,'seq':8,'members':['s1']}",
            "{'type':'stalled','board':'north','reason':'no_majority'}",
            "{'type':'live','board':'north'}")) {
      assertThat(socket.next()).isEqualTo(json(event));
    }
  }

  @Test
  void presenceIsStampedWithTheTokensSubjectAndEndsWithTheWatchOrTheSocket() throws Exception {
    String here =
        "{'type':'presence','ref':2,'board':'north','client':'c','x-subject':'boss','data':[1, 2]}";
    socket.ask(WATCH);
    assertThat(socket.ask(here.replace("x-", "")).path("reason").asString())
        .isEqualTo("unknown_field");
    socket.send(here);

    assertThat(socket.next("presence"))
        .isEqualTo(
            json("{'type':'presence','board':'north','subject':'ines','client':'c','data':[1,2]}"));
    socket.ask("{'type':'unwatch','ref':3,'board':'north'}");
    Await.until("the seat is left", () -> server.seatsLeft.size() == 1);

    socket.send("[" + WATCH + "," + here + "]");
    socket.next("presence");
    socket.close();
    Await.until("the second seat is left", () -> server.seatsLeft.size() == 2);
  }

  @Test
  void presenceNeedsAWatchAndTheRightToReadAndIsSmall() throws Exception {
    String presence = "{'type':'presence','ref':2,'board':'%s','client':'c','data':'%s'}";

    assertReason(socket.ask(presence.formatted("north", "")), 2, "malformed");
    socket.ask(WATCH);
    assertReason(socket.ask(presence.formatted("west", "")), 2, "forbidden");
    assertReason(socket.ask(presence.formatted("north", "x".repeat(1_023))), 2, "too_large");
    assertThat(socket.ask(presence.formatted("north", "x".repeat(1_022))).path("status").asString())
        .isEqualTo("ok");
  }

  @Test
  void noEventFollowsTheAnswerToAnUnwatchThoughOneWasOnItsWay() throws Exception {
    socket.ask(WATCH);
    Consumer<Event> straggler = server.watchers.get(0);

    socket.ask("{'type':'unwatch','ref':2,'board':'north'}");
    server.execute(() -> straggler.accept(FakeServer.edit(1, NO_OPS)));

    assertThat(socket.ask(edit(3, "[]")).path("ref").asInt()).isEqualTo(3);
    assertThat(server.watchers).isEmpty();
  }

  @Test
  void aSecondWatchReplacesTheFirstAndClosingEndsIt() throws Exception {
    socket.send("[" + WATCH + "," + WATCH + "]");
    socket.next("answer");
    socket.next("answer");
    Await.until("one watch is left", () -> server.watchers.size() == 1);

    socket.close();

    Await.until("no watch is left", server.watchers::isEmpty);
  }

  @Test
  void aBusyServerSendsEventsWithTheNextAnswerOrSoonWithoutOne() throws Exception {
    socket.ask(WATCH);
    server.busy = true;

    server.publish(FakeServer.edit(8, NO_OPS));
    socket.send(edit(2, "[]"));
    assertThat(socket.next().path("seq").asInt()).isEqualTo(8);
    assertThat(socket.next().path("ref").asInt()).isEqualTo(2);

    for (int seq = 9; seq < 12; seq++) {
      server.publish(FakeServer.edit(seq, NO_OPS));
      assertThat(socket.next().path("seq").asInt()).isEqualTo(seq);
    }
  }

  @Test
  void framesAreWholeOnEitherSideOfWhereTheirLengthTakesMoreBytes() throws Exception {
    socket.ask(WATCH);
    int envelope = "{'type':'stalled','board':'north','reason':''}".length();

    for (int bytes : List.of(125, 126, 127, 65_535, 65_536)) {
      String reason = "x".repeat(bytes - envelope);
      server.publish(new Event.Stalled("north", reason));

      assertThat(socket.next().path("reason").asString()).isEqualTo(reason);
    }
  }

  @Test
  void theLargestBoardGetsThrough() throws Exception {
    String state = "[\"" + "x".repeat(16 << 20) + "\"]";
    server.answerWith(new Answer.Found(FakeServer.snapshot(state)));
    socket.ask(WATCH);

    server.publish(FakeServer.snapshot(state));
    server.publish(FakeServer.edit(8, NO_OPS));

    assertThat(socket.next().at("/state/0").asString().length()).isEqualTo(16 << 20);
    assertThat(socket.next().path("seq").asInt()).isEqualTo(8);
    assertThat(planner.get("/v1/boards/north").json().at("/state/0").asString().length())
        .isEqualTo(16 << 20);
  }

  @Test
  void aWatcherThatStopsReadingIsClosedWithAReasonAndSeesNoGap() throws Exception {
    byte[] ops = ("[\"" + "x".repeat(200_000) + "\"]").getBytes(UTF_8);
    socket.ask(WATCH);
    socket.stopReading();

    for (int seq = 1; seq <= 1000; seq++) {
      server.publish(FakeServer.edit(seq, ops));
    }
    Await.until("the watch is cancelled", server.watchers::isEmpty);

    assertThat(socket.awaitClose()).startsWith("too_slow");
    for (int seq = 1; socket.hasMore(); seq++) {
      assertThat(socket.next().path("seq").asInt()).isEqualTo(seq);
    }
    Await.until(
        "memory is freed", () -> server.admin().metric("tessera_gateway_unsent_bytes") == 0);
  }

  @Test
  void aConnectionWithTooMuchInFlightIsRefusedButStillAnswersPings() throws Exception {
    server.behaviour = (request, reply) -> {};

    for (int ref = 1; ref <= 200; ref++) {
      // On a busy machine the first would time out before the last has been sent.
      String edit = edit(ref, "['" + "x".repeat(250_000) + "']");
      socket.send("{'timeoutMs':300000," + edit.substring(1));
    }
    socket.send("{'type':'ping','ref':0}");

    int refused = 0;
    for (JsonNode it = socket.next(); it.path("ref").asInt() != 0; it = socket.next()) {
      assertThat(it.path("reason").asString()).isEqualTo("overloaded");
      refused++;
    }
    assertThat(refused).isPositive();
    int taken = 200 - refused;
    Await.until("the rest are with the service", () -> server.requests.size() == taken);
  }

  /**
   * A request's timeout runs while it waits in the socket, and so does the age of an edit without
   * "at". The server must therefore keep reading, however many requests are open.
   */
  @Test
  void aConnectionWithManyOpenRequestsIsNeverLeftUnread() throws Exception {
    server.behaviour = (request, reply) -> {};
    for (int ref = 1; ref <= 2_048; ref++) {
      socket.send(edit(ref, "[]"));
    }
    Await.until("the service has them all", () -> server.requests.size() == 2_048);
    assertThat(socket.ask("{'type':'ping','ref':0}").path("status").asString()).isEqualTo("ok");
    server.requests.clear();

    long sentMillis = System.currentTimeMillis();
    socket.send(edit(2_049, "[]"));

    Await.until("the service has the edit", () -> server.requests.size() == 1);
    var edit = (Request.Edit) server.requests.get(0);
    assertThat(edit.atMillis()).isGreaterThanOrEqualTo(sentMillis);
  }

  @Test
  void aSocketEndsWithItsTokenUnlessThatIsRenewed() throws Exception {
    Http brief = server.planner(3000);
    try (var renewed = Socket.to(brief);
        var expiring = Socket.to(brief)) {
      renewed.ask(hello(planner));
      expiring.ask(WATCH);

      assertThat(expiring.awaitClose()).contains("expired");

      Await.until("its watch has ended", server.watchers::isEmpty);
      assertThat(renewed.ask(edit(1, "[]")).path("status").asString()).isEqualTo("confirmed");
    }
  }

  private static String hello(Http bearer) {
    return "{'type':'hello','ref':3,'token':'" + bearer.token() + "'}";
  }

  private static String edit(int ref, String ops) {
    return "{'boards':{'north':%s},'type':'edit','client':'c','n':1,'ref':%d}".formatted(ops, ref);
  }

  private static void assertReason(JsonNode answer, int ref, String reason) {
    assertThat(Map.of(answer.path("ref").asInt(), answer.path("reason").asString()))
        .isEqualTo(Map.of(ref, reason));
  }
}
