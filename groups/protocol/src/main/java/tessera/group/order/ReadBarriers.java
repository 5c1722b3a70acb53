package tessera.group.order;

import tessera.group.store.RingBuffer;

/** The reads that wait for a replica to be provably up to date. They outlast view changes. */
public final class ReadBarriers {
  private record Barrier(Runnable action, Runnable stalled) {}

  private final RingBuffer<Barrier> waiting = new RingBuffer<>(1);
  private long passedThrough;

  public void add(Runnable action, Runnable stalled) {
    waiting.add(new Barrier(action, stalled));
  }

  /** Barriers are numbered as they come. This is the latest's number, or 0 if none waits. */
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
