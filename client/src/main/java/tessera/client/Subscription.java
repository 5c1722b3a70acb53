package tessera.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One watch, which fails over between servers.
 *
 * <p>It listens to one link at a time, starting from that link's answer, and always resumes after
 * the last {@code seq} that it delivered. A change of server therefore causes no gap and no
 * duplicate, whatever the old server continues to send.
 */
final class Subscription extends RetryingRequest implements ServerLink.Feed {
  static final long FROM_SNAPSHOT = -1;

  /** After so many watches have been lost before their snapshot, the link may be too slow. */
  private static final int MAX_LOST_SNAPSHOTS = 3;

  /** Fewer failures than this are an ordinary failover, which the watcher is not told about. */
  private static final int SETBACKS_BEFORE_STALL = 6;

  /** A watch that waits for the retry budget fails less often, so time also counts. */
  private static final long MILLIS_BEFORE_STALL = 2_000;

  /** A hold that has not been reported after so long has ended. */
  private static final long HOLD_REPORT_MILLIS = 2_000;

  private static final long PROBE_GAP_MILLIS = 1_000;
  private static final long SECOND_OPINION_NANOS = SECONDS.toNanos(10);

  /** A longer gap between two answers of {@code unauthorized} was an outage, and counts as this. */
  private static final long MAX_OPINION_GAP_NANOS = SECONDS.toNanos(4);

  private static final String NO_HOLDS = "[]";
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

  private final Queries queries;
  private final SeenSeqs seen;
  private final Consumer<Event> listener;
  private final Runnable onEnd;
  private @Nullable ServerLink link;
  private SeenSeqs.@Nullable Mark mark;
  private long seq;
  private long view;

  /** The era of {@link #seq}. It is empty if that is not known, and null until it is sought. */
  private @Nullable String era;

  /**
   * The read that stands in for the watch's own snapshot, while that is needed. Any member would
   * send one, however old its state is. A read also gets more time at each attempt.
   */
  private @Nullable BoardRead load;

  private int lostSnapshots;
  private int holdReports;
  private String toldPending = NO_HOLDS;

  /** Whether the watcher has been given a snapshot or an edit. */
  private boolean hasBegun;

  private boolean stalled;
  private boolean probing;
  private boolean ended;

  /** When a server last turned the token down, unless the watch has been accepted since. */
  private @Nullable Long turnedDownNanos;

  /** For how long servers had been turning it down by then. */
  private long askedNanos;

  /** Whether to use the board's route, which finds the majority, instead of any member. */
  private boolean followsRoute;

  Subscription(
      ConnectionPool pool,
      Queries queries,
      SeenSeqs seen,
      String board,
      long after,
      String era,
      Consumer<Event> listener,
      Runnable onEnd) {
    super(pool, board);
    this.queries = queries;
    this.seen = seen;
    this.seq = after;
    this.era = era.isEmpty() ? null : era;
    this.listener = listener;
    this.onEnd = onEnd;
  }

  void cancel() {
    if (!ended) {
      ended = true;
      leave();
      onEnd.run();
    }
  }

  @Override
  @Nullable ServerLink chooseLink() {
    return followsRoute ? pool.linkFor(board) : pool.linkForWatch(board);
  }

  @Override
  void send() {
    // A probe may have resumed the watch while this retry waited. Starting again in the middle of
    // that attempt's answer would deliver the events of both.
    if (!ended && link == null) {
      super.send();
    }
  }

  @Override
  void sendOn(ServerLink next) {
    if (!ended) {
      leave();
      link = next;
      next.send(this);
    }
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    if (seq == FROM_SNAPSHOT
        && load == null
        && (!mark().isEmpty() || !seen.knows(board) || lostSnapshots >= MAX_LOST_SNAPSHOTS)) {
      load = new BoardRead(seen, board, 0, "");
    }
    if (load != null) {
      load.ask(connection, ref);
      return;
    }
    if (era == null && seq > 0 && !mark().eraOf(seq).isEmpty()) {
      era = mark().eraOf(seq);
    }
    String after =
        seq == FROM_SNAPSHOT
            ? ""
            : ",\"after\":" + seq + Queries.eraField(requireNonNullElse(era, ""));
    connection.send(
        "{\"type\":\"watch\",\"ref\":" + ref + ",\"board\":\"" + board + '"' + after + '}');
  }

  @Override
  void onOutcome(ServerLink from, ServerMessage answer) {
    if (load != null && !load.accepts(answer)) {
      leave();
      send();
    } else if (answer.status.equals("invalid")) {
      if (answer.reason.equals(Queries.NO_SUCH_BOARD) && !answer.isDeleted) {
        mark().forget();
      }
      giveUp(answer.reason, answer.message);
    } else if (load != null) {
      load = null;
      view = answer.view;
      leave();
      onSnapshot(answer);
      send();
    } else {
      forgetSetbacks();
      turnedDownNanos = null;
      followsRoute = false;
      from.attach(board, this);
      queries.surveyWhenDue();
      if (!toldPending.equals(NO_HOLDS)) {
        clearUnlessReported(from);
      }
    }
  }

  /** A server soon reports the holds that last, but not the end of one that it has not reported. */
  private void clearUnlessReported(ServerLink from) {
    int asOf = ++holdReports;
    pool.environment.schedule(
        HOLD_REPORT_MILLIS,
        () -> {
          if (holdReports == asOf && from.equals(link) && !ended) {
            tellPending(NO_HOLDS);
          }
        });
  }

  /** Nobody repeats a watch that has ended, so it asks for longer than other requests do. */
  @Override
  boolean awaitsSecondOpinion() {
    long nowNanos = pool.environment.nanos();
    askedNanos =
        turnedDownNanos == null
            ? 0
            : askedNanos + Math.min(nowNanos - turnedDownNanos, MAX_OPINION_GAP_NANOS);
    turnedDownNanos = nowNanos;
    return askedNanos < SECOND_OPINION_NANOS;
  }

  @Override
  boolean shouldRetry(ServerMessage setback) {
    boolean isLong = setbacks() >= SETBACKS_BEFORE_STALL || failingMillis() > MILLIS_BEFORE_STALL;
    // A board in doubt is not stalled, and the load goes on in another way.
    if (isLong && !setback.reason.equals(Query.IN_DOUBT) && !ended && !pool.isClosed()) {
      stall(setback.reason);
    }
    return !ended;
  }

  @Override
  void onRetrying(ServerMessage setback) {
    if (load != null) {
      load.onSetback(setback);
    }
    leave();
    followsRoute |= !setback.reason.equals(ServerLink.UNREACHABLE);
  }

  @Override
  void giveUp(String reason, String message) {
    if (!ended) {
      if (reason.equals(Queries.NO_SUCH_BOARD)) {
        mark().shown.onUnnumbered();
      }
      cancel();
      offer(new Event.Ended(board, reason, message));
    }
  }

  @Override
  public void onLost(ServerLink from, ServerMessage why) {
    lostSnapshots += seq == FROM_SNAPSHOT ? 1 : 0;
    onAnswer(from, why);
  }

  @Override
  public void onEvent(ServerMessage event) {
    switch (event.type) {
      case "edit" -> {
        if (era == null) {
          seekEra(event.seq);
        }
        seq = event.seq;
        hasBegun = true;
        mark().raise(seq);
        tell(event.toApplied());
      }
      case "snapshot" -> {
        if (hasBegun || (event.seq >= mark().seq() && mark().shown.admits(event))) {
          onSnapshot(event);
        } else {
          seq = FROM_SNAPSHOT;
          leave();
          send();
        }
      }
      case "view" -> {
        // A new server may repeat views that followed the same edit.
        if (event.view > view) {
          view = event.view;
          if (event.members.stream().anyMatch(name -> pool.routingTable.named(name) == null)) {
            // The servers that this client knows may all be about to leave.
            pool.routingTable.markStale();
            queries.surveyWhenDue();
          }
          tell(new Event.View(board, event.view, event.seq, event.members));
        }
      }
      case "pending" -> tellPending(event.pending);
      case "stalled" -> stall(event.reason);
      case "live" -> revive();
      case "ended" -> {
        if (event.reason.equals("ahead")) {
          beginAfresh();
        } else {
          onDeleted();
        }
      }
      default -> {} // Ignore events of a later API version.
    }
  }

  private void onSnapshot(ServerMessage state) {
    holdReports++;
    toldPending = state.pending;
    boolean isOtherEra = era != null && !era.isEmpty() && !era.equals(state.era);
    era = state.era;
    if (state.seq != seq || isOtherEra) {
      view = Math.min(view, state.view); // A restore numbers the views anew.
    }
    seq = state.seq;
    hasBegun = true;
    mark().onState(state);
    tell(state.toSnapshot());
  }

  private void onDeleted() {
    giveUp(Queries.NO_SUCH_BOARD, "board " + board + " has been deleted");
  }

  /** What this session has seen belongs to an era that was set aside. */
  private void beginAfresh() {
    seq = FROM_SNAPSHOT;
    view = 0;
    mark().forget();
    leave();
    send();
    revive();
  }

  /** A watch that has begun without a snapshot was told no era. */
  private void seekEra(long shownSeq) {
    SeenEra known = mark().era();
    if (shownSeq < SeenEra.LEAST_JUMP) {
      era = known == null ? SeenEra.FIRST : known.id;
      return;
    }
    era = "";
    queries.askEra(
        board,
        told -> {
          if ("".equals(era)) {
            era = told;
            mark().raise(seq, told);
          }
        });
  }

  /** The constructor cannot look it up, because it may run on any thread. */
  private SeenSeqs.Mark mark() {
    if (mark == null) {
      mark = seen.markOf(board);
    }
    return mark;
  }

  private void tellPending(String pending) {
    holdReports++;
    toldPending = pending;
    tell(new Event.Pending(board, pending));
  }

  private void stall(String reason) {
    if (!stalled) {
      stalled = true;
      tell(new Event.Stalled(board, reason));
    }
    if (!probing) {
      probe();
    }
  }

  private void revive() {
    if (stalled && !ended) {
      stalled = false;
      tell(new Event.Live(board));
    }
  }

  /** Looks for the majority, which leaves the board's route pointing there. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void probe() {
    probing = stalled && !ended && !pool.isClosed();
    if (probing && turnedDownNanos != null) {
      // Connections are rationed while they fail, and the watch needs them for a second opinion.
      pool.environment.schedule(PROBE_GAP_MILLIS, this::probe);
    } else if (probing) {
      queries
          .findMajority(board, seq)
          .whenComplete(
              (found, noSuchBoard) -> {
                if (noSuchBoard != null) {
                  onDeleted();
                } else if (found && stalled) {
                  if (load != null) {
                    // After a restore, no member may have the seq that the session has seen.
                    load.requireMajority();
                  }
                  followsRoute = true;
                  leave();
                  send();
                  revive();
                }
                pool.environment.schedule(PROBE_GAP_MILLIS, this::probe);
              });
    }
  }

  private void leave() {
    if (link != null) {
      link.unwatch(board, this);
      link = null;
    }
  }

  /** A listener that went on after a failure would have a gap that it cannot see. */
  private void tell(Event event) {
    Throwable failure = ended ? null : offer(event);
    if (failure != null) {
      giveUp("listener_failed", "the listener threw " + failure);
    }
  }

  /** Returns what the listener throws, which must not take down a connection that others share. */
  private @Nullable Throwable offer(Event event) {
    try {
      listener.accept(event);
      return null;
    } catch (Throwable failure) {
      if (LOG.isErrorEnabled()) {
        LOG.error("A watcher of {} failed, and its watch ends", board, failure);
      } else {
        failure.printStackTrace(); // The program has no logging.
      }
      return failure;
    }
  }
}
