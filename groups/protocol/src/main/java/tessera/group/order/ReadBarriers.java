package tessera.group.order;

import tessera.group.store.RingBuffer;

/**
 * The queue of reads that are waiting until the replica is known to be up to date. {@link
 * ReadIndexRounds} releases them. The queue survives view changes.
 */
public final class ReadBarriers extends RingBuffer<ReadBarriers.Barrier> {
  record Barrier(Runnable action, Runnable stalled) {}

  private long passedThrough;

  public ReadBarriers() {
    super(1);
  }

  public void add(Runnable action, Runnable stalled) {
    addLast(new Barrier(action, stalled));
  }

  /**
   * Returns the number of the newest barrier, or 0 if none is waiting. Barriers are numbered in
   * order of arrival.
   */
  public long latest() {
    return size() == 0 ? 0 : last();
  }

  void passThrough(long number) {
    passedThrough = Math.max(passedThrough, number);
  }

  public void runPassed() {
    while (first() <= passedThrough) {
      removeFirst().action().run();
    }
  }

  public void stallAll() {
    for (long last = last(); first() <= last; ) {
      removeFirst().stalled().run();
    }
  }
}
