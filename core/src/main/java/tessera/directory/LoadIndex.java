package tessera.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * An index of the load that boards put on each server and cell. It is derived from the directory's
 * entries. The cost of an update depends on the size of a roster, not on the size of the fleet.
 */
final class LoadIndex {
  /** The load on one server. */
  static final class Load {
    final ServerId id;
    String zone = "";
    boolean isDown;
    boolean isFull;

    /** Null unless the server is active. */
    @Nullable Cell cell;

    /** The number of replicas that the server will hold once all moves have finished. */
    int replicas;

    /** The sum of those replicas' weights, in edits a second. */
    long weight;

    /** The heap that those replicas took when they were restored. Other sizes are not known. */
    long bytes;

    /**
     * The number of boards for which it will be the preferred sequencer once all moves have
     * finished.
     */
    int preferredSequencerCount;

    int arriving;
    int departing;

    /** How many boards it shares with each neighbour. Never iterated. */
    final Map<Load, Integer> shared = new HashMap<>();

    private Load(ServerId id) {
      this.id = id;
    }

    /** Whether the server could take in one more replica now. */
    boolean canReceive() {
      return !isDown && !isFull;
    }

    /** Returns how many neighbours the server would have if it shared a board with all of these. */
    int neighboursWith(Collection<Load> company) {
      int count = shared.size();
      for (Load other : company) {
        count += other == this || shared.containsKey(other) ? 0 : 1;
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
    private final Map<ServerId, Load> members = new TreeMap<>();
    private long replicas;

    private Cell(int id) {
      this.id = id;
    }

    Collection<Load> members() {
      return members.values();
    }

    int size() {
      return members.size();
    }

    List<Load> inZone(String zone) {
      return members().stream().filter(member -> member.zone.equals(zone)).toList();
    }

    double weightPerServer() {
      return members().stream().mapToLong(member -> member.weight).average().orElse(0);
    }

    double replicasPerServer() {
      return (double) replicas / size();
    }
  }

  private final Map<ServerId, Load> byServer = new HashMap<>();
  private final TreeMap<Integer, Cell> cells = new TreeMap<>();
  private final TreeSet<Cell> lightestFirst =
      new TreeSet<>(
          Comparator.comparingDouble(Cell::replicasPerServer).thenComparingInt(cell -> cell.id));
  private int active;

  Load of(ServerId server) {
    return byServer.computeIfAbsent(server, Load::new);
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
    Load load = of(position.id());
    load.zone = position.server().zone();
    load.isDown = position.isDown();
    load.isFull = !position.hasRoom();
    if (load.cell != null) {
      change(load.cell, -load.replicas, cell -> cell.members.remove(load.id));
      active--;
    }
    load.cell =
        position.cell() == FleetPosition.NONE
            ? null
            : cells.computeIfAbsent(position.cell(), Cell::new);
    if (load.cell != null) {
      change(load.cell, load.replicas, cell -> cell.members.put(load.id, load));
      active++;
    }
  }

  /** Adds a board to the servers' loads, or with a {@code sign} of -1 takes it off. */
  void count(BoardEntry board, int sign) {
    for (Load load : of(board.intended())) {
      load.replicas += sign;
      load.weight += (long) sign * board.weight();
      load.bytes += (long) sign * board.bytes();
      if (load.cell != null) {
        change(load.cell, sign, unused -> {});
      }
    }
    of(board.intended().get(0)).preferredSequencerCount += sign;
    board.newcomers().forEach(server -> of(server).arriving += sign);
    board.leavers().forEach(server -> of(server).departing += sign);
    List<Load> involved = of(board.involved());
    for (Load one : involved) {
      for (Load other : involved) {
        if (one != other) {
          one.shared.merge(other, sign, (had, more) -> had + more == 0 ? null : had + more);
        }
      }
    }
  }

  /** Modifies a cell, removing it from the sorted set while its sort key changes. */
  private void change(Cell cell, int replicas, Consumer<Cell> edit) {
    lightestFirst.remove(cell);
    cell.replicas += replicas;
    edit.accept(cell);
    if (cell.size() > 0) {
      lightestFirst.add(cell);
    } else {
      cells.remove(cell.id);
    }
  }
}
