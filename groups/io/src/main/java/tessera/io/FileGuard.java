package tessera.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Guards open files against other programs. A file that was deleted or replaced lives only as long
 * as the process that has it open, and a clean-up job runs on all servers alike. So a guard has its
 * files checked and put back five times a second, and once more before the process ends.
 */
public final class FileGuard implements AutoCloseable {
  static final long CHECK_MILLIS = 200;

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(20);

  /** The guards of this process. */
  private static final List<FileGuard> ALL = new CopyOnWriteArrayList<>();

  private final BooleanSupplier check;
  private final ScheduledExecutorService thread;

  private FileGuard(String name, BooleanSupplier check) {
    this.check = check;
    this.thread = Executors.newSingleThreadScheduledExecutor(FileDisk.daemon(name));
  }

  /**
   * Starts a guard, with a thread of this name.
   *
   * @param check puts files back, or begins to, and returns whether all are in place
   */
  public static FileGuard start(String name, BooleanSupplier check) {
    var guard = new FileGuard(name, check);
    var unused =
        guard.thread.scheduleWithFixedDelay(guard::check, CHECK_MILLIS, CHECK_MILLIS, MILLISECONDS);
    ALL.add(guard);
    return guard;
  }

  /** Waits until a new check by each guard has found its files in place, or the time is up. */
  public static boolean awaitAll(Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    return ALL.stream().allMatch(guard -> guard.await(deadlineNanos));
  }

  private boolean check() {
    return check.getAsBoolean();
  }

  private boolean await(long deadlineNanos) {
    try {
      while (!thread.submit(this::check).get(deadlineNanos - System.nanoTime(), NANOSECONDS)) {
        if (deadlineNanos - System.nanoTime() < 0) {
          return false;
        }
        MILLISECONDS.sleep(CHECK_MILLIS);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
      return false;
    }
  }

  /** Waits until a new check has found the files in place, but not for ever. */
  void awaitCheck() {
    boolean unused = await(System.nanoTime() + CLOSE_PATIENCE.toNanos());
  }

  /** Ends the guard after a last check. */
  @Override
  public void close() {
    if (ALL.remove(this)) {
      awaitCheck();
      thread.shutdown();
    }
  }
}
