package tessera.sim.swarm;

import java.util.EnumSet;
import java.util.List;

/**
 * A protocol step at which a fault can be triggered. The steps of a view change take a few hundred
 * microseconds in a run of seconds, so a randomly timed fault almost never falls between two of
 * them.
 */
enum TriggerPoint {
  /** A promise, fetched entries or a view are being written to disk. */
  WRITE_BETWEEN_VIEWS,
  /** Such a write has just been synced. */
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
  REPLICA_OPENED,

  /** A member has just heard what its roster should become. */
  ROSTER_INTENDED,

  /** A coordinator has just logged a view that brings in a roster, and nobody else has. */
  ROSTER_PROPOSED,

  /** A member has just delivered such a view. */
  ROSTER_INSTALLED,

  /**
   * A departing member, or a newcomer that is no longer wanted, has just begun to erase its log.
   */
  REPLICA_RETIRED;

  static final List<TriggerPoint> OF_VIEWS =
      List.copyOf(EnumSet.range(WRITE_BETWEEN_VIEWS, REPLICA_OPENED));

  /** A newcomer is opened, and fetches entries or a snapshot, before its roster is proposed. */
  static final List<TriggerPoint> OF_ROSTERS =
      List.of(
          ROSTER_INTENDED,
          REPLICA_OPENED,
          ENTRIES_FETCHED,
          ROSTER_PROPOSED,
          ROSTER_PROPOSED,
          ROSTER_INSTALLED,
          REPLICA_RETIRED);
}
