package tessera.directory;

import tessera.base.ServerId;

/**
 * A server's place in the fleet.
 *
 * @param number its place in the tree that feeds the mirrors, or {@link #NONE} once it is removed
 * @param cell the servers that it may share boards with, or {@link #NONE} unless it is active
 * @param isDown whether a neighbour has reported it gone, and it has not said otherwise since
 */
public record FleetPosition(ServerEntry server, int number, int cell, Duty duty, boolean isDown) {
  public static final int NONE = -1;

  /** Its number indexes a table, whose size no snapshot may dictate. */
  public FleetPosition {
    if (number < NONE || number >= ServerRules.MAX_SERVERS) {
      throw new IllegalArgumentException("a seat's number is out of range");
    }
  }

  /** What the operator wants of a server. */
  public enum Duty {
    ACTIVE,
    /** It is to hold no replicas, but still takes requests. */
    DRAINED,
    /** As drained, and clients are no longer told of it. Starting it again changes nothing. */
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
