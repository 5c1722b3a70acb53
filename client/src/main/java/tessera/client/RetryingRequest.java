package tessera.client;

/** A request that is retried, failing over between servers, until it gets a final answer. */
abstract class RetryingRequest implements ServerLink.Call {
  /** How long a server may work on one attempt before another server is tried. */
  static final long ATTEMPT_MILLIS = 2_000;

  private static final int PROMPT_ATTEMPTS = 2;
  private static final int SETBACKS_BEFORE_CLOSING = 6;
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;

  final ConnectionPool pool;
  final String board;
  private final long startNanos;
  private int setbacks;

  RetryingRequest(ConnectionPool pool, String board) {
    this.pool = pool;
    this.board = board;
    this.startNanos = pool.environment.nanos();
  }

  /** Handles an answer that is neither {@code refused} nor {@code unknown}. */
  abstract void onOutcome(ServerLink link, ServerMessage answer);

  /**
   * Handles a {@code refused} or {@code unknown} answer. Returns whether to retry; if not, {@link
   * #giveUp} is called.
   */
  abstract boolean shouldRetry(ServerLink link, ServerMessage setback);

  abstract void giveUp(String reason, String message);

  void send() {
    if (pool.isClosed()) {
      giveUp("closed", "the session was closed");
    } else {
      sendOn(pool.linkFor(board));
    }
  }

  void sendOn(ServerLink link) {
    link.send(this);
  }

  @Override
  public final void onAnswer(ServerLink link, ServerMessage answer) {
    boolean setback = answer.status.equals("refused") || answer.status.equals("unknown");
    // These two reasons concern the board more than the server, and trying other servers would
    // only add load.
    boolean moves =
        setback && !answer.reason.equals("overloaded") && !answer.reason.equals("in_doubt");
    if (moves && !answer.reason.equals(ServerLink.UNREACHABLE)) {
      link.onRefused();
    }
    if (moves && !pool.isClosed()) {
      pool.routingTable.moveOn(board, link.server(), pool.environment.nanos());
    } else if (!answer.sooner.isEmpty()) {
      // The hint is ignored on failover, because two servers in a minority partition would
      // recommend each other for ever.
      pool.routingTable.prefer(board, answer.sooner);
    }
    if (!setback) {
      onOutcome(link, answer);
    } else if (!shouldRetry(link, answer)) {
      giveUp(answer.reason, answer.message);
    } else {
      pool.counters.resends.increment();
      if (moves && setbacks < PROMPT_ATTEMPTS) {
        setbacks++;
        send();
      } else {
        if (moves
            && setbacks > SETBACKS_BEFORE_CLOSING
            && !answer.reason.equals(ServerLink.UNREACHABLE)) {
          pool.stopUsing(link);
        }
        sendAfterBackoff(moves ? 0 : answer.retryAfterMillis);
      }
    }
  }

  /**
   * Retries with exponential backoff and jitter, so that requests that collided or failed together
   * do not retry together.
   */
  final void sendAfterBackoff(long atLeastMillis) {
    long spreadMillis = Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS << Math.min(setbacks++, 8));
    pool.sendLater(this, atLeastMillis + 1 + pool.environment.random().nextLong(spreadMillis));
  }

  final int setbacks() {
    return setbacks;
  }

  final void forgetSetbacks() {
    setbacks = 0;
  }

  final boolean hasPatience() {
    return pool.environment.nanos() - startNanos < pool.patienceNanos;
  }
}
