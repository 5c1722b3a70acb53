package tessera.group.order;

import tessera.group.store.RingBuffer;

/**
 * The queue of reads that are waiting until the replica is known to be up to date. {@link
 * ReadIndexRounds} releases them. The queue survives view changes.
 */
public final class ReadBarriers {
  private record Barrier(Runnable action, Runnable stalled) {}

  private final RingBuffer<Barrier> waiting = new RingBuffer<>(1);
  private long passedThrough;

  public void add(Runnable action, Runnable stalled) {
    waiting.add(new Barrier(action, stalled));
  }

  /**
   * Returns the number of the newest barrier, or 0 if none is waiting. Barriers are numbered in
   * order of arrival.
   */
  public long latest() {
    return waiting.size() == 0 ? 0 : waiting.last();
  }

  void passThrough(long number) {
    passedThrough = Math.max(passedThrough, number);
  }

  public void runPassed() {
    while (waiting.first() <= passedThrough) {
      waiting.removeFirst().action().run();
    }
  }

  public void stallAll() {
    for (long last = waiting.last(); waiting.first() <= last; ) {
      waiting.removeFirst().stalled().run();
    }
  }
}
