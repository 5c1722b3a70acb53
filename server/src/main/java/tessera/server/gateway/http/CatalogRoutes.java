package tessera.server.gateway.http;

import static java.util.Objects.requireNonNullElse;
import static tessera.server.gateway.json.RequestDeniedException.malformed;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.api.BoardMarks;
import tessera.api.BoardSelection;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.app.SearchingApp;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.ClientRequest;

/** Handles the routes about boards as wholes: their labels, deletion, listing, feed and search. */
final class CatalogRoutes {
  private static final int USUAL_BOARDS = 1_000;
  private static final int MAX_BOARDS = 10_000;
  private static final int MIN_VESSEL_CHARS = 3;

  /** Such a cursor can be read between two other clients' requests. */
  private static final int SMALL_CURSOR_BOARDS = 8_192;

  private static final long WORK_PER_PLACE = 16;
  private static final long HEAP_PER_PLACE = 128;

  private CatalogRoutes() {}

  static void list(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    ClientRequest message = exchange.message();
    Map<String, List<String>> given = exchange.parameters();
    if (bearer.rights().admin()
        && Stream.of("match", "label", "deleted", "after", "limit").noneMatch(given::containsKey)) {
      exchange.administer(bearer, new Command.ListBoards());
      return;
    }
    List<String> labels = given.getOrDefault("label", List.of());
    if (labels.size() > BoardMarks.MAX_LABELS
        || labels.stream().anyMatch(it -> it.indexOf(':', 1) < 0)) {
      throw malformed(
          "write each \"label\" as NAME:VALUE, and give at most " + BoardMarks.MAX_LABELS);
    } else if (message.limit == 0) {
      throw malformed("\"limit\" must be 1 or more");
    }
    String after = requireNonNullElse(exchange.text("after"), "");
    exchange.ask(
        new CatalogRequest.ListBoards(
            selection(exchange, bearer),
            labels,
            exchange.flag("deleted"),
            after.isEmpty() ? after : RequestValidator.boardId(after),
            message.limit == ClientRequest.ABSENT
                ? USUAL_BOARDS
                : (int) Math.min(message.limit, MAX_BOARDS)),
        RequestValidator.timeoutMillis(message));
  }

  static void search(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    ClientRequest message = exchange.message();
    String vessel = exchange.text("vessel");
    String field = exchange.text("field");
    int colon = field == null ? -1 : field.indexOf(':');
    if (vessel == null && field == null) {
      throw malformed("a search needs \"vessel\" or \"field\"");
    } else if (vessel != null && vessel.codePointCount(0, vessel.length()) < MIN_VESSEL_CHARS) {
      throw malformed("\"vessel\" takes the first three or more characters of a name");
    } else if (field != null && colon < 1) {
      throw malformed("write \"field\" as NAME:VALUE, such as IMO:9321483");
    }
    var search =
        new SearchingApp.Search(
            requireNonNullElse(vessel, ""),
            field == null ? "" : field.substring(0, colon),
            field == null ? "" : field.substring(colon + 1));
    exchange.ask(
        new CatalogRequest.Search(selection(exchange, bearer), search),
        RequestValidator.timeoutMillis(message));
  }

  private static BoardSelection selection(HttpRoutes.Exchange exchange, RequestValidator bearer) {
    String glob = ChangesParser.glob("match", exchange.text("match"));
    return new BoardSelection(glob, BoardSelection.Part.WHOLE, bearer.rights().readable());
  }

  /** A {@code timeoutMs} covers the wait too. Without one, the usual time follows the wait. */
  static void changes(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    ClientRequest message = exchange.message();
    var body = new ChangesParser(exchange.body());
    message.timeoutMillis = body.count("timeoutMs", message.timeoutMillis);
    Supplier<CatalogRequest.Changes> read = () -> body.toRequest(bearer.rights());
    int boards = body.boardsInCursor();
    if (boards <= SMALL_CURSOR_BOARDS) {
      ask(exchange, read.get());
    } else {
      exchange.markAsRead();
      Errand errand = exchange.beginErrand();
      errand.keepIfAmple(
          HEAP_PER_PLACE * boards,
          () -> errand.compute(WORK_PER_PLACE * boards, read, request -> ask(exchange, request)));
    }
  }

  private static void ask(HttpRoutes.Exchange exchange, CatalogRequest.Changes request) {
    ClientRequest message = exchange.message();
    long waitMillis = message.timeoutMillis == ClientRequest.ABSENT ? request.waitMillis() : 0;
    exchange.ask(request, waitMillis + RequestValidator.timeoutMillis(message));
  }

  static void revision(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = RequestValidator.boardId(exchange.board());
    if (!bearer.rights().mayManage(board)) {
      bearer.readable(board);
    }
    long timeoutMillis = RequestValidator.timeoutMillis(exchange.message());
    exchange.ask(new CatalogRequest.ReadRevision(board, List.of()), timeoutMillis);
  }

  static void label(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.writable(exchange.board());
    exchange.message();
    exchange.administer(bearer, LabelParser.relabel(board, exchange.body()));
  }

  static void delete(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.manageable(exchange.board());
    if (exchange.flag("purge")) {
      bearer.requireAdmin("purge a board");
      exchange.administer(bearer, new Command.Delete(board));
    } else {
      boolean mayPurge = bearer.rights().admin();
      exchange.administer(bearer, new CatalogRequest.SetDeleted(board, true, mayPurge));
    }
  }

  static void undelete(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    String board = bearer.manageable(exchange.board());
    exchange.administer(bearer, new CatalogRequest.SetDeleted(board, false, false));
  }
}
