package tessera.server.gateway.connection;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * A memory budget that all connections share for one purpose. Each connection has a small
 * guaranteed allowance, so that greedy ones cannot starve the rest, and may use more while the
 * budget has room. The allowance shrinks as the number of connections grows, so that the total
 * never much exceeds twice the budget.
 */
public final class ConnectionMemoryBudget {
  private static final long GUARANTEED_BYTES = 64 << 10;

  private final long maxBytesEach;
  private final long maxBytesInAll;
  private final IntSupplier connections;

  /**
   * Every thread updates this for every message, but it is read only for connections that hold a
   * lot.
   */
  private final LongAdder total = new LongAdder();

  ConnectionMemoryBudget(long maxBytesEach, long maxBytesInAll, IntSupplier connections) {
    this.connections = connections;
    this.maxBytesEach = maxBytesEach;
    this.maxBytesInAll = maxBytesInAll;
  }

  public long usedBytes() {
    return total.sum();
  }

  /** Returns whether a connection that holds nothing yet may take this many bytes. */
  boolean hasRoomFor(long bytes) {
    return isGuaranteed(bytes) || !isTight();
  }

  boolean isTight() {
    return total.sum() >= maxBytesInAll / 2;
  }

  private boolean isGuaranteed(long bytes) {
    return bytes < GUARANTEED_BYTES && bytes * connections.getAsInt() < maxBytesInAll;
  }

  public Account newAccount() {
    return new Account();
  }

  /** One connection's share. Safe to use from any thread. */
  public final class Account {
    private final AtomicLong used = new AtomicLong();

    /**
     * While the budget has room, only the bytes already held count, so a message of any size can
     * pass.
     */
    public boolean hasRoomFor(long bytes) {
      return isUnder(bytes, maxBytesEach, maxBytesInAll);
    }

    public boolean isHalfEmpty(long bytes) {
      return isUnder(bytes, maxBytesEach / 2, maxBytesInAll / 2);
    }

    private boolean isUnder(long wanted, long each, long inAll) {
      long held = used.get();
      return isGuaranteed(held + wanted) || (held < each && total.sum() < inAll);
    }

    public void charge(long bytes) {
      used.addAndGet(bytes);
      total.add(bytes);
    }

    public void release(long bytes) {
      charge(-bytes);
    }
  }
}
