package tessera.client;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Sends the requests about a board's past, and those that compare states. */
final class PastQueries {
  private static final String PAST = "past";

  private final ConnectionPool pool;
  private final Queries queries;
  private final SeenSeqs seen;

  PastQueries(ConnectionPool pool, Queries queries, SeenSeqs seen) {
    this.pool = pool;
    this.queries = queries;
    this.seen = seen;
  }

  CompletableFuture<PastState> readAt(String board, String condition) {
    return inEra(board, () -> get(board, "?" + condition), it -> it.seq)
        .thenApply(it -> new PastState(it.board, it.app, it.seq, it.hash, it.timeMillis, it.state));
  }

  CompletableFuture<String> readCsv(String board) {
    return get(board, "?format=csv")
        .thenApply(
            answer -> {
              queries.shownOf(board).onUnnumbered();
              return answer.state;
            });
  }

  CompletableFuture<HistoryFilter.Page> history(String board, HistoryFilter filter) {
    return get(board, "/history?" + filter + queries.eraParameter(board, filter.after()))
        .thenApply(
            page -> {
              seen.markOf(board).renew(page.nextSeq);
              page.parts.forEach(edit -> queries.shownOf(board).onSeq(edit.seq));
              return new HistoryFilter.Page(
                  page.parts.stream().map(ServerMessage::toApplied).toList(),
                  page.nextSeq < 0 ? OptionalLong.empty() : OptionalLong.of(page.nextSeq));
            });
  }

  CompletableFuture<Diff> diff(Diff.Side from, Diff.Side to) {
    String board = from.board();
    String body = "{\"from\":" + from + ",\"to\":" + to + '}';
    return inEra(board, () -> queries.http(board, "POST", "/v1/diffs", body), it -> it.fromSeq)
        .thenApply(
            answer -> {
              if (from.isPresent()) {
                seen.markOf(board).renewAll(answer.era);
              }
              return new Diff(answer.fromSeq, answer.steps, answer.era);
            });
  }

  /**
   * Gives an answer the era of its seq. That is asked first, so after a restore in between the seq
   * counts as the former era's, and matches nothing.
   */
  private CompletableFuture<ServerMessage> inEra(
      String board,
      Supplier<CompletableFuture<ServerMessage>> request,
      ToLongFunction<ServerMessage> seq) {
    return queries
        .era(board)
        .thenCompose(
            era ->
                request
                    .get()
                    .thenApply(
                        answer -> {
                          answer.era = era;
                          SeenSeqs.Mark mark = seen.markOf(board);
                          SeenEra known = mark.era();
                          if (known == null || known.id.equals(era) || !known.follows(era)) {
                            mark.raise(seq.applyAsLong(answer), era);
                          }
                          return answer;
                        }));
  }

  private CompletableFuture<ServerMessage> get(String board, String rest) {
    return pool.features.requiring(
        PAST, () -> queries.http(board, "GET", "/v1/boards/" + board + rest, ""));
  }
}
