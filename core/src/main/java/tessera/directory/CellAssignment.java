package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Load;

/**
 * Divides the active servers into cells. A board at rest lies within one cell, which is what bounds
 * a server's neighbours however large the fleet is.
 *
 * <p>Cells grow and split as the nodes of a B-tree do, and each has a like share of every zone, in
 * whatever order the servers join.
 */
final class CellAssignment {
  /**
   * Leaves room among a server's neighbours for the directory's roster and for boards in transit.
   */
  static final int MAX_CELL = 30;

  /** A cell that is drained below this is dissolved into the others. */
  static final int MIN_CELL = 12;

  /** What a board of nine needs of each of three zones. */
  private static final int MIN_OF_A_ZONE = 3;

  private final Directory directory;
  private final LoadIndex loads;

  CellAssignment(Directory directory, LoadIndex loads) {
    this.directory = directory;
    this.loads = loads;
  }

  /** Seats an active server in the cell that has the fewest of its zone, and then the most work. */
  void join(FleetPosition seat) {
    String zone = seat.server().zone();
    int id =
        loads.lightestFirst().stream()
            .min(
                Comparator.<Cell>comparingInt(cell -> cell.inZone(zone).size())
                    .thenComparingDouble(cell -> -cell.replicasPerServer())
                    .thenComparingInt(Cell::size))
            .map(cell -> cell.id)
            .orElse(0);
    directory.put(seat.inCell(id));
    Cell cell = requireNonNull(loads.of(seat.id()).cell);
    if (cell.size() > MAX_CELL) {
      split(cell);
    }
  }

  /** Records a server that is no longer active, and mends the cell that it leaves. */
  void leave(FleetPosition seat) {
    Cell cell = loads.of(seat.id()).cell;
    directory.put(seat.inCell(FleetPosition.NONE));
    if (cell == null || loads.lightestFirst().size() < 2) {
      return;
    }
    if (cell.size() < MIN_CELL) {
      List<FleetPosition> rest = cell.members().stream().map(this::seatOf).toList();
      rest.forEach(each -> directory.put(each.inCell(FleetPosition.NONE)));
      rest.forEach(this::join);
    } else {
      borrow(cell, seat.server().zone());
    }
  }

  /** Deals the servers out in turn, so that both halves get half of each zone and of the load. */
  private void split(Cell cell) {
    List<Load> members =
        cell.members().stream()
            .sorted(
                Comparator.<Load, String>comparing(load -> load.zone)
                    .thenComparingInt(load -> load.replicas))
            .toList();
    int other = loads.unusedCellId();
    for (int i = 1; i < members.size(); i += 2) {
      directory.put(seatOf(members.get(i)).inCell(other));
    }
  }

  private void borrow(Cell poor, String zone) {
    int has = poor.inZone(zone).size();
    List<Load> richest =
        Collections.max(
            loads.lightestFirst().stream().map(cell -> cell.inZone(zone)).toList(),
            Comparator.comparingInt(List::size));
    if (has < MIN_OF_A_ZONE && richest.size() > has + 1) {
      Load lightest = Collections.min(richest, Comparator.comparingInt(load -> load.replicas));
      directory.put(seatOf(lightest).inCell(poor.id));
    }
  }

  private FleetPosition seatOf(Load load) {
    return requireNonNull(directory.seat(load.id));
  }
}
