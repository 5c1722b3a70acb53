package tessera.directory;

import tessera.base.ServerId;

/**
 * The directory's record of one server: its registration, number, cell and status.
 *
 * @param number its position in the tree that distributes the directory, or {@link #NONE} once it
 *     is removed
 * @param cell the set of servers that it may share boards with, or {@link #NONE} unless it is
 *     active
 * @param isDown whether a neighbour has reported it down, and it has not refuted that since
 */
public record FleetPosition(ServerEntry server, int number, int cell, Duty duty, boolean isDown) {
  public static final int NONE = -1;

  /**
   * Checks the number, because it indexes a table that a malformed snapshot must not be able to
   * inflate.
   */
  public FleetPosition {
    if (number < NONE || number >= ServerRules.MAX_SERVERS) {
      throw new IllegalArgumentException("a seat's number is out of range");
    }
  }

  /** What the operator wants of a server. */
  public enum Duty {
    ACTIVE,
    /** The server should hold no replicas, but it still accepts requests. */
    DRAINED,
    /**
     * The server is drained, and is no longer listed to clients. Restarting it does not change
     * that.
     */
    REMOVED
  }

  public ServerId id() {
    return server.id();
  }

  public boolean isActive() {
    return duty == Duty.ACTIVE;
  }

  FleetPosition inCell(int other) {
    return new FleetPosition(server, number, other, duty, isDown);
  }

  FleetPosition withDown(boolean down) {
    return new FleetPosition(server, number, cell, duty, down);
  }
}
