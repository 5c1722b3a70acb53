package tessera.server.gateway.http;

import static tessera.server.gateway.json.ClientRequest.ABSENT;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.app.BadInputException;
import tessera.app.Change;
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
  private final StateComparer states;

  private DiffRoutes(HttpRoutes.Exchange exchange) {
    this.exchange = exchange;
    this.bearer = exchange.bearer();
    this.errand = exchange.beginErrand();
    this.states = new StateComparer(errand, bearer);
  }

  static void diff(HttpRoutes.Exchange exchange) {
    var route = new DiffRoutes(exchange);
    exchange.message();
    exchange.markAsRead();
    byte[] body = exchange.body();
    route.errand.compute(body.length, () -> DiffRequest.read(body), route::diff);
  }

  private void diff(DiffRequest request) {
    DiffRequest.Side side = request.from();
    PastRequest first = bearer.stateOf(side.board, side.seq, side.asOf);
    errand.setTimeout(request.timeoutMillis());
    errand.ask(
        first,
        Answer.Past.class,
        from ->
            states.resolve(
                from,
                request.to(),
                (toJson, unused) ->
                    states.overwrite(from, toJson, it -> showSteps(from.seq(), it.steps()))));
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
    states.read(
        board,
        message.ifSeq,
        from ->
            states.read(
                board,
                message.toSeq,
                to ->
                    states.overwrite(
                        from,
                        to.stateJson(),
                        change ->
                            unlessRisky(
                                board,
                                message,
                                change,
                                () -> send(board, blank, change.steps())))));
  }

  private void unlessRisky(String board, ClientRequest message, Change change, Runnable then) {
    long last = Math.max(message.toSeq, message.ifSeq);
    long after = message.force ? last : Math.min(message.toSeq, message.ifSeq);
    var check = new HistoryCheck(errand, change);
    check.findMovesInRevert(
        board,
        after,
        last,
        () -> {
          if (!check.warnings().isEmpty()) {
            throw Errand.notPossible(check.warnings().get(0) + "; it takes \"force\"");
          }
          then.run();
        });
  }

  private void send(String board, Request.Edit blank, List<byte[]> steps) {
    if (steps.size() > 1) {
      throw new RequestDeniedException(
          Answer.Invalid.Reason.TOO_LARGE,
          "this revert takes " + steps.size() + " edits; send the steps of POST /v1/diffs");
    } else if (steps.isEmpty()) {
      states.read(board, ABSENT, present -> confirmUnchanged(present, blank.ifSeq()));
    } else {
      var part = new Request.Part(board, steps.get(0)).onlyAt(blank.ifSeq());
      errand.finishWith(blank.withParts(List.of(part)));
    }
  }

  private void confirmUnchanged(Answer.Past present, long ifSeq) {
    Answer answer =
        present.seq() == ifSeq
            ? new Answer.Confirmed(Map.of(present.board(), ifSeq))
            : new Answer.Rejected(
                present.board(),
                present.seq(),
                "changed",
                "the board is at seq " + present.seq() + ", not " + ifSeq);
    exchange.respond(HttpResponses.of(new Reply(answer, null)));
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
