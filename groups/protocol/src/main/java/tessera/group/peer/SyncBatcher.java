package tessera.group.peer;

import org.jspecify.annotations.Nullable;
import tessera.log.Log;

/**
 * Lets several views share one wait for the log's sync, so that their cache misses overlap when it
 * ends. A wait covers all that was logged before it began, so beginning it late is safe.
 */
public final class SyncBatcher {
  /** A view that reports its progress when its entries are on disk. */
  public interface Waiter extends ProgressBatcher.Reporter {
    void onSynced(long position);
  }

  private static final int MAX_WAITERS = 16;

  private final Log log;
  private @Nullable Batch open;

  public SyncBatcher(Log log) {
    this.log = log;
  }

  /** Tells the waiter when all that has been logged so far, and so its position, is on disk. */
  public void await(Waiter waiter, long position) {
    if (open == null) {
      open = new Batch();
    }
    open.waiters[open.count] = waiter;
    open.positions[open.count++] = position;
    if (open.count == MAX_WAITERS) {
      flush();
    }
  }

  /** Begins the waits. Its owner calls this before the log is flushed. */
  public void flush() {
    if (open != null) {
      log.afterSync(open);
      open = null;
    }
  }

  public boolean wantsFlush() {
    return open != null;
  }

  private static final class Batch implements Runnable {
    final Waiter[] waiters = new Waiter[MAX_WAITERS];
    final long[] positions = new long[MAX_WAITERS];
    int count;

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
    int sink;

    @Override
    public void run() {
      sink = ProgressBatcher.Reporter.prefetchAll(waiters, 0, count);
      for (int i = 0; i < count; i++) {
        waiters[i].onSynced(positions[i]);
      }
    }
  }
}
