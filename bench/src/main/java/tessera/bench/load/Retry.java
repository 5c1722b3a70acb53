package tessera.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Repeats a step of the set-up that the client gave up on, so that a slow cluster is still loaded.
 */
public final class Retry {
  private static final int ATTEMPTS = 6;
  private static final long FIRST_PAUSE_MILLIS = 250;

  private Retry() {}

  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> step) {
    return of(step, result -> false);
  }

  /** Also repeats the step after a result that {@code failed} accepts. */
  static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> step, Predicate<T> failed) {
    return attempt(step, failed, 1);
  }

  private static <T> CompletableFuture<T> attempt(
      Supplier<CompletableFuture<T>> step, Predicate<T> failed, int number) {
    CompletableFuture<T> tried = step.get();
    if (number == ATTEMPTS) {
      return tried;
    }
    long pause = FIRST_PAUSE_MILLIS << (number - 1);
    var later =
        CompletableFuture.delayedExecutor(
            ThreadLocalRandom.current().nextLong(pause, 2 * pause), MILLISECONDS);
    return tried
        .handle((result, failure) -> failure != null || failed.test(result))
        .thenCompose(
            again ->
                again
                    ? CompletableFuture.runAsync(() -> {}, later)
                        .thenCompose(paused -> attempt(step, failed, number + 1))
                    : tried);
  }
}
