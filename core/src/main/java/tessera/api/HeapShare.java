package tessera.api;

/**
 * What a server's heap is for, and the fraction of it that each purpose may take. The fixed shares
 * add up to less than the heap. The clients' shares are <i>elastic</i>: they shrink together as the
 * boards fill theirs, and while large states are being copied. See {@link ServerHeap#limitOf}.
 */
public enum HeapShare {
  /** The boards' states, holds and tombstones. */
  STATES(2, 5, false),
  /** The outcomes that boards remember, counted with a checkpoint's copies. */
  OUTCOMES(1, 4, false),
  /** The pages of history that are being read. */
  HISTORY_PAGES(1, 32, false),
  /** The events that watchers keep while they catch up. */
  WATCHER_BACKLOGS(1, 32, false),
  /** The JSON of large states that were read lately. */
  STATE_CACHE(1, 32, false),
  /** Is left for the groups, the links, checkpoints, the archive and the garbage collector. */
  WORKING_ROOM(1, 8, false),
  /** Requests that have yet to be answered. */
  REQUESTS(1, 8, true),
  /** The same for {@code /readyz} and {@code /metrics}. */
  PROBES(1, 64, true),
  /** Answers and events that clients have yet to read. */
  UNSENT(1, 4, true),
  /** Watches, presence and long tokens. */
  WATCHES(1, 16, true);

  private final int numerator;
  private final int denominator;
  private final boolean isElastic;

  HeapShare(int numerator, int denominator, boolean isElastic) {
    this.numerator = numerator;
    this.denominator = denominator;
    this.isElastic = isElastic;
  }

  long of(long heapBytes) {
    return heapBytes / denominator * numerator;
  }

  boolean isElastic() {
    return isElastic;
  }
}
