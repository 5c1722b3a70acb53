package tessera.board;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;

/**
 * The clients that a board remembers, by name and by expiry.
 *
 * <p>Nearly every edit puts off its client's expiry, and the queue is not told. A client stays
 * filed under the old one until that comes up, about ten minutes on, and is filed again then.
 */
final class Clients {
  private record Filed(long millis, ClientOutcomes client) {}

  private static final Comparator<Filed> SOONEST_FIRST = Comparator.comparingLong(Filed::millis);

  private final Map<String, ClientOutcomes> byName = new LinkedHashMap<>();
  private final PriorityQueue<Filed> byExpiry = new PriorityQueue<>(1, SOONEST_FIRST);

  /** No client expires before this. */
  private long soonestMillis = Long.MAX_VALUE;

  @Nullable ClientOutcomes find(EditId id) {
    return byName.get(ClientOutcomes.nameIn(id));
  }

  void add(ClientOutcomes client) {
    byName.put(client.name(), client);
    byExpiry.add(new Filed(client.expiryMillis(), client));
    soonestMillis = Math.min(soonestMillis, client.expiryMillis());
  }

  /** In the order of their coming, which is the same on every replica. */
  Collection<ClientOutcomes> all() {
    return byName.values();
  }

  int size() {
    return byName.size();
  }

  long soonestExpiryMillis() {
    while (!byExpiry.isEmpty()
        && byExpiry.element().millis() < byExpiry.element().client().expiryMillis()) {
      ClientOutcomes client = byExpiry.remove().client();
      byExpiry.add(new Filed(client.expiryMillis(), client));
    }
    soonestMillis = byExpiry.isEmpty() ? Long.MAX_VALUE : byExpiry.element().millis();
    return soonestMillis;
  }

  /** Forgets the clients that expire below the horizon, and says how many outcomes they had. */
  int forgetBelow(long horizonMillis) {
    int outcomes = 0;
    while (soonestMillis < horizonMillis && soonestExpiryMillis() < horizonMillis) {
      ClientOutcomes client = byExpiry.remove().client();
      byName.remove(client.name());
      outcomes += client.size();
    }
    return outcomes;
  }
}
