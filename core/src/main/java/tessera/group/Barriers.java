package tessera.group;

/** The reads that wait for a replica to be provably up to date. They outlast view changes. */
final class Barriers {
  private record Barrier(Runnable action, Runnable stalled) {}

  private final Ring<Barrier> waiting = new Ring<>(1);
  private long passedThrough;

  void add(Runnable action, Runnable stalled) {
    waiting.add(new Barrier(action, stalled));
  }

  /** Barriers are numbered as they come. This is the latest's number, or 0 if none waits. */
  long latest() {
    return waiting.size() == 0 ? 0 : waiting.last();
  }

  void passThrough(long number) {
    passedThrough = Math.max(passedThrough, number);
  }

  void runPassed() {
    while (waiting.first() <= passedThrough) {
      waiting.removeFirst().action().run();
    }
  }

  void stallAll() {
    for (long last = waiting.last(); waiting.first() <= last; ) {
      waiting.removeFirst().stalled().run();
    }
  }
}
