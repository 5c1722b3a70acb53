package tessera.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import tessera.base.ServerId;

/**
 * Chooses the keepers, which are the servers that hold the whole directory. It takes the
 * lowest-numbered servers of each zone in round-robin order, so that losing one zone does not lose
 * them all.
 *
 * <p>Any subset of the servers that includes the keepers gives the same result, so the choice can
 * also be computed from an excerpt.
 */
final class KeeperSelection {
  private record Candidate(FleetPosition position, int rankInZone) {}

  private KeeperSelection() {}

  /** Returns the keepers in order of their numbers. */
  static List<ServerId> among(Collection<FleetPosition> positions, int count) {
    var inZone = new HashMap<String, Integer>();
    var candidates = new ArrayList<Candidate>();
    for (FleetPosition position :
        positions.stream().sorted(Comparator.comparingInt(FleetPosition::number)).toList()) {
      if (position.number() != FleetPosition.NONE) {
        candidates.add(
            new Candidate(position, inZone.merge(position.server().zone(), 1, Integer::sum)));
      }
    }
    return candidates.stream()
        .sorted(Comparator.comparingInt(Candidate::rankInZone))
        .limit(count)
        .map(Candidate::position)
        .sorted(Comparator.comparingInt(FleetPosition::number))
        .map(FleetPosition::id)
        .toList();
  }
}
