package tessera.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Divides servers into batches within which no two share a board, by greedy graph colouring. Boards
 * lie within cells, so a fleet of any size needs about as many batches as a cell has servers.
 */
public final class RestartBatches {
  /** The others take over a batch's clients, so it has at most this fraction of the servers. */
  private static final int MIN_BATCHES = 10;

  private RestartBatches() {}

  /** Each element of {@code boards} names the servers that hold a board or are to receive it. */
  public static List<Set<String>> of(Collection<String> servers, Stream<List<String>> boards) {
    Map<String, Set<String>> neighbours = new HashMap<>();
    boards.forEach(
        holders ->
            holders.forEach(
                it -> neighbours.computeIfAbsent(it, unused -> new HashSet<>()).addAll(holders)));
    Comparator<String> byNeighbours =
        Comparator.comparingInt(it -> -neighbours.getOrDefault(it, Set.of()).size());
    int maxSize = Math.max(1, servers.size() / MIN_BATCHES);
    var batches = new ArrayList<Set<String>>();
    for (String server : servers.stream().sorted(byNeighbours).toList()) {
      Set<String> excluded = neighbours.getOrDefault(server, Set.of());
      batches.stream()
          .filter(batch -> batch.size() < maxSize && Collections.disjoint(excluded, batch))
          .min(Comparator.comparingInt(Set::size))
          .ifPresentOrElse(
              batch -> batch.add(server), () -> batches.add(new TreeSet<>(Set.of(server))));
    }
    return batches;
  }
}
