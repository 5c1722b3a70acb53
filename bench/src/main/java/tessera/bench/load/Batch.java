package tessera.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs many asynchronous steps, a bounded number at a time, and stops at the first failure. */
final class Batch {
  private Batch() {}

  @SuppressWarnings("FutureReturnValueIgnored") // Its failure is kept.
  static <T> void run(
      String title, List<T> items, int window, Function<T, CompletableFuture<?>> step)
      throws InterruptedException {
    var room = new Semaphore(window);
    var firstFailure = new AtomicReference<@Nullable Throwable>();
    long printedNanos = System.nanoTime();
    for (int i = 0; i < items.size() && firstFailure.get() == null; i++) {
      room.acquire();
      step.apply(items.get(i))
          .whenComplete(
              (result, failure) -> {
                firstFailure.compareAndSet(null, failure);
                room.release();
              });
      if (i == 0 || System.nanoTime() - printedNanos > SECONDS.toNanos(2)) {
        printedNanos = System.nanoTime();
        System.err.printf(Locale.ROOT, "%s: %,d of %,d%n", title, i, items.size());
      }
    }
    room.acquire(window);
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      throw new IllegalStateException(
          title + " failed: " + requireNonNull(cause).getMessage(), cause);
    }
  }
}
