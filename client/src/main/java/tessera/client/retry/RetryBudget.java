package tessera.client.retry;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A token bucket for one session's resends, with the requests that wait for a token.
 *
 * <p>A resend takes a token, and returns it if it succeeds. Every success adds a fifth of a token,
 * and time adds five a second. Failed resends are thus held to a fifth of the successes above a
 * small floor. Because a successful resend costs nothing, a backlog drains at the servers' speed as
 * soon as they work again.
 *
 * <p>The owner bounds the number of requests, and calls {@link #poll} after each {@link #add} and
 * {@link #onSuccess}, and every {@link #REFILL_MILLIS} while any request waits.
 *
 * @param <T> a request
 */
public final class RetryBudget<T> {
  public static final int MAX_TOKENS = 50;

  /** The time in which one token is added, whatever happens. */
  public static final long REFILL_MILLIS = 200;

  private static final double TOKENS_PER_SUCCESS = 0.2;

  /** These go first, so that a failover does not wait behind boards that have long been down. */
  private final Set<T> prompt = new LinkedHashSet<>();

  private final Set<T> others = new LinkedHashSet<>();
  private double tokens = MAX_TOKENS;
  private long refilledNanos;

  public RetryBudget(long nowNanos) {
    this.refilledNanos = nowNanos;
  }

  /** Queues a request that is due to be resent. See {@link Backoff#isPrompt}. */
  public void add(T request, boolean isPrompt) {
    (isPrompt ? prompt : others).add(request);
  }

  /** Takes a token and returns the request that may now be resent, if there are both. */
  public @Nullable T poll(long nowNanos) {
    deposit((nowNanos - refilledNanos) / (REFILL_MILLIS * 1e6));
    refilledNanos = nowNanos;
    if (tokens < 1 || isEmpty()) {
      return null;
    }
    tokens--;
    T next = (prompt.isEmpty() ? others : prompt).iterator().next();
    remove(next);
    return next;
  }

  /** Counts an answer other than {@code refused} and {@code unknown}. */
  public void onSuccess(boolean wasResend) {
    deposit(TOKENS_PER_SUCCESS + (wasResend ? 1 : 0));
  }

  public boolean isEmpty() {
    return prompt.isEmpty() && others.isEmpty();
  }

  /** Returns a copy of the waiting requests. */
  public List<T> waiting() {
    var all = new ArrayList<>(prompt);
    all.addAll(others);
    return all;
  }

  /** Withdraws a request, and returns whether it was waiting. */
  public boolean remove(T request) {
    boolean wasPrompt = prompt.remove(request);
    return others.remove(request) || wasPrompt;
  }

  private void deposit(double more) {
    tokens = Math.min(MAX_TOKENS, tokens + more);
  }
}
