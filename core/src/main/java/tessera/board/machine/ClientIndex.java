package tessera.board.machine;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;

/**
 * The clients that a board remembers, by name and by the tick of their latest outcome.
 *
 * <p>Nearly every edit changes that tick, and the queue is not told. A client stays filed under the
 * old one until that comes up, about ten minutes on, and is filed again then.
 */
final class ClientIndex {
  private record Filed(long tick, ClientOutcomes client) {}

  /** The name breaks ties, since a queue that was built from a snapshot has another layout. */
  private static final Comparator<Filed> OLDEST_FIRST =
      Comparator.comparingLong(Filed::tick).thenComparing(filed -> filed.client().name());

  private final Map<String, ClientOutcomes> byName = new LinkedHashMap<>();
  private final PriorityQueue<Filed> byAge = new PriorityQueue<>(1, OLDEST_FIRST);

  /** No client's latest outcome is older than this. */
  private long oldestTick = Long.MAX_VALUE;

  @Nullable ClientOutcomes find(EditId id) {
    return byName.get(ClientOutcomes.nameIn(id));
  }

  void add(ClientOutcomes client) {
    byName.put(client.name(), client);
    byAge.add(new Filed(client.lastTick(), client));
    oldestTick = Math.min(oldestTick, client.lastTick());
  }

  /** In the order of their coming, which is the same on every replica. */
  Collection<ClientOutcomes> all() {
    return byName.values();
  }

  int size() {
    return byName.size();
  }

  long oldestTick() {
    while (!byAge.isEmpty() && byAge.element().tick() < byAge.element().client().lastTick()) {
      ClientOutcomes client = byAge.remove().client();
      byAge.add(new Filed(client.lastTick(), client));
    }
    oldestTick = byAge.isEmpty() ? Long.MAX_VALUE : byAge.element().tick();
    return oldestTick;
  }

  /** Removes the client that has been silent longest, if it has been so since before this tick. */
  @Nullable ClientOutcomes pollOlderThan(long tick) {
    if (oldestTick >= tick || oldestTick() >= tick) {
      return null;
    }
    ClientOutcomes client = byAge.remove().client();
    byName.remove(client.name());
    return client;
  }
}
