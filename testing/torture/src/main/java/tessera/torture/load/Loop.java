package tessera.torture.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import tessera.torture.record.Entry;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** The clients' event loop. It records its own delays, so that they are not blamed on a server. */
final class Loop implements Executor, AutoCloseable {
  private static final long TICK_MS = 10;
  private static final long NOTABLE_LATENESS = 100 * Time.MILLISECOND;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final CompletableFuture<Void> crash = new CompletableFuture<>();
  private long lastTick;

  Loop(Recorder recorder) {
    lastTick = recorder.now();
    every(
        TICK_MS,
        () -> {
          long now = recorder.now();
          if (now - lastTick > NOTABLE_LATENESS) {
            recorder.write(new Entry.Late(lastTick, now));
          }
          lastTick = now;
        });
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(guarded(task));
  }

  void after(long delayMs, Runnable task) {
    var unused = thread.schedule(guarded(task), delayMs, MILLISECONDS);
  }

  void every(long periodMs, Runnable task) {
    var unused = thread.scheduleWithFixedDelay(guarded(task), periodMs, periodMs, MILLISECONDS);
  }

  /** Runs a query on the loop for another thread. It throws if the load itself has crashed. */
  <T> T ask(Supplier<T> question) {
    crash.getNow(null);
    return CompletableFuture.supplyAsync(question, thread).join();
  }

  void tell(Runnable task) {
    ask(
        () -> {
          task.run();
          return true;
        });
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        crash.completeExceptionally(e);
      }
    };
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
