package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * The directory's record of one server: its registration, number, cell and status. All its lanes
 * share the record, so they join, fail and leave in one change.
 *
 * @param number its position in the tree that distributes the directory, or {@link #NONE} once it
 *     is removed
 * @param cell the set of servers that it may share boards with, or {@link #NONE} unless it is
 *     active
 * @param isDown whether a neighbour has reported it down, and it has not refuted that since
 * @param isFull true if lane 0 has reported its disk full. It is otherwise left out, so that older
 *     data keeps its hash
 * @param removedMillis when it was removed, which only disk formats 8 to 10 recorded. It is
 *     likewise left out if there is no such time
 * @param fullLanes a bit for each lane from 1 on that has reported a full disk, or null for none
 * @param wasStopped true if it is down after a clean stop, and otherwise left out
 */
public record FleetPosition(
    ServerEntry server,
    int number,
    int cell,
    Duty duty,
    boolean isDown,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isFull,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long removedMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer fullLanes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean wasStopped) {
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
    this(server, number, cell, duty, isDown, null, null, null, null);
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

  /** The lanes of the server's latest start. */
  public List<ServerId> lanes() {
    return IntStream.range(0, server.laneCount()).mapToObj(id()::withLane).toList();
  }

  /** Whether this stands for a lane that its server no longer has, after the loss of its disk. */
  public boolean isGone() {
    return id().lane() >= server.laneCount();
  }

  /** Whether no lane of the server has reported a full disk. */
  public boolean hasRoom() {
    return IntStream.range(0, server.laneCount()).allMatch(this::hasRoomOn);
  }

  public boolean hasRoomOn(int lane) {
    return lane == 0 ? !Boolean.TRUE.equals(isFull) : (fullLaneBits() & (1 << lane)) == 0;
  }

  /** Returns this record with the name, incarnation and address of a lane from 1 on. */
  FleetPosition ofLane(ServerId lane) {
    return with(server.ofLane(lane), isDown || lane.lane() >= server.laneCount(), wasStopped);
  }

  FleetPosition restartedAs(ServerEntry entry) {
    return with(entry, false, null);
  }

  FleetPosition withDown(boolean down, @Nullable Boolean stopped) {
    return with(server, down, down ? stopped : null);
  }

  FleetPosition inCell(int other) {
    return new FleetPosition(
        server, number, other, duty, isDown, isFull, removedMillis, fullLanes, wasStopped);
  }

  FleetPosition withRoom(int lane, boolean room) {
    if (lane == 0) {
      return new FleetPosition(
          server,
          number,
          cell,
          duty,
          isDown,
          room ? null : true,
          removedMillis,
          fullLanes,
          wasStopped);
    }
    int bits = room ? fullLaneBits() & ~(1 << lane) : fullLaneBits() | (1 << lane);
    return new FleetPosition(
        server,
        number,
        cell,
        duty,
        isDown,
        isFull,
        removedMillis,
        bits == 0 ? null : bits,
        wasStopped);
  }

  private FleetPosition with(ServerEntry entry, boolean down, @Nullable Boolean stopped) {
    return new FleetPosition(
        entry, number, cell, duty, down, isFull, removedMillis, fullLanes, stopped);
  }

  private int fullLaneBits() {
    return fullLanes == null ? 0 : fullLanes;
  }
}
