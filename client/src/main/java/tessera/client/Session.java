package tessera.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One user's session, with its own id and connections. It keeps the user's edits to each board in
 * order.
 *
 * <p>Any thread may call it, and no call blocks. Futures complete and watchers run on the session's
 * own thread, which must not be blocked. Any request other than an edit fails with a {@link
 * TesseraException} if it is invalid or the client's patience runs out.
 */
public final class Session implements AutoCloseable {
  /**
   * The limit on open requests and watches together. Beyond it, new ones fail as {@code backlog}.
   */
  public static final int MAX_OPEN = 1 << 16;

  /** The session's thread. Runs tasks in the order of the calls, and at once if it can. */
  interface Owner {
    /** Returns false if the thread has ended. */
    boolean run(Runnable task);
  }

  private static final Outcome.Failed BACKLOG =
      new Outcome.Failed("backlog", "this session has too many open requests");
  private static final Outcome.Failed CLOSED = new Outcome.Failed("closed", "the client is closed");

  private final Owner owner;
  private final ConnectionPool pool;
  private final Consumer<Session> onClose;
  private final SeenSeqs seen = new SeenSeqs();
  private final Queries queries;
  private final PastQueries past;
  private final CatalogQueries catalog;
  private final EditQueue edits;
  private final Map<String, Subscription> watches = new HashMap<>();
  private final AtomicInteger open = new AtomicInteger();

  Session(String id, Owner owner, ConnectionPool pool, Consumer<Session> onClose) {
    this.owner = owner;
    this.pool = pool;
    this.onClose = onClose;
    this.queries = new Queries(pool, seen);
    this.past = new PastQueries(pool, queries, seen);
    this.catalog = new CatalogQueries(queries, pool.features, pool.environment);
    this.edits = new EditQueue(id, pool, queries, seen);
  }

  /** The {@code client} that this session's edits bear. */
  public String id() {
    return edits.client;
  }

  /**
   * Applies an edit at most once, after this session's earlier edits to any of its boards. Many
   * edits of one board can be in flight, so there is no need to await an outcome before the next
   * call. The future never fails, and cancelling it does not take the edit back.
   */
  public CompletableFuture<Outcome> edit(Edit edit) {
    return submit(edit, EditQueue::submit);
  }

  /**
   * Like {@link #edit}, but if the last edit with this key has not been sent yet, it fails as
   * {@code replaced}. Use it where only the latest value matters, such as a ship's position: an
   * outage or a slow link then leaves one edit for each key to be sent, instead of a backlog.
   *
   * <p>Edits with different keys must not build on each other. One without a key may, so it keeps
   * the earlier edits of its boards from being replaced.
   */
  public CompletableFuture<Outcome> editLatest(String key, Edit edit) {
    return submit(edit, (queue, same, done) -> queue.submitLatest(key, same, done));
  }

  /**
   * Like {@link #edit}, but it may be applied before or after any of the session's edits that have
   * no outcome yet.
   *
   * <p>Multi-board edits can then be in flight together too, and an edit that is {@code held}
   * delays no other. It is not the default, because a user's edits could overtake each other. Use
   * it for many moves whose order does not matter. See journal/decisions/pipelined-edits.md.
   */
  public CompletableFuture<Outcome> editUnordered(Edit edit) {
    return submit(edit, EditQueue::submitUnordered);
  }

  private interface Queuing {
    void submit(EditQueue queue, Edit edit, Consumer<Outcome> done);
  }

  private CompletableFuture<Outcome> submit(Edit edit, Queuing queuing) {
    var call = new EditCall(requireNonNull(edit), queuing);
    Outcome.Failed refusal = admit(call);
    if (refusal != null) {
      call.result.complete(refusal);
    }
    return call.result;
  }

  /** Carries an edit to the session's thread, and its outcome back. */
  private final class EditCall implements Runnable, Consumer<Outcome> {
    final CompletableFuture<Outcome> result = new CompletableFuture<>();
    private final Edit edit;
    private final Queuing queuing;

    EditCall(Edit edit, Queuing queuing) {
      this.edit = edit;
      this.queuing = queuing;
    }

    @Override
    public void run() {
      queuing.submit(edits, edit, this);
      queries.surveyIfDue();
    }

    @Override
    public void accept(Outcome outcome) {
      open.decrementAndGet();
      result.complete(outcome);
    }
  }

  /**
   * Returns a snapshot that includes every edit, by anyone, that was confirmed before this call.
   */
  public CompletableFuture<Event.Snapshot> read(String board) {
    Json.boardId(board);
    return query(() -> queries.read(board).thenApply(queries::handOut));
  }

  /** Works like {@link #read}, and has the server compute the SHA-256 of the state. */
  public CompletableFuture<ProvenSnapshot> readWithSha256(String board) {
    Json.boardId(board);
    return query(() -> queries.readWithSha256(board));
  }

  /**
   * Returns a snapshot that may be stale, and works in a minority partition too. It is never older
   * than {@code seq}, than this session's confirmed edits, or than anything that the session has
   * read or watched.
   */
  public CompletableFuture<Event.Snapshot> readAtLeast(String board, long seq) {
    Json.boardId(board);
    return query(() -> queries.readAtLeast(board, Math.max(0, seq)).thenApply(queries::handOut));
  }

  /**
   * Reads a consistent cut of 1 to 8 boards, in which every multi-board edit is complete or absent.
   */
  public CompletableFuture<Map<String, Event.Snapshot>> readTogether(List<String> boards) {
    List<String> ids = boards.stream().map(Json::boardId).toList();
    if (ids.isEmpty()) {
      throw new IllegalArgumentException("a read needs a board");
    }
    return query(() -> queries.readTogether(ids));
  }

  /** Up to {@code limit} of the edits that follow {@code after}. */
  public CompletableFuture<List<Event.Applied>> history(String board, long after, int limit) {
    Json.boardId(board);
    return query(() -> queries.history(board, after, limit, queries.eraParameter(board, after)));
  }

  /** Gives a page of the edits that pass a filter. */
  public CompletableFuture<HistoryFilter.Page> history(String board, HistoryFilter filter) {
    Json.boardId(board);
    return query(() -> past.history(board, filter));
  }

  /** Reads the board as it was at a {@code seq}. It fails as {@code gone} if that is not kept. */
  public CompletableFuture<PastState> readAt(String board, long seq) {
    Json.boardId(board);
    return query(() -> past.readAt(board, "seq=" + seq));
  }

  /** Reads the board as it was after its last edit up to this time. */
  public CompletableFuture<PastState> readAt(String board, Instant time) {
    Json.boardId(board);
    return query(() -> past.readAt(board, "asOf=" + time.toEpochMilli()));
  }

  /** Reads a berth plan's calls as a table, which {@link Diff.Side#ofCsv} takes back. */
  public CompletableFuture<String> readCsv(String board) {
    Json.boardId(board);
    return query(() -> past.readCsv(board));
  }

  /** Computes the edits that lead from a board's state to another state. It changes nothing. */
  public CompletableFuture<Diff> diff(Diff.Side from, Diff.Side to) {
    if (from.board().isEmpty()) {
      throw new IllegalArgumentException("a diff begins at a board");
    }
    return query(() -> past.diff(from, to));
  }

  /**
   * Puts a board back as it was at {@code toSeq}, in one edit that is rejected as {@code changed}
   * unless the board is at {@code ifSeq}. It is an {@link #edit} like any other.
   *
   * @param force whether to go on although a move, or over 100,000 edits, lie between
   */
  public CompletableFuture<Outcome> revert(String board, long toSeq, long ifSeq, boolean force) {
    return edit(Edit.revert(board, toSeq, ifSeq, force));
  }

  /** Tells for how long the board's history is kept, and where it begins. */
  public CompletableFuture<Retention> retention(String board) {
    Json.boardId(board);
    return query(() -> queries.retention(board));
  }

  /** Has the board's edits kept for so many days, which needs an admin token. */
  public CompletableFuture<Retention> retain(String board, int days) {
    Json.boardId(board);
    return query(() -> catalog.retain(board, days));
  }

  /**
   * Creates a board, which needs an admin token. Completes once the board accepts edits, including
   * when it already exists with the same settings.
   */
  public CompletableFuture<Void> createBoard(String board, BoardSpec spec) {
    Json.boardId(board);
    return query(() -> queries.createBoard(board, spec));
  }

  /** Sets these labels, removes those whose value is null, and returns all that the board has. */
  public CompletableFuture<Map<String, String>> label(
      String board, Map<String, ? extends @Nullable String> labels) {
    Json.boardId(board);
    String change = CatalogQueries.labelsAsJson(labels);
    return query(() -> catalog.label(board, change));
  }

  /**
   * Deletes a board, so that {@link #undelete} can bring it back until its retention has passed.
   */
  public CompletableFuture<Void> delete(String board) {
    Json.boardId(board);
    return query(() -> catalog.delete(board));
  }

  public CompletableFuture<Void> undelete(String board) {
    Json.boardId(board);
    return query(() -> catalog.undelete(board));
  }

  /** Erases a board and its history for good. It takes an admin. */
  public CompletableFuture<Void> purge(String board) {
    Json.boardId(board);
    return query(() -> catalog.purge(board));
  }

  /** Lists one page of the boards that the token may read. */
  public CompletableFuture<BoardPage> boards(BoardFilter filter) {
    return query(() -> catalog.boards(filter));
  }

  /** Finds the calls whose vessel begins with these three or more characters, in any case. */
  public CompletableFuture<Matches> search(String vessel, String boardsGlob) {
    return query(() -> catalog.search("vessel", vessel, boardsGlob));
  }

  /** Finds the calls that have exactly this value in one of their own fields. */
  public CompletableFuture<Matches> search(String field, String value, String boardsGlob) {
    return query(() -> catalog.search("field", field + ':' + value, boardsGlob));
  }

  /**
   * Reads the next page of a feed, so the consumer sets the pace.
   *
   * @param cursor that of the page before, or null for the first
   * @param wait how long to wait if there is nothing new
   */
  public CompletableFuture<Changes> changes(Feed feed, @Nullable String cursor, Duration wait) {
    return query(() -> catalog.changes(feed, cursor, Math.max(0, MILLISECONDS.convert(wait))));
  }

  /**
   * Fetches the current servers and rosters. The client also does this automatically when it needs
   * to.
   */
  public CompletableFuture<Placement> placement() {
    return query(queries::survey);
  }

  /**
   * Streams a snapshot and then every edit, across failures, with no gap or repeat between
   * snapshots. The first is as new as {@link #readAtLeast} would give it. A session has one watch
   * of a board: a second ends the first, as {@code replaced}. A listener that throws ends its watch
   * too, as {@code listener_failed}.
   */
  public Watch watch(String board, Consumer<Event> listener) {
    return subscribe(board, Subscription.FROM_SNAPSHOT, "", listener);
  }

  /**
   * Resumes a watch for a watcher that has the board up to {@code after}, and so may need no
   * snapshot.
   */
  public Watch watch(String board, long after, Consumer<Event> listener) {
    return watch(board, after, "", listener);
  }

  /** Does the same for a {@code seq} that was stored with the {@code era} of its snapshot. */
  public Watch watch(String board, long after, String era, Consumer<Event> listener) {
    if (after < 0) {
      throw new IllegalArgumentException("a seq is 0 or more");
    }
    return subscribe(board, after, Json.eraId(era), listener);
  }

  /**
   * Sends everything through one server of the last {@link #placement}, and ignores advice to try
   * another, as a client behind a load balancer must. Other servers are used temporarily while that
   * one is silent, and permanently if it keeps refusing.
   *
   * <p>It is off by default, because that server must forward what another would answer itself.
   * Turn it on to behave like such a client, as the load generator does for its stray planners. No
   * gain was measured. See journal/decisions/ordering.md.
   */
  public void stayWith(String server) {
    owner.run(() -> pool.stayWith(server));
  }

  /** Ends everything that is open. An edit that is on its way ends as {@link Outcome.Unknown}. */
  @Override
  public void close() {
    onClose.accept(this);
    owner.run(pool::close);
  }

  private Watch subscribe(String board, long after, String era, Consumer<Event> listener) {
    var started = new AtomicReference<@Nullable Subscription>();
    Runnable onEnd =
        () -> {
          open.decrementAndGet();
          watches.remove(board, started.get());
        };
    var subscription =
        new Subscription(pool, queries, seen, Json.boardId(board), after, era, listener, onEnd);
    admit(
        () -> {
          started.set(subscription);
          Subscription earlier = watches.put(board, subscription);
          if (earlier != null) {
            earlier.giveUp("replaced", "the session has begun another watch of this board");
          }
          subscription.send();
        },
        failed -> listener.accept(new Event.Ended(board, failed.reason(), failed.message())));
    return () ->
        owner.run(
            () -> {
              if (started.get() != null) {
                subscription.cancel();
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It is passed on to the result.
  private <T> CompletableFuture<T> query(Supplier<CompletableFuture<T>> start) {
    var result = new CompletableFuture<T>();
    BiConsumer<T, Throwable> done =
        (value, failure) -> {
          open.decrementAndGet();
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        };
    admit(
        () -> started(start).whenComplete(done),
        failed ->
            result.completeExceptionally(new TesseraException(failed.reason(), failed.message())));
    return result;
  }

  /** A request is put together on the session's thread, where nobody would catch an exception. */
  private static <T> CompletableFuture<T> started(Supplier<CompletableFuture<T>> start) {
    try {
      return start.get();
    } catch (RuntimeException e) {
      var invalid = new TesseraException("malformed", "an argument is invalid: " + e);
      return CompletableFuture.failedFuture(invalid.initCause(e));
    }
  }

  private void admit(Runnable task, Consumer<Outcome.Failed> turnedAway) {
    Outcome.Failed refusal =
        admit(
            () -> {
              task.run();
              queries.surveyIfDue();
            });
    if (refusal != null) {
      turnedAway.accept(refusal);
    }
  }

  /**
   * Admits a request, or returns why not. It counts on the caller's thread, so that the limit also
   * covers tasks queued for the session's thread.
   */
  private Outcome.@Nullable Failed admit(Runnable task) {
    boolean full = open.incrementAndGet() > MAX_OPEN;
    if (full || !owner.run(task)) {
      open.decrementAndGet();
      return full ? BACKLOG : CLOSED;
    }
    return null;
  }
}
