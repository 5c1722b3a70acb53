package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import tessera.runtime.Clock;

/**
 * Rate-limits work that is not urgent, so that the failure or return of one server does not cause a
 * storm of it. Work is released in bursts, because work that starts together shares datagrams and
 * disk syncs.
 *
 * <p>Bursts are an interval apart. But if all of a burst's replicas report that they {@linkplain
 * #onDone are done}, the next follows after a short rest. The work then goes as fast as the slowest
 * server that takes part in it can afford.
 */
public final class BurstLimiter {
  private static final int VIEWS_PER_BURST = 128;
  private static final int EVICTIONS_PER_BURST = 8;
  private static final int TOKENS_PER_BURST = 16;

  /** A saturated server is in more of a hurry to give tokens back. */
  private static final int TOKENS_PER_URGENT_BURST = 64;

  /** The usual rest after a burst, as a multiple of the time that it took. */
  private static final double REST_FACTOR = 0.5;

  /** A late member has dozens of sequencers, and needs most of its time for edits. */
  private static final double STRAINED_REST_FACTOR = 8;

  /** Such a burst takes one more replica for each so many that wait, so that thousands end too. */
  private static final int WAITING_PER_STRAINING_CHANGE = 32;

  /** Gives the size of a burst from the number of replicas that wait. */
  private final IntUnaryOperator burst;

  private final double restFactor;
  private final long intervalNanos;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<StepTrigger> waiting = new LinkedHashSet<>();

  /** The replicas that were woken for their turn, and have yet to take it. */
  private final Set<StepTrigger> called = new HashSet<>();

  /** Those of the latest burst that are not done. */
  private final Set<StepTrigger> working = new HashSet<>();

  private long beganNanos;
  private long nextNanos;
  private int free;

  private BurstLimiter(IntUnaryOperator burst, long intervalNanos, double restFactor, Clock clock) {
    this.burst = burst;
    this.restFactor = restFactor;
    this.intervalNanos = intervalNanos;
    this.clock = clock;
    this.timer = clock.timer(this::callWaiting);
  }

  /** Returns a limiter for view changes that admit a joiner or change a roster. */
  public static BurstLimiter ofViewChanges(Clock clock) {
    return new BurstLimiter(
        unused -> VIEWS_PER_BURST, MILLISECONDS.toNanos(200), REST_FACTOR, clock);
  }

  /**
   * Returns a limiter for additions and evictions that need a member which is often late. After the
   * loss of a zone all of that server's groups want one, under many sequencers. If they began at
   * once, it would fall far behind, and they would all stay wedged meanwhile.
   */
  public static BurstLimiter ofStrainingChanges(Clock clock) {
    return new BurstLimiter(
        waiting -> 1 + waiting / WAITING_PER_STRAINING_CHANGE,
        MILLISECONDS.toNanos(2_000),
        STRAINED_REST_FACTOR,
        clock);
  }

  /**
   * Returns a limiter for view changes that evict a silent member. They bring no immediate benefit,
   * and the member may only be restarting, which takes longer the more groups it has. So they
   * trickle, while the other servers have its clients' work to do.
   */
  public static BurstLimiter ofEvictions(Clock clock) {
    return new BurstLimiter(
        unused -> EVICTIONS_PER_BURST, MILLISECONDS.toNanos(400), REST_FACTOR, clock);
  }

  /**
   * Returns a limiter for returning tokens to their preferred sequencers. Clients follow the
   * tokens, and a server that has just started must JIT-compile its code while they arrive.
   */
  public static BurstLimiter ofTokenReturns(BooleanSupplier isSaturated, Clock clock) {
    return new BurstLimiter(
        unused -> isSaturated.getAsBoolean() ? TOKENS_PER_URGENT_BURST : TOKENS_PER_BURST,
        MILLISECONDS.toNanos(400),
        REST_FACTOR,
        clock);
  }

  /**
   * Returns whether it is the replica's turn, and if not, wakes it when it is. A replica that asks
   * again keeps its place. So however often the groups change their minds, none waits for longer
   * than it takes to give each of them one turn.
   */
  public boolean takeTurn(StepTrigger replica) {
    if (called.remove(replica) || (waiting.isEmpty() && admit(replica))) {
      return true;
    }
    waiting.add(replica);
    scheduleNext();
    return false;
  }

  /** Gives up the turn of a replica that no longer needs it. */
  public void withdraw(StepTrigger replica) {
    waiting.remove(replica);
    called.remove(replica);
  }

  /** Works like {@link #withdraw}, and may bring the next burst forward. */
  public void onDone(StepTrigger replica) {
    withdraw(replica);
    if (working.remove(replica) && working.isEmpty()) {
      long restNanos = (long) ((clock.nanos() - beganNanos) * restFactor);
      nextNanos = Math.min(nextNanos, clock.nanos() + restNanos);
      scheduleNext();
    }
  }

  private boolean admit(StepTrigger replica) {
    if (clock.nanos() >= nextNanos) {
      beganNanos = clock.nanos();
      nextNanos = beganNanos + intervalNanos;
      free = burst.applyAsInt(waiting.size());
      working.clear();
    }
    if (free == 0) {
      return false;
    }
    free--;
    working.add(replica);
    return true;
  }

  private void callWaiting() {
    for (var each = waiting.iterator(); each.hasNext(); ) {
      StepTrigger replica = each.next();
      if (!admit(replica)) {
        break;
      }
      each.remove();
      called.add(replica);
      replica.wake();
    }
    scheduleNext();
  }

  private void scheduleNext() {
    if (!waiting.isEmpty()) {
      timer.setWithin(nextNanos - clock.nanos());
    }
  }
}
