package tessera.sim.swarm;

/**
 * A moment worth aiming at. The steps of a view change take a few hundred microseconds out of
 * seconds, so a fault at a random time almost never falls between two of them.
 */
enum Cue {
  /** A promise, fetched entries or a view are on their way to disk. */
  WRITE_BETWEEN_VIEWS,
  /** They have just got there. */
  SYNC_BETWEEN_VIEWS,
  /** Any turn of a server that is between views: most follow a message of the view change. */
  TURN_BETWEEN_VIEWS,
  /** A proposal has just left its coordinator. */
  VIEW_PROPOSED,
  /** A coordinator has just found its quorum. */
  QUORUM_FOUND,
  VIEW_DELIVERED,
  TOKEN_PASSED,
  EDIT_CONFIRMED,
  ENTRIES_FETCHED,
  SNAPSHOT_RESTORED,
  /** A server has just heard of a group, or recovered it. */
  REPLICA_OPENED
}
