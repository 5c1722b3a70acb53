package tessera.server.runtime;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Makes lanes take turns while they outnumber the cores. The kernel shares a core by threads, so
 * many busy lanes would leave the gateway too little of it to answer within clients' timeouts.
 */
final class TurnLimiter {
  /** A process can lose or gain cores while it runs. */
  private static final long RECOUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final int lanes;
  private final IntSupplier cores;
  private final Permits permits = new Permits();
  private volatile int allowed;
  private long recountNanos;

  private static final class Permits extends Semaphore {
    private static final long serialVersionUID = 1;

    Permits() {
      super(0, true);
    }

    void add(int count) {
      reducePermits(Math.max(0, -count));
      release(Math.max(0, count));
    }
  }

  TurnLimiter(int lanes, IntSupplier cores) {
    this.lanes = lanes;
    this.cores = cores;
    recount(0);
  }

  /** Only one thread may call this. */
  void recount(long nowNanos) {
    if (nowNanos >= recountNanos) {
      recountNanos = nowNanos + RECOUNT_NANOS;
      int before = allowed;
      allowed = Math.min(lanes, cores.getAsInt());
      permits.add(allowed - before);
    }
  }

  /** Waits for a core if they are scarce, and then returns true: {@link #endTurn} must follow. */
  boolean beginTurn() {
    boolean areScarce = allowed < lanes;
    if (areScarce) {
      permits.acquireUninterruptibly();
    }
    return areScarce;
  }

  void endTurn() {
    permits.release();
  }
}
