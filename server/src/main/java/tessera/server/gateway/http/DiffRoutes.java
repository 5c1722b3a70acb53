package tessera.server.gateway.http;

import static java.util.Objects.requireNonNull;
import static tessera.server.gateway.json.ClientRequest.ABSENT;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.app.BadInputException;
import tessera.app.DiffingApp;
import tessera.app.TabularApp;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.DiffRequest;
import tessera.server.gateway.json.RequestDeniedException;

/**
 * Handles the routes that work on whole states: diffs, reverts and tables. The gateway reads the
 * states as a client would, so the result is an ordinary edit and replicas know nothing of it.
 */
final class DiffRoutes {
  private static final byte[] NO_OPS = {'[', ']'};

  private final HttpRoutes.Exchange exchange;
  private final RequestValidator bearer;
  private final Errand errand;

  private DiffRoutes(HttpRoutes.Exchange exchange) {
    this.exchange = exchange;
    this.bearer = exchange.bearer();
    this.errand = exchange.beginErrand();
  }

  static void diff(HttpRoutes.Exchange exchange) {
    var route = new DiffRoutes(exchange);
    exchange.message();
    exchange.markAsRead();
    byte[] body = exchange.body();
    route.errand.compute(body.length, () -> DiffRequest.read(body), route::diff);
  }

  private void diff(DiffRequest request) {
    DiffRequest.Side to = request.to();
    PastRequest first = stateOf(request.from());
    PastRequest second = to.board == null ? null : stateOf(to);
    if (request.timeoutMillis() != ABSENT) {
      exchange.message().timeoutMillis = request.timeoutMillis();
      RequestValidator.timeoutMillis(exchange.message());
    }
    errand.ask(
        first,
        Answer.Past.class,
        from -> {
          Consumer<List<byte[]>> show = steps -> showSteps(from.seq(), steps);
          if (second != null) {
            errand.ask(second, Answer.Past.class, other -> compare(from, other, show));
          } else if (to.csv != null) {
            compareWithTable(from, to.csv, show);
          } else {
            compare(from, requireNonNull(to.stateJson), show);
          }
        });
  }

  private PastRequest stateOf(DiffRequest.Side side) {
    return bearer.stateOf(side.board, side.seq, side.asOf);
  }

  private void compare(Answer.Past from, Answer.Past to, Consumer<List<byte[]>> then) {
    if (!from.app().equals(to.app())) {
      throw Errand.notPossible(from.board() + " and " + to.board() + " have different apps");
    }
    compare(from, to.stateJson(), then);
  }

  private void compare(Answer.Past from, byte[] toJson, Consumer<List<byte[]>> then) {
    errand.withApp(
        from.app(),
        DiffingApp.class,
        "diffs",
        app ->
            errand.compute(
                (long) from.stateJson().length + toJson.length,
                () ->
                    judgingTo(() -> app.diff(from.stateJson(), toJson, DiffRequest.MAX_STEP_BYTES)),
                then));
  }

  private void compareWithTable(Answer.Past from, String csv, Consumer<List<byte[]>> then) {
    errand.withApp(
        from.app(),
        TabularApp.class,
        "tables",
        app ->
            errand.compute(
                (long) from.stateJson().length + csv.length(),
                () -> judgingTo(() -> app.withCsv(from.stateJson(), csv)),
                toJson -> compare(from, toJson, then)));
  }

  private static <T> T judgingTo(Supplier<T> work) {
    try {
      return work.get();
    } catch (BadInputException e) {
      throw RequestDeniedException.malformed(String.valueOf(e.getMessage()));
    }
  }

  private void showSteps(long fromSeq, List<byte[]> steps) {
    exchange.respond(
        HttpResponses.ok(
            json -> {
              json.field("fromSeq", fromSeq).name("steps").beginArray();
              steps.forEach(json::raw);
              json.endArray();
            }));
  }

  /** The diff depends only on the two numbers, so a resend makes the very same edit. */
  static void revert(HttpRoutes.Exchange exchange) {
    var route = new DiffRoutes(exchange);
    String board = route.bearer.writable(exchange.board());
    ClientRequest message = exchange.message();
    if (message.toSeq == ABSENT || message.ifSeq == ABSENT) {
      throw RequestDeniedException.malformed(
          "a revert needs \"toSeq\", and as \"ifSeq\" the seq that the board is at");
    }
    message.parts = List.of(new Request.Part(board, NO_OPS));
    route.revert(board, message, exchange.editIn(route.bearer, message));
  }

  private void revert(String board, ClientRequest message, Request.Edit blank) {
    long after = Math.min(message.toSeq, message.ifSeq);
    long last = Math.max(message.toSeq, message.ifSeq);
    Consumer<List<byte[]>> send = steps -> send(board, blank, steps);
    errand.ask(
        new PastRequest.AtSeq(board, message.ifSeq),
        Answer.Past.class,
        from ->
            errand.ask(
                new PastRequest.AtSeq(board, message.toSeq),
                Answer.Past.class,
                to ->
                    unlessRisky(
                        board, message.force ? last : after, last, () -> compare(from, to, send))));
  }

  /** Reverting one board's part of a move loses or doubles a ship. */
  private void unlessRisky(String board, long after, long last, Runnable then) {
    if (after >= last) {
      then.run();
      return;
    } else if (last - after > PastRequest.Filter.MAX_EXAMINED) {
      throw needsForce(
          "over 100,000 edits, or a loss or a restore, lie between, and may include moves");
    }
    var moves =
        new PastRequest.Filter(
            board, after, 1, PastRequest.OPEN, PastRequest.OPEN, "", "", true, null);
    errand.ask(
        moves,
        Answer.Edits.class,
        page -> {
          Event.Edit move = page.events().isEmpty() ? null : page.events().get(0);
          if (move != null && move.seq() <= last) {
            throw needsForce(
                "edit %d is a move with %s, and reverting half of it loses or doubles a ship"
                    .formatted(move.seq(), String.join(", ", move.with())));
          }
          unlessRisky(board, page.next() == Answer.Edits.END ? last : page.next(), last, then);
        });
  }

  private static RequestDeniedException needsForce(String why) {
    return Errand.notPossible(why + "; it takes \"force\"");
  }

  private void send(String board, Request.Edit blank, List<byte[]> steps) {
    if (steps.size() > 1) {
      throw new RequestDeniedException(
          Answer.Invalid.Reason.TOO_LARGE,
          "this revert takes " + steps.size() + " edits; send the steps of POST /v1/diffs");
    } else if (steps.isEmpty()) {
      var unchanged = new Answer.Confirmed(Map.of(board, blank.ifSeq()));
      exchange.respond(HttpResponses.of(new Reply(unchanged, null)));
    } else {
      var part = new Request.Part(board, steps.get(0)).onlyAt(blank.ifSeq());
      errand.finishWith(blank.withParts(List.of(part)));
    }
  }

  /** Answers a read of the present or the past with a table. */
  static void readCsv(HttpRoutes.Exchange exchange, Request read) {
    var route = new DiffRoutes(exchange);
    if (read instanceof PastRequest) {
      route.errand.ask(read, Answer.Past.class, it -> route.showTable(it.app(), it.stateJson()));
    } else {
      route.errand.ask(read, Answer.Found.class, it -> route.showTable(it.snapshot()));
    }
  }

  private void showTable(Event.Snapshot board) {
    if (board.facts() == null) {
      throw Errand.notPossible(
          "a table needs `tessera upgrade finalize`, and a board that is no kept copy");
    }
    showTable(board.facts().app(), board.stateJson());
  }

  private void showTable(String appName, byte[] stateJson) {
    errand.withApp(
        appName,
        TabularApp.class,
        "tables",
        app -> errand.compute(stateJson.length, () -> tableOf(app, stateJson), this::showCsv));
  }

  private static String tableOf(TabularApp app, byte[] stateJson) {
    try {
      return app.toCsv(stateJson);
    } catch (BadInputException e) {
      throw Errand.notPossible(String.valueOf(e.getMessage()));
    }
  }

  private void showCsv(String csv) {
    FullHttpResponse response = HttpResponses.text("text/csv; charset=utf-8", csv);
    response.headers().set("X-Content-Type-Options", "nosniff");
    exchange.respond(response);
  }
}
