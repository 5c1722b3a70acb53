package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Host;

/**
 * Divides the active servers into cells. A board that is not moving has all its replicas in one
 * cell, which bounds each server's number of neighbours however large the fleet is.
 *
 * <p>Cells grow and split like the nodes of a B-tree. Each gets a similar share of every zone,
 * regardless of the order in which servers join.
 */
final class CellAssignment {
  /**
   * This is below the limit on a server's neighbours, to leave room for the directory's roster and
   * for boards that are moving.
   */
  static final int MAX_CELL = 30;

  /** A cell that shrinks below this size is dissolved, and its servers join other cells. */
  static final int MIN_CELL = 12;

  /** A board with nine replicas needs this many servers in each of three zones. */
  private static final int MIN_OF_A_ZONE = 3;

  private final Directory directory;
  private final LoadIndex loads;

  CellAssignment(Directory directory, LoadIndex loads) {
    this.directory = directory;
    this.loads = loads;
  }

  /**
   * Adds an active server to the cell with the fewest servers of its zone. Ties go to the most
   * loaded cell.
   */
  void join(FleetPosition position) {
    String zone = position.server().zone();
    int id =
        loads.lightestFirst().stream()
            .min(
                Comparator.<Cell>comparingInt(cell -> cell.inZone(zone).size())
                    .thenComparingDouble(cell -> -cell.replicasPerLane())
                    .thenComparingInt(Cell::size))
            .map(cell -> cell.id)
            .orElse(0);
    directory.put(position.inCell(id));
    Cell cell = requireNonNull(loads.hostOf(position.id()).cell);
    if (cell.size() > MAX_CELL) {
      split(cell);
    }
  }

  /** Records that a server is no longer active, and repairs the cell that it leaves. */
  void leave(FleetPosition position) {
    Cell cell = loads.hostOf(position.id()).cell;
    directory.put(position.inCell(FleetPosition.NONE));
    if (cell == null || loads.lightestFirst().size() < 2) {
      return;
    }
    if (cell.size() < MIN_CELL) {
      List<FleetPosition> rest = cell.members().stream().map(this::positionOf).toList();
      rest.forEach(each -> directory.put(each.inCell(FleetPosition.NONE)));
      rest.forEach(this::join);
    } else {
      borrow(cell, position.server().zone());
    }
  }

  /**
   * Splits a cell by taking alternate servers, so that each half gets half of each zone and of the
   * load.
   */
  private void split(Cell cell) {
    List<Host> members =
        cell.members().stream()
            .sorted(
                Comparator.<Host, String>comparing(host -> host.zone)
                    .thenComparingInt(host -> host.replicas))
            .toList();
    int other = loads.unusedCellId();
    for (int i = 1; i < members.size(); i += 2) {
      directory.put(positionOf(members.get(i)).inCell(other));
    }
  }

  private void borrow(Cell poor, String zone) {
    int has = poor.inZone(zone).size();
    List<Host> richest =
        Collections.max(
            loads.lightestFirst().stream().map(cell -> cell.inZone(zone)).toList(),
            Comparator.comparingInt(List::size));
    if (has < MIN_OF_A_ZONE && richest.size() > has + 1) {
      Host lightest = Collections.min(richest, Comparator.comparingInt(host -> host.replicas));
      directory.put(positionOf(lightest).inCell(poor.id));
    }
  }

  private FleetPosition positionOf(Host host) {
    return requireNonNull(directory.position(host.id));
  }
}
