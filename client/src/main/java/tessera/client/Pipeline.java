package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One session's ordered edits of one board, from the first that has no outcome.
 *
 * <p>While that one's first attempt is under way, the next ones are sent early, on the same
 * connection. Each names its predecessor in {@code follows}, and the board refuses it unless it has
 * judged that one. The order thus holds whatever becomes of any attempt.
 *
 * <p>When the first edit must be resent, the others are sent again after it, as in go-back-N. Each
 * of those narrows the window by one, and each outcome widens it by one, so a board that keeps
 * holding or refusing edits gets about one such resend for each outcome. That is too many for an
 * overloaded server, whose refusal therefore halves what is in use, and slows the widening.
 */
final class Pipeline {
  private static final int MAX_WINDOW = 1_024;

  private static final double GROWTH_AFTER_OVERLOAD = 0.125;

  /** The early edits together delay a ping on a slow link less than the largest edit does. */
  private static final int MAX_EARLY_CHARS = 250_000;

  /** A change of server costs a round trip, since the edits that are in flight must end first. */
  private static final long ROUTE_CHECK_NANOS = SECONDS.toNanos(1);

  private static final Comparator<EditSubmission> OLDEST_FIRST =
      Comparator.comparingLong(EditSubmission::ticket);

  private final ConnectionPool pool;
  private final String board;
  private EditSubmission first;
  private final ArrayDeque<EditSubmission> early = new ArrayDeque<>(0);
  private final TreeSet<EditSubmission> waiting = new TreeSet<>(OLDEST_FIRST);
  private long lastTicketWithoutKey;
  private int earlyChars;
  private double window = MAX_WINDOW;
  private double growth = 1;

  /** The link on which more edits may follow those that are under way, if there is one. */
  private @Nullable ServerLink link;

  private long routedNanos;

  /** See {@link HistorySearch#clearSeq}. */
  long clearSeq;

  Pipeline(ConnectionPool pool, String board, EditSubmission first) {
    this.pool = pool;
    this.board = board;
    this.first = first;
  }

  boolean beginsWith(EditSubmission edit) {
    return first.equals(edit);
  }

  /**
   * A later edit may use what this one made, such as a position in a list. The client knows no
   * application, so it takes only those for independent that have keys of their own.
   */
  boolean mayDoWithout(EditSubmission edit) {
    return !beginsWith(edit) && lastTicketWithoutKey < edit.ticket();
  }

  void add(EditSubmission edit) {
    if (edit.key == null) {
      lastTicketWithoutKey = edit.ticket();
    }
    waiting.add(edit);
    sendEarly();
  }

  /** Removes an edit that has not been sent, and is not the first. */
  void withdraw(EditSubmission edit) {
    waiting.remove(edit);
  }

  /** Drops the first edit and returns the next, or null if the pipeline has come to its end. */
  @Nullable EditSubmission advance() {
    window = Math.min(MAX_WINDOW, window + growth);
    EditSubmission next = early.poll();
    if (next != null) {
      earlyChars -= next.chars();
    } else {
      link = null;
      next = waiting.pollFirst();
    }
    if (next != null) {
      first = next;
    }
    return next;
  }

  void onFirstSent(ServerLink on) {
    link = on.takesEarlyEdits() ? on : null;
    routedNanos = pool.environment.nanos();
    sendEarly();
  }

  /** Gives up the early attempts, because the first edit needs another. */
  void rewind() {
    link = null;
    if (!early.isEmpty()) {
      window = Math.max(1, window - early.size());
      early.forEach(EditSubmission::abandonEarlyAttempt);
      waiting.addAll(early);
      early.clear();
      earlyChars = 0;
    }
  }

  void onOverloaded() {
    double inUse = Math.min(window, early.size());
    rewind();
    window = inUse / 2;
    growth = GROWTH_AFTER_OVERLOAD;
  }

  void sendEarly() {
    while (link != null && !waiting.isEmpty() && hasRoomFor(waiting.first())) {
      if (pool.isClosed() || !link.takesEarlyEdits() || hasBetterLink()) {
        link = null;
        return;
      }
      EditSubmission previous = early.isEmpty() ? first : early.getLast();
      EditSubmission next = waiting.first();
      waiting.remove(next);
      early.add(next);
      earlyChars += next.chars();
      next.sendEarly(link, previous.n());
    }
  }

  private boolean hasRoomFor(EditSubmission edit) {
    return early.size() + 1 <= window
        && earlyChars + edit.chars() <= MAX_EARLY_CHARS
        && edit.mayFollow();
  }

  /** Asking for the route also opens its connection, which the next check finds ready. */
  private boolean hasBetterLink() {
    long nowNanos = pool.environment.nanos();
    if (nowNanos - routedNanos < ROUTE_CHECK_NANOS) {
      return false;
    }
    routedNanos = nowNanos;
    ServerLink routed = pool.linkFor(board);
    return routed != null && !routed.equals(link) && routed.takesEarlyEdits();
  }
}
