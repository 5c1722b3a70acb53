package tessera.server.gateway.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.app.BadInputException;
import tessera.app.TabularApp;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.DiffRequest;

/**
 * Handles the routes that work on whole states: diffs and tables. The gateway reads the states as a
 * client would, so replicas know nothing of them.
 */
final class DiffRoutes {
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
