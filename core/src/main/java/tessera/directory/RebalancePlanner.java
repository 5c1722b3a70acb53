package tessera.directory;

import static tessera.directory.Placement.EASY_NEIGHBOURS;
import static tessera.directory.Placement.MAX_NEIGHBOURS;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Load;
import tessera.group.api.Roster;

/**
 * Says where a board should go next. It is a function of the directory alone, and compares what is
 * with what should be, so it does not matter where a crash interrupted the last move.
 */
final class RebalancePlanner {
  /** How many replicas a server may be receiving at once, and giving up. */
  static final int MAX_ARRIVING = 32;

  static final int MAX_DEPARTING = 128;

  /** Spreading takes only this share of either, so it never keeps a repair waiting. */
  private static final int SPREADING_DIVISOR = 2;

  private final LoadIndex loads;
  private final Placement placement;

  RebalancePlanner(LoadIndex loads, Placement placement) {
    this.loads = loads;
    this.placement = placement;
  }

  /** A new target; an empty one, to cancel the present; or null, to leave the board as it is. */
  @Nullable List<ServerId> targetFor(BoardEntry board, RebalanceScope mandate) {
    List<Load> holders = loads.of(board.roster().servers());
    long up = holders.stream().filter(load -> !load.isDown).count();
    boolean hasMajority = up >= board.roster().majority();
    if (!board.target().isEmpty()) {
      return hasMajority && !isOverturned(board) ? null : List.of();
    }
    if (board.founding() != null
        || board.isClosing()
        || !hasMajority
        || loads.activeServers() == 0) {
      return null;
    }
    List<Load> fit = holders.stream().filter(load -> mayStay(load, board, mandate)).toList();
    if (fit.size() != holders.size() || fit.size() != board.replicas()) {
      return homeFirst(board, paced(holders, mended(board, holders, fit), 1));
    }
    return mandate.maySpread() && up == holders.size() && board.settings().pinned().isEmpty()
        ? homeFirst(board, paced(holders, improved(board, holders), SPREADING_DIVISOR))
        : null;
  }

  /**
   * A newcomer comes before a leaver goes, so the board never has fewer copies than it should, nor
   * two too many. The target's first server leads from the last step on.
   */
  @Nullable Roster nextRoster(BoardEntry board) {
    Roster roster = board.roster();
    Roster next =
        !board.newcomers().isEmpty() && roster.size() <= board.target().size()
            ? roster.with(board.newcomers().get(0))
            : board.leavers().stream()
                .max(Comparator.comparing(server -> loads.of(server).isDown))
                .map(roster::without)
                .orElse(null);
    return next != null && board.isTarget(next) && isHomeFree(board)
        ? next.ledBy(board.target().get(0))
        : next;
  }

  /**
   * A move is the time to find the token a new home. If newcomers simply went last, new servers
   * would order next to nothing. A pinned board keeps the order that it was given.
   */
  private @Nullable List<ServerId> homeFirst(BoardEntry board, @Nullable List<ServerId> target) {
    if (target == null || !isHomeFree(board)) {
      return target;
    }
    ServerId present = board.roster().server(0);

    Load home =
        Collections.min(
            loads.of(target),
            Comparator.<Load, Boolean>comparing(load -> load.isDown)
                .thenComparingInt(load -> load.homes - (load.id.equals(present) ? 1 : 0)));
    return new Roster(target).ledBy(home.id).servers();
  }

  private static boolean isHomeFree(BoardEntry board) {
    return !board.isDirectory() && board.settings().pinned().isEmpty();
  }

  /**
   * Whether a newcomer can no longer come, or a sound server would leave while a dead one stays.
   */
  private boolean isOverturned(BoardEntry board) {
    return !loads.of(board.newcomers()).stream().allMatch(RebalancePlanner::isEligible)
        || (loads.of(board.target()).stream().anyMatch(load -> load.isDown)
            && loads.of(board.leavers()).stream().anyMatch(RebalancePlanner::isEligible));
  }

  private static boolean isEligible(Load load) {
    return load.cell != null && !load.isDown;
  }

  private static boolean mayStay(Load load, BoardEntry board, RebalanceScope mandate) {
    boolean isDead = load.isDown && mandate.dead().contains(load.id);
    return load.cell != null && (!isDead || board.settings().pinned().contains(load.id));
  }

  /** Brings a roster to its size, on servers that may hold it. */
  private @Nullable RosterBuilder mended(BoardEntry board, List<Load> holders, List<Load> fit) {
    int size = board.replicas();
    RosterBuilder builder = new RosterBuilder(holders, fit, MAX_NEIGHBOURS).trim(size);
    for (Load pin : loads.of(board.settings().pinned())) {
      if (builder.size() < size && isEligible(pin) && !builder.chosen().contains(pin)) {
        builder.add(pin);
      }
    }
    builder.fill(size, homeOf(board, fit), RebalancePlanner::isEligible);
    placement.cellsFor("").forEach(cell -> builder.fill(size, cell, RebalancePlanner::isEligible));
    // A server leaves only if another takes its place, and the dead leave first.
    holders.stream()
        .filter(load -> !builder.chosen().contains(load))
        .sorted(Comparator.comparing(load -> load.isDown))
        .limit(size - builder.size())
        .forEach(builder::add);
    // Moves under way will give neighbours back. If there are none, the board matters more.
    boolean mayWait = holders.stream().anyMatch(load -> load.arriving + load.departing > 0);
    return builder.isWithinLimit() || !mayWait ? builder : null;
  }

  private @Nullable RosterBuilder improved(BoardEntry board, List<Load> holders) {
    Cell home = homeOf(board, holders);
    if (board.isDirectory()) {
      // It may straddle cells, and is moved only for the sake of zones: the seeds should keep it.
      return swapped(holders, home, false);
    }
    if (placement.isOverloaded(home, board)) {
      RosterBuilder abroad = within(placement.lightest(), holders, EASY_NEIGHBOURS);
      if (abroad != null) {
        return abroad;
      }
    }
    return holders.stream().allMatch(load -> load.cell == home)
        ? swapped(holders, home, true)
        : within(home, holders, MAX_NEIGHBOURS);
  }

  /** The whole roster in one cell, keeping the servers that are there as far as zones allow. */
  private static @Nullable RosterBuilder within(Cell cell, List<Load> holders, int maxNeighbours) {
    RosterBuilder builder =
        new RosterBuilder(holders, List.of(), maxNeighbours)
            .fill(holders.size(), cell, load -> !load.isDown);
    boolean isNoWorse =
        builder.size() == holders.size()
            && builder.crowding() <= new RosterBuilder(holders, holders, maxNeighbours).crowding();
    return isNoWorse && builder.isWithinLimit() ? builder : null;
  }

  /** One server exchanged for another: for a better spread over zones, or for a lighter one. */
  private static @Nullable RosterBuilder swapped(List<Load> holders, Cell cell, boolean forLoad) {
    int crowding = new RosterBuilder(holders, holders, MAX_NEIGHBOURS).crowding();
    RosterBuilder best = null;
    int bestRelief = 0;
    for (Load leaver : holders) {
      List<Load> rest = holders.stream().filter(load -> load != leaver).toList();
      RosterBuilder builder =
          new RosterBuilder(holders, rest, MAX_NEIGHBOURS)
              .fill(holders.size(), cell, load -> load != leaver && !load.isDown);
      if (builder.size() < holders.size()
          || builder.crowding() > crowding
          || !builder.isWithinLimit()) {
        continue;
      }
      // Placement levels each zone by itself, so two zones may differ by one from the start.
      Load newcomer = builder.chosen().get(rest.size());
      int relief =
          leaver.replicas - newcomer.replicas - (newcomer.zone.equals(leaver.zone) ? 0 : 1);
      if (builder.crowding() < crowding) {
        return builder;
      } else if (forLoad && relief >= Math.max(2, leaver.replicas / 10) && relief > bestRelief) {
        best = builder;
        bestRelief = relief;
      }
    }
    return best;
  }

  /** Its affinity's cell if it has a server there, or else the cell that has most of them. */
  private Cell homeOf(BoardEntry board, List<Load> holders) {
    List<Cell> cells = holders.stream().map(load -> load.cell).filter(Objects::nonNull).toList();
    Cell near = placement.cellOf(board.settings().affinity());
    if (near != null && cells.contains(near)) {
      return near;
    }
    return cells.stream()
        .max(
            Comparator.<Cell>comparingInt(cell -> Collections.frequency(cells, cell))
                .thenComparingDouble(cell -> -cell.replicasPerServer()))
        .orElseGet(placement::lightest);
  }

  /** The draft's servers, unless that changes nothing or one of them has enough to do. */
  private static @Nullable List<ServerId> paced(
      List<Load> holders, @Nullable RosterBuilder builder, int divisor) {
    if (builder == null
        || (builder.size() == holders.size() && holders.containsAll(builder.chosen()))) {
      return null;
    }
    boolean isBusy =
        builder.chosen().stream()
                .anyMatch(
                    load -> !holders.contains(load) && load.arriving >= MAX_ARRIVING / divisor)
            || holders.stream()
                .filter(load -> !load.isDown && !builder.chosen().contains(load))
                .anyMatch(load -> load.departing >= MAX_DEPARTING / divisor);
    return isBusy ? null : builder.servers();
  }
}
