package tessera.sim.world;

import java.util.Locale;

/** The parts of the protocols that only faults reach, by the counters that they leave. */
public enum RarePath {
  VIEWS_PROPOSED,
  VIEWS_INSTALLED,
  VIEWS_ADOPTED,
  SUFFIXES_DROPPED,
  SNAPSHOTS_INSTALLED,
  TAIL_ENTRIES_FETCHED,
  ENTRIES_STOWED,
  QUORUM_PROVEN,
  QUORUM_INTACT,
  QUORUM_WHOLE_ROSTER,
  RECHECKS_RESTARTED,
  TOKENS_PASSED,
  REPLICAS_DIVERGED,
  REPLICAS_REBUILT,
  OUTCOMES_FORGOTTEN,
  VOTES_REPEATED,
  COMMITS_LEARNED,
  COMMITS_RESUMED,
  HOLDS_DROPPED,
  HOLDS_RESTORED,
  FENCES_ABANDONED,
  READS_BEHIND_HOLDS,
  DOUBTS;

  private final String counter = name().toLowerCase(Locale.ROOT) + "_total";

  public String counter() {
    return counter;
  }
}
