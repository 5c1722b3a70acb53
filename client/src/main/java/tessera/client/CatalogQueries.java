package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests about boards as wholes: labels, deletion, the listing, the feed and search. */
record CatalogQueries(Queries queries, Features features, Environment environment) {
  /** A longer silence would be taken for a server's failure, so a wait is several requests. */
  private static final long MAX_WAIT_MILLIS = RetryingRequest.ATTEMPT_MILLIS;

  /** No board has this name, so any server is asked. */
  private static final String ANY_BOARD = "";

  CompletableFuture<Map<String, String>> label(String board, String change) {
    return change(board, "PATCH", "/labels?", change).thenApply(it -> it.labels);
  }

  static String labelsAsJson(Map<String, ? extends @Nullable String> labels) {
    var json = new StringJoiner(",", "{", "}");
    labels.forEach(
        (name, value) ->
            json.add(Json.quoted(name) + ':' + (value == null ? "null" : Json.quoted(value))));
    return Json.checked(json.toString(), '{');
  }

  CompletableFuture<Retention> retain(String board, int days) {
    return change(board, "PUT", "/retention?", "{\"retainDays\":" + days + '}')
        .thenApply(Queries::retentionIn);
  }

  CompletableFuture<Void> delete(String board) {
    return features
        .requiring("undelete", () -> change(board, "DELETE", "?", ""))
        .thenAccept(done -> {});
  }

  CompletableFuture<Void> undelete(String board) {
    return change(board, "POST", "/undelete?", "").thenAccept(done -> {});
  }

  CompletableFuture<Void> purge(String board) {
    return revision(board, "/v1/revision")
        .thenCompose(
            it -> queries.http(board, "DELETE", "/v1/boards/" + board + "?purge=true&" + it, ""))
        .thenAccept(done -> queries.shownOf(board).onUnnumbered());
  }

  /** Every attempt names the revision from before the first, so none undoes a later change. */
  private CompletableFuture<ServerMessage> change(
      String board, String method, String rest, String body) {
    String path = "/v1/boards/" + board;
    return revision(board, path + "/revision")
        .thenCompose(it -> queries.http(board, method, path + rest + it, body))
        .whenComplete((done, failure) -> queries.shownOf(board).onUnnumbered());
  }

  /**
   * Gives the parameter with the present revision, which is empty before format 14. A board that
   * has none gets one that is never valid, and the request's own answer says what is wrong.
   */
  private CompletableFuture<String> revision(String board, String path) {
    return queries
        .http(board, "GET", path, "")
        .thenApply(answer -> "revision=" + answer.revision)
        .exceptionallyCompose(
            failure ->
                switch (failure.getCause() instanceof TesseraException no ? no.reason() : "") {
                  case "no_such_route", "not_possible" -> CompletableFuture.completedFuture("");
                  case "no_such_board", "read_only" ->
                      CompletableFuture.completedFuture("revision=0");
                  default -> CompletableFuture.failedFuture(failure);
                });
  }

  CompletableFuture<BoardPage> boards(BoardFilter filter) {
    var path =
        new StringBuilder(
            "/v1/boards?match=" + encoded(filter.match()) + "&limit=" + filter.limit());
    path.append("&deleted=")
        .append(filter.includesDeleted())
        .append("&after=")
        .append(encoded(filter.after()));
    filter
        .labels()
        .forEach((name, value) -> path.append("&label=").append(encoded(name + ':' + value)));
    return features
        .requiring("listing", () -> queries.http(ANY_BOARD, "GET", path.toString(), ""))
        .thenApply(this::noteShown)
        .thenApply(
            page ->
                new BoardPage(
                    page.parts.stream()
                        .map(
                            it ->
                                new BoardPage.Board(
                                    it.board, it.app, it.seq, it.bytes, it.labels, it.isDeleted))
                        .toList(),
                    Optional.of(page.nextBoard).filter(next -> !next.isEmpty()),
                    page.unavailable));
  }

  CompletableFuture<Matches> search(String parameter, String value, String glob) {
    String path = "/v1/search?" + parameter + '=' + encoded(value) + "&match=" + encoded(glob);
    // A server that is cut off answers too, with the boards that it cannot reach as unavailable.
    return queries
        .getWhole(ANY_BOARD, path, found -> !found.isSettled && !found.unavailable.isEmpty())
        .thenApply(this::noteShown)
        .thenApply(
            found ->
                new Matches(
                    found.parts.stream()
                        .map(it -> new Matches.Match(it.board, it.seq, it.call))
                        .toList(),
                    found.isSettled,
                    found.isTruncated,
                    found.unavailable));
  }

  CompletableFuture<Changes> changes(Feed feed, @Nullable String cursor, long waitMillis) {
    long startNanos = environment.nanos();
    String body =
        "{\"boards\":"
            + Json.quoted(feed.boards())
            + (",\"part\":[" + feed.part() + ',' + feed.parts() + ']')
            + (feed.startsNow() ? ",\"start\":\"now\"" : "")
            + (cursor == null ? "" : ",\"cursor\":" + Json.quoted(cursor))
            + (",\"waitMs\":" + Math.min(waitMillis, MAX_WAIT_MILLIS) + '}');
    return queries
        .http(ANY_BOARD, "POST", "/v1/changes", body)
        .thenApply(this::noteShown)
        .thenCompose(
            page -> {
              long leftMillis = waitMillis - NANOSECONDS.toMillis(environment.nanos() - startNanos);
              if (page.parts.isEmpty() && leftMillis > 0) {
                return changes(feed, page.cursor, leftMillis);
              }
              List<Changes.Change> events =
                  page.parts.stream().flatMap(it -> Stream.ofNullable(changeOf(it))).toList();
              return CompletableFuture.completedFuture(
                  new Changes(events, page.cursor, page.behind, page.unavailable));
            });
  }

  private ServerMessage noteShown(ServerMessage page) {
    for (ServerMessage part : page.parts) {
      Shown shown = queries.shownOf(part.board);
      shown.onSeq(part.seq);
      if (part.isDeleted || part.type.equals("deleted") || part.type.equals("purged")) {
        shown.onUnnumbered();
      }
    }
    return page;
  }

  private static Changes.@Nullable Change changeOf(ServerMessage event) {
    return switch (event.type) {
      case "edit" -> new Changes.Edited(event.toApplied());
      case "created", "snapshot" ->
          new Changes.State(
              event.board,
              event.reason.isEmpty() ? event.type : event.reason,
              event.app,
              event.seq,
              event.hash,
              event.state);
      case "deleted", "undeleted" -> new Changes.Deleted(event.board, event.type.equals("deleted"));
      case "purged" -> new Changes.Purged(event.board);
      default -> null;
    };
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
