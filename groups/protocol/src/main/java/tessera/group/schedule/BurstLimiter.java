package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.collections.Long2LongHashMap;
import tessera.group.api.GroupId;

/**
 * Rate-limits work that is not urgent, so that the failure or return of one server does not cause a
 * storm of it. Work is released in bursts, because work that starts together shares datagrams and
 * disk syncs.
 */
public final class BurstLimiter {
  private static final int VIEWS_PER_BURST = 128;
  private static final int EVICTIONS_PER_BURST = VIEWS_PER_BURST / 4;
  private static final int TOKENS_PER_BURST = 16;

  private final int burst;
  private final long intervalNanos;

  /** The time of each group's latest slot, since the last moment at which no slot lay ahead. */
  private final Long2LongHashMap slots = new Long2LongHashMap(Long.MIN_VALUE);

  private long burstNanos;
  private int booked;

  private BurstLimiter(int burst, long intervalNanos) {
    this.burst = burst;
    this.intervalNanos = intervalNanos;
    this.burstNanos = -intervalNanos;
  }

  /** Returns a limiter for view changes that admit a joiner or change a roster. */
  public static BurstLimiter ofViewChanges() {
    return new BurstLimiter(VIEWS_PER_BURST, MILLISECONDS.toNanos(200));
  }

  /**
   * Returns a limiter for view changes that evict a silent member. They bring no immediate benefit,
   * and the member may only be restarting.
   */
  public static BurstLimiter ofEvictions() {
    return new BurstLimiter(EVICTIONS_PER_BURST, MILLISECONDS.toNanos(200));
  }

  /**
   * Returns a limiter for returning tokens to their preferred sequencers. Clients follow the
   * tokens, and a server that has just started must JIT-compile its code while they arrive.
   */
  public static BurstLimiter ofTokenReturns() {
    return new BurstLimiter(TOKENS_PER_BURST, MILLISECONDS.toNanos(400));
  }

  /**
   * Reserves a slot in the next burst that has one free, and returns the time of that burst. A
   * group that still has a slot ahead of it gets that one again. So however often the groups change
   * their minds, none waits for longer than it takes to give each of them one slot.
   */
  public long book(GroupId group, long nowNanos) {
    if (burstNanos < nowNanos) {
      slots.clear();
    }
    long earlierNanos = slots.get(group.number());
    if (earlierNanos > nowNanos) {
      return earlierNanos;
    }
    if (booked == burst || burstNanos < nowNanos) {
      burstNanos = Math.max(burstNanos + intervalNanos, nowNanos);
      booked = 0;
    }
    booked++;
    if (burstNanos > nowNanos) {
      slots.put(group.number(), burstNanos);
    }
    return burstNanos;
  }
}
