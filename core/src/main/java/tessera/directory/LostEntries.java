package tessera.directory;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What one server's mirror had before the directory lost edits, until it has been offered back. It
 * is bounded by the size of a mirror for each loss, and lives in memory only: the boards themselves
 * are also reported by the servers that hold them.
 */
public final class LostEntries {
  private static final int MAX_OF_A_KIND = 128;

  private final Set<ServerEntry> servers = new LinkedHashSet<>();
  private final Set<BoardEntry> boards = new LinkedHashSet<>();
  private final Set<DeletedBoard> graves = new LinkedHashSet<>();

  public void addAll(Directory former) {
    former.seats().stream()
        .filter(seat -> seat.duty() != FleetPosition.Duty.REMOVED)
        .forEach(seat -> servers.add(seat.server()));
    boards.addAll(former.boards());
    graves.addAll(former.knownGraves());
  }

  public void add(BoardEntry board) {
    boards.add(board);
  }

  /** Some of what would be news to the directory, if it is as this copy shows it. */
  public DirectoryChange.Adopt nextOffer(Directory copy) {
    return new DirectoryChange.Adopt(
        first(servers, server -> copy.seat(server.id()) == null),
        first(boards, board -> RecoveryRules.merge(copy, board) != null),
        first(graves, grave -> !copy.wasDeleted(grave.group())));
  }

  /** The directory has judged the offer. */
  public void remove(DirectoryChange.Adopt offer) {
    offer.servers().forEach(servers::remove);
    offer.boards().forEach(boards::remove);
    offer.graves().forEach(graves::remove);
  }

  /** Drops what is no news, on the way. */
  private static <T> List<T> first(Set<T> entries, Predicate<T> isNews) {
    var found = new ArrayList<T>();
    for (Iterator<T> rest = entries.iterator(); rest.hasNext() && found.size() < MAX_OF_A_KIND; ) {
      T entry = rest.next();
      if (isNews.test(entry)) {
        found.add(entry);
      } else {
        rest.remove();
      }
    }
    return found;
  }
}
