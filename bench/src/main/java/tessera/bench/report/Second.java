package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One second of a run: the latencies of the edits that were due in it, and how many edits were
 * applied.
 */
public final class Second {
  @JsonProperty private LatencyHistogram waits = LatencyHistogram.coarse();
  @JsonProperty private LatencyHistogram moves = LatencyHistogram.coarse();
  @JsonProperty private LatencyHistogram bystanders = LatencyHistogram.coarse();
  @JsonProperty private LatencyHistogram lateness = LatencyHistogram.coarse();
  @JsonProperty private LatencyHistogram refusals = LatencyHistogram.coarse();
  @JsonProperty private long applied;

  public LatencyHistogram waits() {
    return waits;
  }

  /** The latencies of the moves among those edits. */
  public LatencyHistogram moves() {
    return moves;
  }

  /** The latencies on boards that the workload's fault should not affect. */
  public LatencyHistogram bystanders() {
    return bystanders;
  }

  public LatencyHistogram lateness() {
    return lateness;
  }

  /** The time until the answer, for edits that failed as {@code overloaded}. */
  public LatencyHistogram refusals() {
    return refusals;
  }

  public void onApplied() {
    applied++;
  }

  long applied() {
    return applied;
  }

  void add(Second other) {
    waits.add(other.waits);
    moves.add(other.moves);
    bystanders.add(other.bystanders);
    lateness.add(other.lateness);
    refusals.add(other.refusals);
    applied += other.applied;
  }
}
