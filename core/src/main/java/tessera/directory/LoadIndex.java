package tessera.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * An index of the load that boards put on each lane, host and cell. It is derived from the
 * directory's entries. The cost of an update depends on the size of a roster, not on the size of
 * the fleet.
 */
final class LoadIndex {
  /** The load on one lane. */
  static final class Load {
    final ServerId id;
    final Host host;
    private final int lane;

    /** The number of replicas that the lane will hold once all moves have finished. */
    int replicas;

    /** How many of those it holds as a stand-in, less the places that it will get back. */
    int borrowed;

    /** The sum of those replicas' weights, in edits a second. */
    long weight;

    /**
     * The number of boards for which it will be the preferred sequencer once all moves have
     * finished.
     */
    int preferredSequencerCount;

    private Load(ServerId id, Host host) {
      this.id = id;
      this.host = host;
      this.lane = id.lane();
    }

    /** Whether the host has come back without this lane, and so without its replicas. */
    boolean isGone() {
      return lane > 0 && lane >= host.lanes.size();
    }

    /** Returns what it will hold without stand-ins. Balancing their load would be undone soon. */
    int regularReplicas() {
      return replicas - borrowed;
    }

    boolean isDown() {
      return host.isDown || isGone();
    }

    /** Returns null unless the lane exists on an active host. */
    @Nullable Cell cell() {
      return isGone() ? null : host.cell;
    }

    /** Whether the lane could take in one more replica now. */
    boolean canReceive() {
      return !isDown() && !host.isFull;
    }

    /** Whether the two have the same number, modulo the lanes of the smaller host. */
    boolean isAlignedWith(Load other) {
      int lanes = Math.max(1, Math.min(host.lanes.size(), other.host.lanes.size()));
      return lane % lanes == other.lane % lanes;
    }
  }

  /** What the lanes of one server share: its fate, its heap, its disk and its network. */
  static final class Host {
    final ServerId id;
    String zone = "";
    boolean isDown;
    boolean isFull;
    boolean isRemoved;

    /** Is 0 if it is not known. */
    long heapBytes;

    /** Empty until the server has registered. */
    List<Load> lanes = List.of();

    /** Null unless the server is active. */
    @Nullable Cell cell;

    /** The number of replicas that its lanes will hold once all moves have finished. */
    int replicas;

    /** The heap that those replicas took when they were restored. Other sizes are not known. */
    long bytes;

    int arriving;
    int departing;

    /** The number of boards on which it is an absentee. */
    int absences;

    /** How many boards it shares with each neighbour. Never iterated. */
    final Map<Host, Integer> shared = new HashMap<>();

    private Host(ServerId id) {
      this.id = id;
    }

    boolean hasOneOf(Collection<Load> loads) {
      for (Load load : loads) {
        if (load.host == this) {
          return true;
        }
      }
      return false;
    }

    /** Returns how many neighbours the server would have if it shared a board with all of these. */
    int neighboursWith(Collection<Load> company) {
      int count = shared.size();
      for (Load other : company) {
        count += other.host == this || shared.containsKey(other.host) ? 0 : 1;
      }
      return count;
    }
  }

  /**
   * A set of active servers that share boards only with each other, apart from boards that are
   * moving.
   */
  static final class Cell {
    final int id;
    private final Map<ServerId, Host> members = new TreeMap<>();
    private int lanes;
    private long replicas;

    private Cell(int id) {
      this.id = id;
    }

    Collection<Host> members() {
      return members.values();
    }

    int size() {
      return members.size();
    }

    List<Host> inZone(String zone) {
      return members().stream().filter(member -> member.zone.equals(zone)).toList();
    }

    Stream<Load> lanes() {
      return members().stream().flatMap(member -> member.lanes.stream());
    }

    double weightPerLane() {
      return lanes().mapToLong(lane -> lane.weight).average().orElse(0);
    }

    double replicasPerLane() {
      return (double) replicas / lanes;
    }

    private void add(Host host) {
      members.put(host.id, host);
      lanes += host.lanes.size();
      replicas += host.replicas;
    }

    private void remove(Host host) {
      members.remove(host.id);
      lanes -= host.lanes.size();
      replicas -= host.replicas;
    }
  }

  private final Map<ServerId, Load> byLane = new HashMap<>();
  private final Map<ServerId, Host> hosts = new HashMap<>();
  private final TreeMap<Integer, Cell> cells = new TreeMap<>();
  private final TreeSet<Cell> lightestFirst =
      new TreeSet<>(
          Comparator.comparingDouble(Cell::replicasPerLane).thenComparingInt(cell -> cell.id));
  private int active;

  Load of(ServerId lane) {
    return byLane.computeIfAbsent(lane, id -> new Load(id, hostOf(id)));
  }

  Host hostOf(ServerId lane) {
    return hosts.computeIfAbsent(lane.host(), Host::new);
  }

  List<Load> of(List<ServerId> servers) {
    var loads = new ArrayList<Load>(servers.size());
    servers.forEach(server -> loads.add(of(server)));
    return loads;
  }

  Collection<Cell> lightestFirst() {
    return lightestFirst;
  }

  int unusedCellId() {
    return cells.isEmpty() ? 0 : cells.lastKey() + 1;
  }

  int activeServers() {
    return active;
  }

  void update(FleetPosition position) {
    Host host = hostOf(position.id());
    host.zone = position.server().zone();
    host.heapBytes = Objects.requireNonNullElse(position.server().heapBytes(), 0L);
    host.isDown = position.isDown();
    host.isRemoved = position.duty() == FleetPosition.Duty.REMOVED;
    host.isFull = !position.hasRoom();
    if (host.cell != null) {
      change(host.cell, cell -> cell.remove(host));
      active--;
    }
    host.lanes = of(position.lanes());
    host.cell =
        position.cell() == FleetPosition.NONE
            ? null
            : cells.computeIfAbsent(position.cell(), Cell::new);
    if (host.cell != null) {
      change(host.cell, cell -> cell.add(host));
      active++;
    }
  }

  /** Adds a board to the servers' loads, or with a {@code sign} of -1 takes it off. */
  void count(BoardEntry board, int sign) {
    for (Load load : of(board.intended())) {
      load.replicas += sign;
      load.weight += (long) sign * board.weight();
      load.host.replicas += sign;
      load.host.bytes += (long) sign * board.bytes();
      if (load.host.cell != null) {
        change(load.host.cell, cell -> cell.replicas += sign);
      }
    }
    of(board.intended().get(0)).preferredSequencerCount += sign;
    board.newcomers().forEach(server -> hostOf(server).arriving += sign);
    board.leavers().forEach(server -> hostOf(server).departing += sign);
    if (board.regulars() != null) {
      of(board.intended()).forEach(load -> load.borrowed += sign);
      of(board.regulars()).forEach(load -> load.borrowed -= sign);
    }
    board.absentees().forEach(server -> hostOf(server).absences += sign);
    List<Load> involved = of(board.involved());
    for (Load one : involved) {
      for (Load other : involved) {
        if (one.host != other.host) {
          one.host.shared.merge(
              other.host, sign, (had, more) -> had + more == 0 ? null : had + more);
        }
      }
    }
  }

  /** Modifies a cell, removing it from the sorted set while its sort key changes. */
  private void change(Cell cell, Consumer<Cell> edit) {
    lightestFirst.remove(cell);
    edit.accept(cell);
    if (cell.size() > 0) {
      lightestFirst.add(cell);
    } else {
      cells.remove(cell.id);
    }
  }
}
