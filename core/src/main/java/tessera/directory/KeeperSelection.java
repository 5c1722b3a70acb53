package tessera.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import tessera.base.ServerId;

/**
 * Chooses the servers that keep the whole directory: the first to have joined in each zone, from
 * the zones in turn, so that no zone's loss takes them all.
 *
 * <p>Any set of seats that includes the keepers gives the same choice. An excerpt does.
 */
final class KeeperSelection {
  private record Candidate(FleetPosition seat, int rankInZone) {}

  private KeeperSelection() {}

  /** By number. */
  static List<ServerId> among(Collection<FleetPosition> seats, int count) {
    var inZone = new HashMap<String, Integer>();
    var candidates = new ArrayList<Candidate>();
    for (FleetPosition seat :
        seats.stream().sorted(Comparator.comparingInt(FleetPosition::number)).toList()) {
      if (seat.number() != FleetPosition.NONE) {
        candidates.add(new Candidate(seat, inZone.merge(seat.server().zone(), 1, Integer::sum)));
      }
    }
    return candidates.stream()
        .sorted(Comparator.comparingInt(Candidate::rankInZone))
        .limit(count)
        .map(Candidate::seat)
        .sorted(Comparator.comparingInt(FleetPosition::number))
        .map(FleetPosition::id)
        .toList();
  }
}
