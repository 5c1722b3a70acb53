package tessera.board.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Clock;

/** Does work that would keep the protocol thread too long. */
public interface Worker {
  /**
   * Runs {@code work} on any thread, and afterwards {@code done} on the protocol thread. Neither
   * runs within this call.
   */
  void run(Runnable work, Runnable done);

  /** Returns a worker without a thread, which is deterministic. Each task takes a millisecond. */
  static Worker onTimersOf(Clock clock) {
    return (work, done) ->
        clock
            .timer(
                () -> {
                  work.run();
                  done.run();
                })
            .setAfter(MILLISECONDS.toNanos(1));
  }
}
