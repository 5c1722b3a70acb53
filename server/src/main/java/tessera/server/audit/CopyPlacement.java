package tessera.server.audit;

import static java.util.Comparator.comparingLong;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.directory.ExcerptFilter;
import tessera.directory.FleetPosition;
import tessera.directory.ServerEntry;

/**
 * Chooses the servers to which this one copies a journal. Rendezvous hashing makes all holders of a
 * journal prefer the same few servers, so that its copies do not spread further.
 *
 * @param passesOnCopies whether the candidates get other servers' journals too
 */
record CopyPlacement(String ownZone, List<ServerEntry> candidates, boolean passesOnCopies) {
  private static final int MAX_CANDIDATES = 30;

  /**
   * Takes the other active servers of this server's cell, as those are its neighbours already. If
   * it knows too few, it takes the servers that are numbered next, since the others that it knows
   * are the keepers. Those get no journal but its own, or copies would travel from cell to cell. A
   * drained server has no cell, and passes on all that it holds.
   */
  static CopyPlacement among(Collection<FleetPosition> known, ServerId self) {
    FleetPosition own = known.stream().filter(it -> it.id().equals(self)).findAny().orElse(null);
    List<FleetPosition> others =
        known.stream()
            .filter(other -> other.isActive() && !other.isDown() && !other.id().equals(self))
            .toList();
    List<FleetPosition> near =
        others.stream().filter(other -> own != null && other.cell() == own.cell()).toList();
    int ownNumber = own == null ? FleetPosition.NONE : own.number();
    boolean knowsCell = near.size() >= JournalReplicator.COPIES || near.equals(others);
    Stream<FleetPosition> chosen =
        knowsCell
            ? near.stream().limit(MAX_CANDIDATES)
            : others.stream()
                .sorted(comparingLong(it -> Integer.toUnsignedLong(it.number() - ownNumber)))
                .limit(ExcerptFilter.SUCCESSORS);
    return new CopyPlacement(
        own == null ? "" : own.server().zone(),
        chosen.map(FleetPosition::server).toList(),
        knowsCell || (own != null && !own.isActive()));
  }

  /** Returns the candidates, best first. A zone comes a second time only after every other zone. */
  List<ServerId> rankedFor(long journal) {
    var ranked = new ArrayList<>(candidates);
    var hasher = Hashing.xxh3_64(journal);
    ranked.sort(comparingLong(server -> hasher.hashCharsToLong(server.id().name())));
    Map<String, Integer> taken = new HashMap<>(Map.of(ownZone, 1));
    Map<ServerId, Integer> rounds = new HashMap<>();
    ranked.forEach(server -> rounds.put(server.id(), taken.merge(server.zone(), 1, Integer::sum)));
    return ranked.stream().map(ServerEntry::id).sorted(Comparator.comparing(rounds::get)).toList();
  }
}
