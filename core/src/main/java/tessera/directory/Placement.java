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
 * Chooses a new board's roster: in its affinity's cell or else the lightest, on servers that are
 * up, in as many zones as there are, the least loaded first.
 *
 * <p>It runs inside the directory's state machine, so a burst of new boards is spread by the true
 * load. Servers that each chose from their mirror would all pick the same idle server.
 */
final class Placement {
  static final int MAX_NEIGHBOURS = 48;

  /** New boards and spreading stop here, so that there is always room to repair and to drain. */
  static final int EASY_NEIGHBOURS = 40;

  /** So that no choice costs more in a larger fleet. */
  private static final int MAX_CELLS_TRIED = 8;

  /** How much heavier than the lightest a cell may get for the sake of an affinity. */
  private static final double AFFINITY_SHARE = 1.25;

  private static final int AFFINITY_REPLICAS = 20;

  private final LoadIndex loads;

  /** Each affinity's boards by group number. The latest says where the affinity is at home. */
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

  /** Chooses among the active servers, which are enough. A pinned roster keeps the order given. */
  Roster choose(BoardSettings settings, List<ServerId> down) {
    if (!settings.pinned().isEmpty()) {
      return new Roster(settings.pinned());
    }
    Predicate<Load> isUp = load -> !load.isDown && !down.contains(load.id);
    List<Cell> cells = cellsFor(settings.affinity());
    RosterBuilder best = null;
    for (Cell cell : cells) {
      RosterBuilder builder =
          new RosterBuilder(List.of(), List.of(), EASY_NEIGHBOURS)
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
                    .thenComparingInt(load -> load.homes))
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
            && near.replicasPerServer()
                <= lightest().replicasPerServer() * AFFINITY_SHARE + AFFINITY_REPLICAS;
    return Stream.concat(
            Stream.ofNullable(hasRoom ? near : null),
            loads.lightestFirst().stream().limit(MAX_CELLS_TRIED))
        .toList();
  }

  @Nullable Cell cellOf(String affinity) {
    TreeMap<Integer, BoardEntry> boards = byAffinity.get(affinity);
    return boards == null ? null : loads.of(boards.lastEntry().getValue().intended().get(0)).cell;
  }

  /** Whether a board would be better off in the lightest cell. Affinities get more leeway. */
  boolean isOverloaded(Cell cell, BoardEntry board) {
    double least = lightest().replicasPerServer();
    return cell.replicasPerServer()
        > (board.settings().affinity().isEmpty()
            ? least * 1.1 + 2
            : least * AFFINITY_SHARE + AFFINITY_REPLICAS + 2);
  }

  Cell lightest() {
    return loads.lightestFirst().iterator().next();
  }
}
