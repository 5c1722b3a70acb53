package tessera.board.machine;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;

/**
 * Indexes the clients that a board remembers, by name and by the tick of their latest outcome.
 *
 * <p>Nearly every edit changes that tick, so the priority queue is updated lazily. A client stays
 * queued under its old tick until that reaches the head, about ten minutes later, and is then
 * requeued.
 */
final class ClientIndex {
  private record Queued(long tick, ClientOutcomes client) {}

  /** The name breaks ties, since a queue that was built from a snapshot has another layout. */
  private static final Comparator<Queued> OLDEST_FIRST =
      Comparator.comparingLong(Queued::tick).thenComparing(queued -> queued.client().name().text());

  private final Map<ClientName, ClientOutcomes> byName = new LinkedHashMap<>();
  private final PriorityQueue<Queued> byAge = new PriorityQueue<>(1, OLDEST_FIRST);

  /** No client's latest outcome is older than this. */
  private long oldestTick = Long.MAX_VALUE;

  @Nullable ClientOutcomes find(EditId id) {
    return find(ClientName.of(id));
  }

  @Nullable ClientOutcomes find(ClientName name) {
    return byName.get(name);
  }

  void add(ClientOutcomes client) {
    byName.put(client.name(), client);
    byAge.add(new Queued(client.lastTick(), client));
    oldestTick = Math.min(oldestTick, client.lastTick());
  }

  /** Returns the clients in insertion order, which is the same on every replica. */
  Collection<ClientOutcomes> all() {
    return byName.values();
  }

  int size() {
    return byName.size();
  }

  long oldestTick() {
    while (!byAge.isEmpty() && byAge.element().tick() < byAge.element().client().lastTick()) {
      ClientOutcomes client = byAge.remove().client();
      byAge.add(new Queued(client.lastTick(), client));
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
