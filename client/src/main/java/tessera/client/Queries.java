package tessera.client;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.client.Query.Persistence;

/** Sends reads, history requests and the other requests that are idempotent without an id. */
final class Queries {
  static final String NO_SUCH_BOARD = "no_such_board";

  /** Every creation depends on the directory, so they all share its queue. */
  private static final String DIRECTORY = ".directory";

  private final ConnectionPool pool;
  private final SeenSeqs seen;
  private final Persistence persistence;
  private boolean willSurvey;

  Queries(ConnectionPool pool, SeenSeqs seen) {
    this(pool, seen, Persistence.WHILE_PATIENT);
  }

  private Queries(ConnectionPool pool, SeenSeqs seen, Persistence persistence) {
    this.pool = pool;
    this.seen = seen;
    this.persistence = persistence;
  }

  /** Returns queries that wait out an outage of any length, and fail only on a final answer. */
  Queries untilClosed() {
    return new Queries(pool, seen, Persistence.UNTIL_CLOSED);
  }

  CompletableFuture<Event.Snapshot> read(String board) {
    return readAtLeast(board, BoardRead.CURRENT);
  }

  CompletableFuture<ProvenSnapshot> readWithSha256(String board) {
    return Query.ask(
            persistence,
            pool,
            board,
            new BoardRead(seen, board, BoardRead.CURRENT, ",\"sha256\":true"))
        .thenApply(
            answer -> {
              if (answer.sha256.isEmpty()) {
                throw new TesseraException(
                    "not_possible", "the server is too old to give a SHA-256");
              }
              return new ProvenSnapshot(handOut(answer.toSnapshot()), answer.sha256);
            });
  }

  CompletableFuture<Event.Snapshot> readAtLeast(String board, long seq) {
    return Query.ask(persistence, pool, board, new BoardRead(seen, board, seq, ""))
        .thenApply(ServerMessage::toSnapshot);
  }

  static String eraField(String era) {
    return era.isEmpty() ? "" : ",\"era\":\"" + era + '"';
  }

  /** Notes a state that the user has asked for, and takes numbers from now on. */
  Event.Snapshot handOut(Event.Snapshot state) {
    seen.markOf(state.board()).renewAll(state.era());
    return state;
  }

  /**
   * Notes a confirmed seq. A confirmation names no era, so after a jump the board is asked.
   *
   * @param era is empty unless the edit shows in which era it was applied
   */
  void onConfirmed(String board, long seq, String era) {
    SeenSeqs.Mark mark = seen.markOf(board);
    mark.raise(seq, era);
    mark.renew(seq);
    if (mark.claimQuestion() && seen.knows(board)) {
      SeenEra former = mark.era();
      askEra(board, told -> mark.raise(seq, mark.era() == former ? told : ""));
    }
  }

  /** Tells the board's present era, unless its servers do not say. */
  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer, numbers go without an era.
  void askEra(String board, Consumer<String> told) {
    era(board).thenAccept(told);
  }

  CompletableFuture<String> era(String board) {
    return http(board, "GET", "/v1/boards/" + board + "/retention", "").thenApply(it -> it.era);
  }

  /**
   * Looks for the board's majority, and tells whether it was found. Only the majority can answer a
   * default read, or refuse one because the board is in doubt. One that has not reached that {@code
   * seq} follows another directory than the session did, and does not count. It fails if the
   * majority says that there is no such board.
   */
  CompletableFuture<Boolean> findMajority(String board, long seq) {
    Query.Question read = new BoardRead(new SeenSeqs(), board, BoardRead.CURRENT, "");
    return Query.ask(Persistence.UNLESS_IN_DOUBT, pool, board, read)
        .handle(
            (answer, failure) -> {
              if (failure instanceof TesseraException no && no.reason().equals(NO_SUCH_BOARD)) {
                throw no;
              }
              return (failure == null && answer.seq >= seq)
                  || (failure instanceof TesseraException no && no.reason().equals(Query.IN_DOUBT));
            });
  }

  CompletableFuture<Map<String, Event.Snapshot>> readTogether(List<String> boards) {
    String body = "{\"boards\":" + Json.array(boards) + '}';
    return http(Collections.min(boards), "POST", "/v1/reads", body)
        .thenApply(
            cut ->
                cut.parts.stream()
                    .collect(
                        Collectors.toUnmodifiableMap(
                            part -> part.board, part -> handOut(snapshot(part)))));
  }

  /** Returns the parameter that keeps a history from going on after another era's seq. */
  String eraParameter(String board, long after) {
    String era = after <= 0 ? "" : seen.markOf(board).eraOf(after);
    return era.isEmpty() ? "" : "&era=" + era;
  }

  CompletableFuture<List<Event.Applied>> history(String board, long after, int limit) {
    return history(board, after, limit, "");
  }

  CompletableFuture<List<Event.Applied>> history(
      String board, long after, int limit, String eraParameter) {
    String path = "/v1/boards/" + board + "/history?after=" + after + "&limit=" + limit;
    return http(board, "GET", path + eraParameter, "")
        .thenApply(
            page -> {
              page.parts.forEach(edit -> seen.markOf(board).raise(edit.seq));
              if (!page.parts.isEmpty()) {
                seen.markOf(board).renew(page.parts.get(page.parts.size() - 1).seq);
              }
              return page.parts.stream().map(ServerMessage::toApplied).toList();
            });
  }

  CompletableFuture<Retention> retention(String board) {
    return http(board, "GET", "/v1/boards/" + board + "/retention", "")
        .thenApply(Queries::retentionIn);
  }

  static Retention retentionIn(ServerMessage answer) {
    return new Retention((int) answer.retainDays, answer.oldestSeq, answer.oldestStateSeq);
  }

  CompletableFuture<Void> createBoard(String board, BoardSpec spec) {
    String body = spec.toJson();
    Query.Question put = (to, ref) -> to.http(ref, "PUT", "/v1/boards/" + board, body);
    return Query.askByHttp(persistence, pool, board, DIRECTORY, body.length(), put)
        .thenAccept(created -> {});
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Without a survey, servers forward.
  void surveyIfDue() {
    if (!pool.isClosed() && pool.routingTable.claimSurvey(pool.environment.nanos())) {
      survey();
    }
  }

  /** For a caller that may not call again: if it is too early for a survey now, one follows. */
  void surveyWhenDue() {
    surveyIfDue();
    if (pool.routingTable.isStale() && !willSurvey) {
      willSurvey = true;
      pool.environment.schedule(
          RoutingTable.MIN_SURVEY_GAP.toMillis(),
          () -> {
            willSurvey = false;
            surveyIfDue();
          });
    }
  }

  /** Fetches the cluster's servers and rosters, and updates the routing table. */
  CompletableFuture<Placement> survey() {
    return http(RoutingTable.ANY_BOARD, "GET", "/v1/cluster", "")
        .thenCombine(http(RoutingTable.ANY_BOARD, "GET", "/v1/placement", ""), Placement::of)
        .thenApply(
            placement -> {
              pool.routingTable.learn(placement);
              return placement;
            });
  }

  CompletableFuture<ServerMessage> http(String board, String method, String path, String body) {
    return Query.askByHttp(
        persistence,
        pool,
        board,
        board,
        body.length(),
        (to, ref) -> to.http(ref, method, path, body));
  }

  /** Gets a path, and asks up to two more servers while the answer is only partial. */
  CompletableFuture<ServerMessage> getWhole(
      String board, String path, Predicate<ServerMessage> isPartial) {
    var question =
        new Query.Question() {
          private int opinions;

          @Override
          public void ask(Environment.Connection connection, long ref) {
            connection.http(ref, "GET", path, "");
          }

          @Override
          public boolean accepts(ServerMessage answer) {
            return !isPartial.test(answer) || ++opinions > RetryingRequest.FURTHER_OPINIONS;
          }
        };
    return Query.askByHttp(persistence, pool, board, board, 0, question);
  }

  Shown shownOf(String board) {
    return seen.markOf(board).shown;
  }

  private Event.Snapshot snapshot(ServerMessage message) {
    seen.markOf(message.board).onState(message);
    return message.toSnapshot();
  }
}
