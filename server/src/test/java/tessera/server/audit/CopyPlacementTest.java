package tessera.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.ExcerptFilter;
import tessera.directory.FleetPosition;
import tessera.directory.ServerEntry;

/**
 * A fleet that has no boards yet, in which a server knows only the keepers and its successors, and
 * none of those successors is in its cell.
 */
final class CopyPlacementTest {
  private static final int SERVERS = 800;
  private static final int CELLS = 32;
  private static final int KEEPERS = 9;

  private final List<FleetPosition> fleet =
      IntStream.range(0, SERVERS).mapToObj(CopyPlacementTest::position).toList();

  @Test
  void theKeepersHoldNoMoreJournalsThanAFewCellsWrite() {
    Map<ServerId, Integer> journalsHeld = new HashMap<>();
    for (FleetPosition author : fleet) {
      Set<ServerId> holders = new HashSet<>();
      spread(author.number(), author, holders);
      holders.forEach(holder -> journalsHeld.merge(holder, 1, Integer::sum));
      assertThat(holders.size()).isBetween(3, 2 * SERVERS / CELLS);
    }

    assertThat(journalsHeld.values()).allMatch(count -> count <= 2 * SERVERS / CELLS);
  }

  private void spread(int journal, FleetPosition holder, Set<ServerId> holders) {
    if (!holders.add(holder.id())) {
      return;
    }
    CopyPlacement placement = CopyPlacement.among(knownTo(holder), holder.id());
    if (journal == holder.number() || placement.passesOnCopies()) {
      for (ServerId next : placement.rankedFor(journal).subList(0, JournalReplicator.COPIES)) {
        spread(journal, fleet.get(Integer.parseInt(next.name())), holders);
      }
    }
  }

  private List<FleetPosition> knownTo(FleetPosition own) {
    return fleet.stream()
        .filter(
            other ->
                own.number() < KEEPERS
                    || other.number() < KEEPERS
                    || (other.number() >= own.number()
                        && other.number() <= own.number() + ExcerptFilter.SUCCESSORS))
        .toList();
  }

  private static FleetPosition position(int number) {
    var member = new Member(new ServerId("%03d".formatted(number)), 1);
    var server = new ServerEntry(member, new Address("127.0.0.1", 1 + number), "");
    return new FleetPosition(server, number, number % CELLS, FleetPosition.Duty.ACTIVE, false);
  }
}
