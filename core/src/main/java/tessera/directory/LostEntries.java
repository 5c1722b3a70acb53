package tessera.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.base.Formats;
import tessera.group.api.GroupId;

/**
 * The entries that one server's mirror held before the directory lost edits, kept until they have
 * been offered back to it. Each loss adds at most one mirror's worth. They are kept only in memory,
 * because that mirror stays on the disk meanwhile.
 */
public final class LostEntries {
  private static final int MAX_OF_A_KIND = 128;

  private final Set<ServerEntry> servers = new LinkedHashSet<>();
  private final Set<BoardEntry> boards = new LinkedHashSet<>();
  private final Set<DeletedBoard> graves = new LinkedHashSet<>();

  /** The purged deciders with what they owe. Each may fill a whole offer. */
  private final Set<DeletedBoard> debtors = new LinkedHashSet<>();

  /** Only its replicas can tell whether such a board was founded. */
  private final Map<GroupId, BoardSettings> ofFoundings = new HashMap<>();

  public void addAll(Directory former) {
    former.positions().stream()
        .filter(position -> position.duty() != FleetPosition.Duty.REMOVED)
        .forEach(position -> servers.add(position.server()));
    // An order to delete may never have reached its board. One that has is offered by the replicas.
    former.boards().forEach(board -> boards.add(board.withClosing(false)));
    former.boards().stream()
        .filter(board -> board.founding() != null)
        .forEach(board -> ofFoundings.put(board.group(), board.settings()));
    graves.addAll(former.knownDeletedBoards());
    former.deletedBoards().all().stream().filter(it -> it.owed() != null).forEach(debtors::add);
  }

  /** Returns the settings of a board that the mirror showed as being founded. */
  public Optional<BoardSettings> settingsOfFounding(GroupId group) {
    return Optional.ofNullable(ofFoundings.get(group));
  }

  public void add(BoardEntry board) {
    boards.add(board);
  }

  /**
   * Returns a batch of the entries that are missing or outdated in the given copy of the directory.
   */
  public DirectoryChange.Adopt nextOffer(Directory copy) {
    if (copy.format() >= Formats.OFFERED_COMMITS) {
      List<DeletedBoard> owing = first(debtors, it -> copy.owedBy(it.name()).isEmpty());
      if (!owing.isEmpty()) {
        return new DirectoryChange.Adopt(List.of(), List.of(), List.of(owing.get(0)));
      }
    }
    return new DirectoryChange.Adopt(
        first(servers, server -> copy.position(server.id()) == null),
        first(boards, board -> RecoveryRules.merge(copy, board) != null),
        first(graves, grave -> !copy.wasDeleted(grave.group()) && mayOffer(grave, copy)));
  }

  /**
   * Before format 12 the directory believes any offered deletion. A server that comes after the
   * recovery may have it from another side, which never reached the board.
   */
  private static boolean mayOffer(DeletedBoard grave, Directory copy) {
    return copy.format() >= Formats.SEALED_ERAS
        || copy.isRecovering()
        || (copy.isWhole() && copy.boardOf(grave.group()) == null);
  }

  /** Discards the entries of an offer that the directory has processed. */
  public void remove(DirectoryChange.Adopt offer) {
    offer.servers().forEach(servers::remove);
    offer.boards().forEach(boards::remove);
    offer.graves().forEach(graves::remove);
    offer.graves().forEach(debtors::remove);
  }

  /**
   * Returns the first few entries that the directory needs, discarding any others that it passes.
   */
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
