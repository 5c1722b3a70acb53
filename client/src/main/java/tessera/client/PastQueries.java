package tessera.client;

import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends the requests about a board's past, and those that compare states. */
final class PastQueries {
  /** Every attempt at a revert would get such an answer, so none has had an effect. */
  private static final Set<String> LASTING_REASONS =
      Set.of(
          "not_possible", "too_large", "malformed", "forbidden", "unknown_field", "no_such_route");

  /** These say only that the last attempt has had none. */
  private static final Set<String> PASSING_REASONS =
      Set.of("gone", "no_such_board", "unauthorized");

  private final ConnectionPool pool;
  private final Queries queries;
  private final String client;
  private long reverts;

  PastQueries(String session, ConnectionPool pool, Queries queries) {
    this.pool = pool;
    this.queries = queries;
    this.client = session + ".revert";
  }

  CompletableFuture<PastState> readAt(String board, String condition) {
    return get(board, "?" + condition)
        .thenApply(it -> new PastState(it.board, it.app, it.seq, it.hash, it.timeMillis, it.state));
  }

  CompletableFuture<String> readCsv(String board) {
    return get(board, "?format=csv").thenApply(answer -> answer.state);
  }

  CompletableFuture<HistoryFilter.Page> history(String board, HistoryFilter filter) {
    return get(board, "/history?" + filter)
        .thenApply(
            page ->
                new HistoryFilter.Page(
                    page.parts.stream().map(ServerMessage::toApplied).toList(),
                    page.nextSeq < 0 ? OptionalLong.empty() : OptionalLong.of(page.nextSeq)));
  }

  CompletableFuture<Diff> diff(Diff.Side from, Diff.Side to) {
    return queries
        .http(from.board(), "POST", "/v1/diffs", "{\"from\":" + from + ",\"to\":" + to + '}')
        .thenApply(answer -> new Diff(answer.fromSeq, answer.steps));
  }

  CompletableFuture<Outcome> revert(String board, long toSeq, long ifSeq, boolean force) {
    long n = ++reverts;
    var attempts = new int[1];
    Query.Question ping = (to, ref) -> to.send("{\"type\":\"ping\",\"ref\":" + ref + '}');
    return Query.ask(Query.Persistence.WHILE_PATIENT, pool, board, ping)
        .thenCompose(
            now -> {
              String body =
                  "{\"client\":\"%s\",\"n\":%s,\"at\":%s,\"toSeq\":%s,\"ifSeq\":%s,\"force\":%s}"
                      .formatted(client, n, now.timeMillis, toSeq, ifSeq, force);
              Query.Question post =
                  (to, ref) -> {
                    attempts[0]++;
                    to.http(ref, "POST", "/v1/boards/" + board + "/revert", body);
                  };
              return Query.askByHttp(Query.Persistence.WHILE_PATIENT, pool, board, board, post);
            })
        .handle(
            (answer, failure) ->
                failure == null ? outcomeOf(answer) : outcomeOf(failure, attempts[0]));
  }

  private Outcome outcomeOf(ServerMessage answer) {
    if (!answer.status.equals("confirmed")) {
      return new Outcome.Rejected(answer.board, answer.seq, answer.reason, answer.message);
    }
    answer.seqs.forEach(queries::onConfirmed);
    return new Outcome.Confirmed(0, answer.seqs);
  }

  private static Outcome outcomeOf(Throwable failure, int attempts) {
    return failure.getCause() instanceof TesseraException no
            && (attempts == 0
                || LASTING_REASONS.contains(no.reason())
                || (attempts == 1 && PASSING_REASONS.contains(no.reason())))
        ? new Outcome.Failed(no.reason(), String.valueOf(no.getMessage()))
        : new Outcome.Unknown(String.valueOf(failure.getMessage()));
  }

  private CompletableFuture<ServerMessage> get(String board, String rest) {
    return queries.http(board, "GET", "/v1/boards/" + board + rest, "");
  }
}
