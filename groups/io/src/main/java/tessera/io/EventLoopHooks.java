package tessera.io;

/**
 * Lets a program add its own work to each turn of the event loop of a {@link GroupServer}. All
 * methods are called on that loop's thread.
 */
public interface EventLoopHooks {
  /** Is called before a turn reads the clock, and may wait. */
  default void beforeTurn() {}

  /**
   * Is called after the datagrams and the queued tasks have been handled.
   *
   * @param isBacklogged whether the turn stopped reading at its limit of datagrams or of time
   */
  default void afterInput(int datagrams, boolean isBacklogged) {}

  /** Returns whether another thread may send this turn's datagrams, if they are many. */
  default boolean maySendInBackground() {
    return true;
  }

  /** Is called after the output has been sent. The times count from the start of the loop. */
  default void afterOutput(long turnStartNanos, long turnEndNanos) {}

  /**
   * May wait for the next turn by itself, and then returns true so that the loop does not sleep.
   *
   * <p>It is off by default, because polling keeps a core busy and pacing adds latency. Override it
   * to poll on a core of the server's own. There, at 30,000 edits/s, the p99 was 8 to 9 ms with
   * polling and 22 to 24 ms with sleeping, in two seconds of each. See
   * journal/experiments/own-cores.md.
   */
  default boolean awaitNextTurn() {
    return false;
  }

  /**
   * Returns how long the program lets the loop sleep. A thread that gives the program work after
   * this call must call {@link GroupServer#wake}.
   */
  default long maxSleepNanos() {
    return Long.MAX_VALUE;
  }
}
