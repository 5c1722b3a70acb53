package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/** One second of a run: the waits of the edits that were due in it, and how many were applied. */
public final class Second {
  @JsonProperty private Waits waits = Waits.coarse();
  @JsonProperty private long applied;

  public Waits waits() {
    return waits;
  }

  public void onApplied() {
    applied++;
  }

  long applied() {
    return applied;
  }

  void add(Second other) {
    waits.add(other.waits);
    applied += other.applied;
  }
}
