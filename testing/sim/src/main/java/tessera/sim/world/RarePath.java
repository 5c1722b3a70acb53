package tessera.sim.world;

import java.util.Locale;

/** The protocol paths that only faults reach, each identified by the counter that it increments. */
public enum RarePath {
  CLOSED_PORTS,
  VIEWS_PROPOSED,
  VIEWS_INSTALLED,
  VIEWS_ADOPTED,
  SUFFIXES_DROPPED,
  SNAPSHOTS_INSTALLED,
  TAIL_ENTRIES_FETCHED,
  ENTRIES_SPILLED("entries_stowed_total"),
  QUORUM_PROVEN,
  QUORUM_INTACT,
  QUORUM_WHOLE_ROSTER,
  RECHECKS_RESTARTED,
  TOKENS_PASSED,
  ORDER_HEDGES,
  DEFERRED_BATCHES,
  LOG_FRONT_WRITES,
  LOG_REPLAYED_BATCHES,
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
  DOUBTS,
  ROSTERS_PROPOSED,
  ROSTERS_CARRIED_ON,
  ROSTERS_WITHDRAWN,
  COORDINATORS_OUTDATED,
  REPLICAS_RETIRED,
  REPLICAS_REVIVED,
  TOMBSTONES_SHOWN,
  REPLICAS_DISSOLVED,
  REPLICAS_SET_ASIDE,
  DISKS_VOUCHED_FOR,
  PROOFS_INHERITED,
  PROOFS_DEPOSITED,
  QUORUM_FORCED("quorum_decree_total");

  private final String counter;

  RarePath() {
    this.counter = name().toLowerCase(Locale.ROOT) + "_total";
  }

  RarePath(String counter) {
    this.counter = counter;
  }

  public String counter() {
    return counter;
  }
}
