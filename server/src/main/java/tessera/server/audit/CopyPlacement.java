package tessera.server.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;
import tessera.directory.ServerEntry;

/**
 * Chooses the servers to which this one copies a journal. Rendezvous hashing makes all holders of a
 * journal prefer the same few servers, so that its copies do not spread further.
 */
record CopyPlacement(String ownZone, List<ServerEntry> candidates) {
  private static final int MAX_CANDIDATES = 30;

  /**
   * Takes the other active servers of this server's cell, as those are its neighbours already. If
   * there are too few, it takes any.
   */
  static CopyPlacement in(Directory directory, ServerId self) {
    FleetPosition own = directory.position(self);
    List<FleetPosition> others =
        directory.positions().stream()
            .filter(other -> other.isActive() && !other.isDown() && !other.id().equals(self))
            .toList();
    List<FleetPosition> near =
        others.stream().filter(other -> own != null && other.cell() == own.cell()).toList();
    return new CopyPlacement(
        own == null ? "" : own.server().zone(),
        (near.size() >= JournalReplicator.COPIES ? near : others)
            .stream().limit(MAX_CANDIDATES).map(FleetPosition::server).toList());
  }

  /** Returns the candidates, best first. A zone comes a second time only after every other zone. */
  List<ServerId> rankedFor(long journal) {
    var ranked = new ArrayList<>(candidates);
    var hasher = Hashing.xxh3_64(journal);
    ranked.sort(Comparator.comparingLong(server -> hasher.hashCharsToLong(server.id().name())));
    Map<String, Integer> taken = new HashMap<>(Map.of(ownZone, 1));
    Map<ServerId, Integer> rounds = new HashMap<>();
    ranked.forEach(server -> rounds.put(server.id(), taken.merge(server.zone(), 1, Integer::sum)));
    return ranked.stream().map(ServerEntry::id).sorted(Comparator.comparing(rounds::get)).toList();
  }
}
