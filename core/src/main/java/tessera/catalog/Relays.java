package tessera.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.Report;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;

/**
 * Chooses the servers through which a consumer's server reads the boards of each cell. A consumer's
 * boards lie all over the fleet, and one core cannot monitor hundreds of strangers. A relay asks
 * only its own neighbours.
 *
 * <p>A consumer keeps its relays, so their paths stay open and they remember where its boards are.
 */
final class Relays {
  /** In a fleet whose servers are all keepers, each reads for itself. */
  static final Relays NONE = new Relays(Map.of());

  private static final int BOARDS_PER_RELAY = 64;

  /** The second stands in for a relay that fails. */
  private static final int SERVERS_PER_RELAY = 2;

  private final Map<Integer, List<FleetPosition>> byCell;

  private Relays(Map<Integer, List<FleetPosition>> byCell) {
    this.byCell = byCell;
  }

  /** Takes each cell's servers in this zone, so that no read crosses between zones twice. */
  static Relays in(String zone, Directory whole) {
    var byCell = new HashMap<Integer, List<FleetPosition>>();
    for (FleetPosition position : whole.positions()) {
      if (position.isActive() && position.server().zone().equals(zone)) {
        byCell.computeIfAbsent(position.cell(), unused -> new ArrayList<>()).add(position);
      }
    }
    return new Relays(byCell);
  }

  /** Assigns these boards, which the selection has chosen, to relays. */
  CatalogAnswer.FeedHeads.Routes routesOf(List<HeadTable.Row> rows, BoardSelection selection) {
    var boardsIn = new HashMap<Integer, Integer>();
    if (!byCell.isEmpty()) {
      rows.forEach(row -> boardsIn.merge(row.cell(), 1, Integer::sum));
    }
    var relays = new ArrayList<List<Report.Site>>();
    var numbersIn = new HashMap<Integer, int[]>();
    byCell.forEach(
        (cell, servers) -> {
          int count =
              Math.min(
                  servers.size(),
                  -Math.floorDiv(-boardsIn.getOrDefault(cell, 0), BOARDS_PER_RELAY));
          if (count > 0) {
            numbersIn.put(
                cell, IntStream.rangeClosed(relays.size() + 1, relays.size() + count).toArray());
          }
          long first = (long) selection.part().index() * count + selection.glob().hashCode();
          for (int i = 0; i < count; i++) {
            relays.add(runningFrom(Math.floorMod(first + i, servers.size()), servers));
          }
        });
    List<Integer> numbers =
        rows.stream()
            .map(
                row -> {
                  int[] own = numbersIn.get(row.cell());
                  // The part has already used the hash's remainder.
                  return own == null ? 0 : own[(row.hash() >>> 20) % own.length];
                })
            .toList();
    return new CatalogAnswer.FeedHeads.Routes(relays, relays.isEmpty() ? List.of() : numbers);
  }

  private static List<Report.Site> runningFrom(int first, List<FleetPosition> servers) {
    return IntStream.range(first, first + servers.size())
        .mapToObj(i -> servers.get(i % servers.size()))
        .filter(position -> !position.isDown())
        .limit(SERVERS_PER_RELAY)
        .map(it -> new Report.Site(it.id(), it.server().address(), it.server().zone()))
        .toList();
  }
}
