package tessera.server.gateway.connection;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * Memory that all connections share for one purpose. Each may always use a little, so that greedy
 * ones can't starve the rest, and more while the whole has room. The little shrinks as connections
 * grow many, so that all of them together never hold much over twice the budget.
 */
public final class ConnectionMemoryBudget {
  private static final long GUARANTEED_BYTES = 64 << 10;

  private final long maxBytesEach;
  private final long maxBytesInAll;
  private final IntSupplier connections;

  /** Written for every message by every thread, and read only for connections that hold much. */
  private final LongAdder total = new LongAdder();

  ConnectionMemoryBudget(long maxBytesEach, long maxBytesInAll, IntSupplier connections) {
    this.connections = connections;
    this.maxBytesEach = maxBytesEach;
    this.maxBytesInAll = maxBytesInAll;
  }

  public long usedBytes() {
    return total.sum();
  }

  /** For a connection that holds nothing yet. */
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

    /** While the whole has room, only what is already held counts, so any message gets through. */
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
