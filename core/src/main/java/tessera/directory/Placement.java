package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Load;
import tessera.group.api.Roster;

/**
 * Chooses a new board's roster. It uses the cell of the board's affinity, or else the least loaded
 * cell. Within the cell it prefers servers that are up and have room, then distinct zones, then low
 * load.
 *
 * <p>Placement runs inside the directory's state machine, so a burst of new boards is spread
 * according to the current load. If each server chose from its own mirror, all would pick the same
 * idle server.
 */
final class Placement {
  static final int MAX_NEIGHBOURS = 48;

  /**
   * The lower neighbour limit for new boards and load balancing, which leaves room for repairs and
   * drains.
   */
  static final int EASY_NEIGHBOURS = 40;

  /** Keeps the cost of a placement independent of the size of the fleet. */
  private static final int MAX_CELLS_TRIED = 8;

  /**
   * How many times the lightest cell's load a cell may carry and still be chosen for an affinity.
   */
  private static final double AFFINITY_SHARE = 1.25;

  private static final int AFFINITY_REPLICAS = 20;

  private final LoadIndex loads;

  /** Each affinity's boards by group number. The newest board determines the affinity's cell. */
  private final Map<String, TreeMap<Integer, BoardEntry>> byAffinity = new HashMap<>();

  Placement(LoadIndex loads) {
    this.loads = loads;
  }

  void add(BoardEntry board) {
    if (!board.settings().affinity().isEmpty()) {
      byAffinity
          .computeIfAbsent(board.settings().affinity(), unused -> new TreeMap<>())
          .put(board.group().number(), board);
    }
  }

  void remove(BoardEntry board) {
    byAffinity.computeIfPresent(
        board.settings().affinity(),
        (unused, boards) -> {
          boards.remove(board.group().number());
          return boards.isEmpty() ? null : boards;
        });
  }

  /**
   * Chooses a roster. The caller has checked that enough servers are active. A pinned roster keeps
   * its order.
   *
   * @param bytes the board's size if that is known, as in a restore
   */
  Roster choose(BoardSettings settings, List<ServerId> down, @Nullable Integer bytes) {
    if (!settings.pinned().isEmpty()) {
      var builder = new RosterBuilder(List.of(), List.of(), MAX_NEIGHBOURS);
      settings.pinned().forEach(pin -> builder.add(builder.laneOn(loads.hostOf(pin))));
      return new Roster(builder.servers());
    }
    Predicate<Load> isUp = load -> load.canReceive() && !down.contains(load.host.id);
    List<Cell> cells = cellsFor(settings.affinity());
    RosterBuilder best = null;
    for (Cell cell : cells) {
      RosterBuilder builder =
          new RosterBuilder(List.of(), List.of(), EASY_NEIGHBOURS)
              .bySize(bytes)
              .fill(settings.replicas(), cell, isUp);
      if (builder.size() == settings.replicas() && builder.isWithinLimit()) {
        best = builder;
        break;
      } else if (best == null || builder.size() > best.size()) {
        best = builder.size() == settings.replicas() ? builder : fillUp(builder, settings, cell);
      }
    }
    return new Roster(
        requireNonNull(best).chosen().stream()
            .sorted(
                Comparator.<Load, Boolean>comparing(load -> !isUp.test(load))
                    .thenComparingInt(load -> load.preferredSequencerCount))
            .map(load -> load.id)
            .toList());
  }

  private static RosterBuilder fillUp(RosterBuilder builder, BoardSettings settings, Cell cell) {
    return builder.fill(settings.replicas(), cell, unused -> true);
  }

  /** The cells worth trying for a board, the best first. */
  List<Cell> cellsFor(String affinity) {
    Cell near = cellOf(affinity);
    boolean hasRoom =
        near != null
            && near.replicasPerLane()
                <= lightest().replicasPerLane() * AFFINITY_SHARE + AFFINITY_REPLICAS;
    return Stream.concat(
            Stream.ofNullable(hasRoom ? near : null),
            loads.lightestFirst().stream().limit(MAX_CELLS_TRIED))
        .toList();
  }

  @Nullable Cell cellOf(String affinity) {
    TreeMap<Integer, BoardEntry> boards = byAffinity.get(affinity);
    return boards == null
        ? null
        : loads.hostOf(boards.lastEntry().getValue().intended().get(0)).cell;
  }

  /**
   * Whether the board should move to the least loaded cell. The threshold is higher if it has an
   * affinity.
   */
  boolean isOverloaded(Cell cell, BoardEntry board) {
    double least = lightest().replicasPerLane();
    return cell.replicasPerLane()
        > (board.settings().affinity().isEmpty()
            ? least * 1.1 + 2
            : least * AFFINITY_SHARE + AFFINITY_REPLICAS + 2);
  }

  Cell lightest() {
    return loads.lightestFirst().iterator().next();
  }
}
