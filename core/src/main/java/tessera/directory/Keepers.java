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
final class Keepers {
  private record Candidate(Seat seat, int rankInZone) {}

  private Keepers() {}

  /** By number. */
  static List<ServerId> among(Collection<Seat> seats, int count) {
    var inZone = new HashMap<String, Integer>();
    var candidates = new ArrayList<Candidate>();
    for (Seat seat : seats.stream().sorted(Comparator.comparingInt(Seat::number)).toList()) {
      if (seat.number() != Seat.NONE) {
        candidates.add(new Candidate(seat, inZone.merge(seat.server().zone(), 1, Integer::sum)));
      }
    }
    return candidates.stream()
        .sorted(Comparator.comparingInt(Candidate::rankInZone))
        .limit(count)
        .map(Candidate::seat)
        .sorted(Comparator.comparingInt(Seat::number))
        .map(Seat::id)
        .toList();
  }
}
