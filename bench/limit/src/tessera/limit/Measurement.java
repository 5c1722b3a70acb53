package tessera.limit;

/** What the edits of one step experienced. Every latency runs from when the edit was due. */
final class Measurement {
  final Histogram answers = new Histogram();
  final Histogram events = new Histogram();
  final Histogram lateness = new Histogram();

  /** The answers that arrived within the measured period. */
  long answered;

  long serverCpuNanos;

  void add(Measurement other) {
    answers.add(other.answers);
    events.add(other.events);
    lateness.add(other.lateness);
    answered += other.answered;
  }
}
