package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.jspecify.annotations.Nullable;
import tessera.client.retry.Backoff;

/** A request that is retried, failing over between servers, until it gets a final answer. */
abstract class RetryingRequest implements ServerLink.Call {
  /** How long a server may work on one attempt before another server is tried. */
  static final long ATTEMPT_MILLIS = 2_000;

  /**
   * The same for an edit at a busy server. No other would be quicker, so the edit keeps its place
   * in the queue, and a resend would only add to the work.
   */
  static final long BUSY_ATTEMPT_MILLIS = 10_000;

  /**
   * This allows for an uplink of 8 kbit/s, or up to three times that for text that is not ASCII.
   */
  static final long MAX_MILLIS_PER_CHAR = 1;

  /** A balancer's server that is silent for less than this may only be collecting garbage. */
  private static final long REDIAL_MILLIS = 500;

  private static final int SETBACKS_BEFORE_UNPINNING = 6;

  static final int FURTHER_OPINIONS = 2;

  /** One or two servers may fail a request. Beyond that, the request may be large for its link. */
  private static final int SILENCES_BEFORE_GRACE = 3;

  /** Once the roster has refused a request for {@link #ATTEMPT_MILLIS}, others get this share. */
  private static final int SETBACKS_PER_OUTSIDER = 3;

  private static final ServerMessage NOT_CONNECTED =
      ServerMessage.local("refused", ServerLink.UNREACHABLE, "no server accepts connections");

  final ConnectionPool pool;
  final String board;
  private final long calledNanos;
  private long startNanos;
  private final Backoff backoff = new Backoff();
  private ServerMessage lastSetback = NOT_CONNECTED;

  /** Whether the attempt under way took a token from the retry budget. */
  private boolean isResend;

  /** How many attempts in a row were sent and got no answer, and when the first was given up. */
  private int silences;

  private long firstSilenceNanos;
  private int timesTurnedDown;

  RetryingRequest(ConnectionPool pool, String board) {
    this.pool = pool;
    this.board = board;
    this.calledNanos = pool.environment.nanos();
    this.startNanos = calledNanos;
  }

  /** Handles an answer that is neither {@code refused} nor {@code unknown}. */
  abstract void onOutcome(ServerLink link, ServerMessage answer);

  /**
   * Handles a {@code refused} or {@code unknown} answer. Returns whether to retry; if not, {@link
   * #giveUp} is called. It is asked again while the request waits for the retry budget.
   */
  abstract boolean shouldRetry(ServerMessage setback);

  abstract void giveUp(String reason, String message);

  void send() {
    if (pool.isClosed()) {
      giveUp("closed", "the session was closed");
      return;
    }
    ServerLink link = chooseLink();
    if (link == null) {
      onSetback(NOT_CONNECTED);
    } else {
      sendOn(link);
    }
  }

  @Nullable ServerLink chooseLink() {
    return pool.linkFor(board);
  }

  void sendOn(ServerLink link) {
    link.send(this);
  }

  /** Called when the request is about to back off after a setback. */
  void onRetrying(ServerMessage setback) {}

  /** Whether this is the loss of the request's first server, which says nothing of its board. */
  final boolean isFailover(ServerMessage setback) {
    return setbacks() == 0 && setback.reason.equals(ServerLink.UNREACHABLE);
  }

  void onBackoffEnded() {
    pool.retries.resendWithinBudget(this, backoff.isPrompt());
  }

  /** Sends the request with a token from the retry budget. */
  final void resend() {
    isResend = true;
    send();
  }

  /** An attempt gets more time than all of those before it that went unanswered. */
  @Override
  public final long graceMillis() {
    return silences < (isLarge() ? 1 : SILENCES_BEFORE_GRACE)
        ? 0
        : 2 * NANOSECONDS.toMillis(pool.environment.nanos() - firstSilenceNanos);
  }

  /** Whether the request's own upload could look like the silence of a server. */
  final boolean isLarge() {
    return uploadMillis() > ATTEMPT_MILLIS;
  }

  @Override
  public final void onAnswer(ServerLink link, ServerMessage answer) {
    boolean wasResend = isResend;
    isResend = false;
    if (answer.isSlow) {
      pool.routingTable.shunIfFew(link.server(), pool.environment.nanos());
    } else if (answer.isBusy) {
      link.server().onBusy(pool.environment.nanos());
    }
    if (!answer.reason.equals(ServerLink.UNREACHABLE)) {
      silences = 0;
    } else if (answer.status.equals("unknown") && silences++ == 0) {
      firstSilenceNanos = pool.environment.nanos();
    }
    if (answer.status.equals("refused") || answer.status.equals("unknown")) {
      reroute(link, answer);
      onSetback(answer);
    } else if ((answer.reason.equals("unauthorized") || answer.reason.equals("revoked"))
        && awaitsSecondOpinion()) {
      pool.routes.moveOn(board, link.server(), pool.environment.nanos());
      pool.unpin(link.server());
      onRetrying(answer);
      sendAfterBackoff(answer);
    } else {
      followHint(answer);
      // A refused hello also ends here, and must not end the backoff of connections.
      if (link.wasGreeted()) {
        link.server().onWorking(pool.environment.nanos());
        pool.onSuccess(wasResend);
      }
      onOutcome(link, answer);
    }
  }

  /** One server's clock or keys may be at fault, and not the token, so others are asked too. */
  boolean awaitsSecondOpinion() {
    return ++timesTurnedDown <= FURTHER_OPINIONS;
  }

  private void reroute(ServerLink link, ServerMessage setback) {
    long nowNanos = pool.environment.nanos();
    switch (setback.reason) {
      case "in_doubt" -> followHint(setback); // Every server would say the same.
      case "overloaded" -> {
        // One refusal may be a burst. After a second, another member may have more room.
        if (setbacks() > 0 && !link.isBusy()) {
          pool.routes.leaveOverloaded(board, link.server(), nowNanos);
        }
        followHint(setback);
      }
      case ServerLink.UNREACHABLE -> {
        pool.routes.moveOn(board, link.server(), nowNanos);
        if (link.seemsDead() && failingMillis() > REDIAL_MILLIS) {
          pool.redialIfBalanced(link);
        }
      }
      default -> {
        boolean lacksMajority = setback.reason.equals("no_majority");
        if (lacksMajority) {
          link.server().onNoMajority(nowNanos);
        }
        link.onRefused();
        pool.routes.moveOn(board, link.server(), nowNanos);
        if (setbacks() == 0) {
          // Later hints are ignored, because two servers in a minority partition would recommend
          // each other for ever.
          followHint(setback);
        } else if (setbacks() > SETBACKS_BEFORE_UNPINNING) {
          pool.unpin(link.server());
        }
        if (failingMillis() > ATTEMPT_MILLIS) {
          pool.redialIfBalanced(link);
        }
        if (lacksMajority
            && failingMillis() > ATTEMPT_MILLIS
            && setbacks() % SETBACKS_PER_OUTSIDER == 0) {
          pool.routes.tryOutsider(board, nowNanos);
        }
      }
    }
  }

  private void followHint(ServerMessage answer) {
    if (!answer.sooner.isEmpty()) {
      pool.routes.prefer(board, answer.sooner, pool.environment.nanos());
    }
  }

  private void onSetback(ServerMessage setback) {
    if (shouldRetry(setback)) {
      pool.counters.resends.increment();
      onRetrying(setback);
      sendAfterBackoff(setback);
    } else {
      giveUp(setback.reason, setback.message);
    }
  }

  final void sendAfterBackoff(ServerMessage setback) {
    lastSetback = setback;
    long retryAfterMillis = setback.retryAfterMillis;
    long nowNanos = pool.environment.nanos();
    long delayMillis = backoff.onFailure(nowNanos, retryAfterMillis, pool.environment.random());
    long patienceMillis = NANOSECONDS.toMillis(pool.patienceNanos - (nowNanos - startNanos));
    if (hasPatience()) {
      // The last attempt is made when the patience ends, and not up to a whole backoff later.
      delayMillis = Math.min(delayMillis, Math.max(retryAfterMillis, patienceMillis + 1));
    }
    pool.retries.backOff(this, delayMillis);
  }

  final ServerMessage lastSetback() {
    return lastSetback;
  }

  final int setbacks() {
    return backoff.failures();
  }

  final long failingMillis() {
    return backoff.failingMillis(pool.environment.nanos());
  }

  final void forgetSetbacks() {
    backoff.reset();
  }

  /** The time that a request has queued behind others is no sign of a fault. */
  final void beginPatienceAt(long nanos) {
    startNanos = nanos - calledNanos > 0 ? nanos : calledNanos;
  }

  boolean hasPatience() {
    return pool.environment.nanos() - startNanos < pool.patienceNanos;
  }

  final boolean isOlderThanPatience() {
    return pool.environment.nanos() - calledNanos >= pool.patienceNanos;
  }
}
