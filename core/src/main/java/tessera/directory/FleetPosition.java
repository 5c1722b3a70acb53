package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * The directory's record of one server: its registration, number, cell and status.
 *
 * @param number its position in the tree that distributes the directory, or {@link #NONE} once it
 *     is removed
 * @param cell the set of servers that it may share boards with, or {@link #NONE} unless it is
 *     active
 * @param isDown whether a neighbour has reported it down, and it has not refuted that since
 * @param isFull true if it has reported its disk full. It is otherwise left out, so that older data
 *     keeps its hash
 * @param removedMillis when it was removed, which only disk formats 8 to 10 recorded. It is
 *     likewise left out if there is no such time
 */
public record FleetPosition(
    ServerEntry server,
    int number,
    int cell,
    Duty duty,
    boolean isDown,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isFull,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long removedMillis) {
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

  public FleetPosition(ServerEntry server, int number, int cell, Duty duty, boolean isDown) {
    this(server, number, cell, duty, isDown, null, null);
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

  public boolean hasRoom() {
    return !Boolean.TRUE.equals(isFull);
  }

  FleetPosition inCell(int other) {
    return new FleetPosition(server, number, other, duty, isDown, isFull, removedMillis);
  }

  FleetPosition withDown(boolean down) {
    return new FleetPosition(server, number, cell, duty, down, isFull, removedMillis);
  }

  FleetPosition withRoom(boolean room) {
    return new FleetPosition(server, number, cell, duty, isDown, room ? null : true, removedMillis);
  }
}
