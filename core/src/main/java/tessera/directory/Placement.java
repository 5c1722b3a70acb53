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
import tessera.base.ServerId;
import tessera.group.Roster;

/**
 * Chooses rosters: servers that are up, in as many zones as there are, the least loaded first.
 *
 * <p>It runs inside the directory's state machine, so a burst of new boards is spread by the true
 * load. Servers that each chose from their mirror would all pick the same idle server.
 */
final class Placement {
  private static final class Load {
    int replicas;

    /** Rosters that this server leads, and whose ordering token it therefore holds at rest. */
    int homes;
  }

  private final Map<ServerId, Load> loads = new HashMap<>();

  /** Adds a roster to the servers' loads, or with a {@code sign} of -1 takes it off. */
  void count(Roster roster, int sign) {
    for (ServerId server : roster.servers()) {
      loadOf(server).replicas += sign;
    }
    loadOf(roster.server(0)).homes += sign;
  }

  /** Chooses from {@code servers}, which are enough. A pinned roster keeps the order given. */
  Roster choose(BoardSettings settings, Collection<ServerEntry> servers, List<ServerId> down) {
    if (!settings.pinned().isEmpty()) {
      return new Roster(settings.pinned());
    }
    Set<ServerId> avoided = new HashSet<>(down);
    var replicasByZone = new HashMap<String, Integer>();
    Comparator<ServerEntry> fittest =
        Comparator.<ServerEntry, Boolean>comparing(server -> avoided.contains(server.id()))
            .thenComparingInt(server -> replicasByZone.getOrDefault(server.zone(), 0))
            .thenComparingInt(server -> loadOf(server.id()).replicas)
            .thenComparingInt(server -> loadOf(server.id()).homes);

    var candidates = new ArrayList<>(servers);
    var chosen = new ArrayList<ServerId>();
    while (chosen.size() < settings.replicas()) {
      ServerEntry next = Collections.min(candidates, fittest);
      candidates.remove(next);
      replicasByZone.merge(next.zone(), 1, Integer::sum);
      chosen.add(next.id());
    }
    chosen.sort(
        Comparator.<ServerId, Boolean>comparing(avoided::contains)
            .thenComparingInt(server -> loadOf(server).homes));
    return new Roster(chosen);
  }

  private Load loadOf(ServerId server) {
    return loads.computeIfAbsent(server, unused -> new Load());
  }
}
