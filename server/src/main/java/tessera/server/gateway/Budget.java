package tessera.server.gateway;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Memory that all connections share for one purpose. Each may always use a little, so that greedy
 * ones can't starve the rest, and more while the whole has room.
 */
final class Budget {
  private static final long GUARANTEED_BYTES = 64 << 10;

  private final long maxBytesEach;
  private final long maxBytesInAll;

  /** Written for every message by every thread, and read only for connections that hold much. */
  private final LongAdder total = new LongAdder();

  Budget(long maxBytesEach, long maxBytesInAll) {
    this.maxBytesEach = maxBytesEach;
    this.maxBytesInAll = maxBytesInAll;
  }

  long usedBytes() {
    return total.sum();
  }

  /** For a connection that holds nothing yet. */
  boolean hasRoomFor(long bytes) {
    return bytes < GUARANTEED_BYTES || total.sum() < maxBytesInAll / 2;
  }

  Account newAccount() {
    return new Account();
  }

  /** One connection's share. Safe to use from any thread. */
  final class Account {
    private final AtomicLong used = new AtomicLong();

    /** Asks only about what is already held, so that a message of any size can get through. */
    boolean hasRoom() {
      return isUnder(maxBytesEach, maxBytesInAll);
    }

    boolean isHalfEmpty() {
      return isUnder(maxBytesEach / 2, maxBytesInAll / 2);
    }

    private boolean isUnder(long each, long inAll) {
      long bytes = used.get();
      return bytes < GUARANTEED_BYTES || (bytes < each && total.sum() < inAll);
    }

    void charge(long bytes) {
      used.addAndGet(bytes);
      total.add(bytes);
    }

    void release(long bytes) {
      charge(-bytes);
    }
  }
}
