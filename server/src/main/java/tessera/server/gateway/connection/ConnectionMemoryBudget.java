package tessera.server.gateway.connection;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A memory budget that all connections share for one purpose. Each connection has a small
 * guaranteed allowance, so that greedy ones cannot starve the rest, and may use more while the
 * budget has room. The allowances come from a reserve as large as the budget. Each is an equal
 * share of what is left of that reserve, so the total never much exceeds twice the budget.
 */
public final class ConnectionMemoryBudget {
  private static final long GUARANTEED_BYTES = 64 << 10;

  private static final AtomicLongFieldUpdater<Account> USED =
      AtomicLongFieldUpdater.newUpdater(Account.class, "used");

  private final long maxBytesEach;
  private final LongSupplier limit;
  private final IntSupplier connections;

  private final LongAdder total = new LongAdder();

  /** For each subject, how many of its closed connections still hold something. */
  private final Map<String, Integer> abandoned = new ConcurrentHashMap<>();

  ConnectionMemoryBudget(long maxBytesEach, LongSupplier limit, IntSupplier connections) {
    this.connections = connections;
    this.maxBytesEach = maxBytesEach;
    this.limit = limit;
  }

  public long usedBytes() {
    return total.sum();
  }

  /**
   * Returns whether a connection that holds nothing yet may take this many bytes. The limit is
   * above the half that requests without a token can fill.
   */
  boolean hasRoomFor(long bytes) {
    return isGuaranteed(bytes) || total.sum() < limit.getAsLong() / 4 * 3;
  }

  public long limitBytes() {
    return limit.getAsLong();
  }

  public boolean isTight() {
    return total.sum() >= limit.getAsLong() / 2;
  }

  private boolean isGuaranteed(long bytes) {
    long inAll = limit.getAsLong();
    long reserve = Math.min(inAll, 2 * inAll - total.sum());
    return bytes < GUARANTEED_BYTES && bytes * Math.max(1, connections.getAsInt()) < reserve;
  }

  public Account newAccount() {
    return new Account(0);
  }

  /** Returns an account that has room, even in a spent budget, while it holds less than this. */
  public Account newAccountWithReserve(int bytes) {
    return new Account(bytes);
  }

  /** One connection's share. Safe to use from any thread. */
  public final class Account {
    // These are no atomic objects, since each of those would be one more cache miss for an edit.
    volatile long used;
    private volatile @Nullable String abandonedBy;
    private final int reserveBytes;

    private Account(int reserveBytes) {
      this.reserveBytes = reserveBytes;
    }

    /**
     * While the budget has room, only the bytes already held count, so a message of any size can
     * pass.
     */
    public boolean hasRoomFor(long bytes) {
      return isUnder(bytes, maxBytesEach, limit.getAsLong());
    }

    /**
     * Works like {@link #hasRoomFor(long)}, but a subject that has abandoned something has no
     * allowance, and only half of the budget. It could otherwise take a fresh allowance with each
     * new connection, and leave nothing for other subjects.
     */
    public boolean hasRoomFor(long bytes, String subject) {
      boolean hasAbandoned = !abandoned.isEmpty() && abandoned.containsKey(subject);
      return !(hasAbandoned && isTight()) && hasRoomFor(bytes);
    }

    /** Returns whether the other accounts together are within the budget. */
    public boolean isRoomLeftByOthers() {
      return total.sum() - used < limit.getAsLong();
    }

    public boolean isWithinAllowance(long bytes) {
      return isGuaranteed(used + bytes);
    }

    public boolean isHalfEmpty(long bytes) {
      return isUnder(bytes, maxBytesEach / 2, limit.getAsLong() / 2);
    }

    private boolean isUnder(long wanted, long each, long inAll) {
      long held = used;
      return (held < each && total.sum() < inAll)
          || held < reserveBytes
          || isGuaranteed(held + wanted);
    }

    public boolean tryCharge(long bytes) {
      boolean hasRoom = hasRoomFor(bytes);
      if (hasRoom) {
        charge(bytes);
      }
      return hasRoom;
    }

    public void charge(long bytes) {
      USED.addAndGet(this, bytes);
      total.add(bytes);
    }

    public void release(long bytes) {
      total.add(-bytes);
      if (USED.addAndGet(this, -bytes) == 0 && abandonedBy != null) {
        endAbandonment();
      }
    }

    /**
     * Notes that the client has hung up. Whatever it still holds keeps the connection's own objects
     * in memory too, so they are charged until the rest has been released.
     */
    public void abandon(String subject) {
      if (used == 0 || abandonedBy != null) {
        return;
      }
      total.add(GatewayResources.CONNECTION_BYTES);
      abandoned.merge(subject, 1, Integer::sum);
      abandonedBy = subject;
      if (used == 0) {
        endAbandonment();
      }
    }

    private synchronized void endAbandonment() {
      String subject = abandonedBy;
      if (subject != null) {
        abandonedBy = null;
        abandoned.computeIfPresent(subject, (unused, count) -> count == 1 ? null : count - 1);
        total.add(-GatewayResources.CONNECTION_BYTES);
      }
    }
  }
}
