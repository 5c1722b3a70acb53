package tessera.directory;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;
import tessera.base.ClusterId;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * The rules by which the directory resumes after losing edits, and adopts the entries that servers
 * still have.
 */
record RecoveryRules(Directory directory, ServerRules servers) {
  /**
   * Starts a new era and drops every founding in progress. The lost edits may have completed such a
   * founding, abandoned it, or given its group number to another board. If it did complete, its
   * servers will offer the board for adoption.
   */
  void beginEra(Roster own, long keptSeq) {
    Era era = directory.era();
    int completeBelow = directory.nextGroup();
    for (BoardEntry board : List.copyOf(directory.boards())) {
      if (board.founding() != null) {
        directory.remove(board);
        completeBelow = era.firstGroup();
      } else if (board.isDirectory()) {
        directory.put(board.at(own).boundFor(List.of()));
      } else if (!board.target().isEmpty()) {
        directory.put(board.boundFor(List.of()));
      }
    }
    // If no edit was kept for certain, every server has something to offer.
    boolean isUnsure = directory.awaitedServers().contains(Era.UNLISTED);
    List<ServerId> unlisted = isUnsure ? List.of(Era.UNLISTED) : List.of();
    directory.setEra(
        era.succeededBy(own.era(), isUnsure ? 0 : keptSeq, completeBelow)
            .withAwaited(union(unlisted, keptStrangers())));
  }

  /** Returns the awaited servers that have no record. Only joining or a removal excuses them. */
  private List<ServerId> keptStrangers() {
    return directory.format() < Formats.KEPT_STRANGERS
        ? List.of()
        : directory.awaitedServers().stream().filter(it -> directory.position(it) == null).toList();
  }

  private static List<ServerId> union(List<ServerId> some, List<ServerId> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  /**
   * Turns an excerpt into a whole directory that denies no board, and that is bound for the server
   * which will rebuild it.
   */
  Directory widenedFor(ServerId holder) {
    Era era = directory.era().asExcerpted();
    var whole = new Directory();
    whole.adopt(
        directory.header().with(era.firstGroup(), era, directory.header().isRestoring()),
        List.of());
    directory.positions().forEach(whole::put);
    directory
        .boards()
        .forEach(it -> whole.put(it.isDirectory() ? it.boundFor(List.of(holder)) : it));
    return whole;
  }

  Optional<Rejection> recordId(DirectoryChange.RecordId record) {
    ClusterId id = record.cluster();
    if (!directory.awaitsId() || id.generation() != directory.eraNumber()) {
      return ChangeRejection.STALE.because("the directory has its id, or is in another era");
    }
    directory.setId(id);
    if (record.strangers() != null) {
      await(record.strangers());
    }
    return Optional.empty();
  }

  Optional<Rejection> endRecovery(DirectoryChange.EndRecovery end) {
    if (isOver(end.era())) {
      return ChangeRejection.STALE.because("that recovery is over");
    } else if (dropsStrangers(List.of())) {
      return ChangeRejection.STALE.because("a server without a record is still awaited");
    }
    directory.setEra(directory.era().recovered());
    return Optional.empty();
  }

  Optional<Rejection> awaitServers(DirectoryChange.AwaitServers await) {
    if (isOver(await.era())
        || (await.servers().equals(directory.awaitedServers()) && !directory.isRecovering())) {
      return ChangeRejection.STALE.because("that is known, or the recovery is over");
    } else if (directory.format() >= Formats.EXCUSED_STRANGERS
        && await.servers().stream().anyMatch(this::isExcusedStranger)) {
      return ChangeRejection.STALE.because("a server has been removed since the list was made");
    } else if (dropsStrangers(await.servers())) {
      return ChangeRejection.STALE.because("a server has been named since the list was made");
    }
    directory.setEra(directory.era().awaiting(await.servers()));
    return Optional.empty();
  }

  /** The names come with the id, so no list is complete before that. */
  private boolean dropsStrangers(List<ServerId> awaited) {
    return directory.format() >= Formats.KEPT_STRANGERS
        && (directory.awaitsId() || !awaited.containsAll(keptStrangers()));
  }

  private boolean isExcusedStranger(ServerId server) {
    return directory.position(server) == null && !directory.awaitedServers().contains(server);
  }

  Optional<Rejection> awaitStrangers(DirectoryChange.AwaitStrangers await) {
    if (isOver(await.era())) {
      return ChangeRejection.STALE.because("that recovery is over");
    }
    await(await.servers());
    return Optional.empty();
  }

  private void await(List<ServerId> strangers) {
    directory.setEra(directory.era().withAwaited(union(directory.awaitedServers(), strangers)));
  }

  private boolean isOver(int era) {
    return directory.whyIncomplete().isEmpty() || directory.era().number() != era;
  }

  Optional<Rejection> adopt(DirectoryChange.Adopt adopt) {
    boolean isNews = false;
    for (ServerEntry server : adopt.servers()) {
      isNews |= servers.register(new DirectoryChange.Register(server, 0)).isEmpty();
    }
    for (DeletedBoard deleted : adopt.graves()) {
      isNews |= recordDeletion(deleted);
      isNews |= recordDebts(deleted);
    }
    for (BoardEntry offered : adopt.boards()) {
      BoardEntry merged = merge(directory, offered);
      if (merged != null) {
        boolean isKnown = directory.boardOf(merged.group()) != null;
        directory.put(isKnown ? merged : merged.named(freeName(merged.name(), merged.group())));
        isNews = true;
      }
    }
    return isNews ? Optional.empty() : ChangeRejection.STALE.because("all that is known");
  }

  /**
   * Returns the entry that results from merging the offer into this copy, or null if nothing would
   * change.
   */
  static @Nullable BoardEntry merge(Directory copy, BoardEntry offered) {
    if (offered.isDirectory()
        || offered.founding() != null
        || !copy.isOfEarlierEra(offered.group())
        || copy.isOrphan(offered.group())) {
      return null;
    }
    BoardEntry known = copy.boardOf(offered.group());
    if (known == null) {
      return offered.boundFor(List.of());
    }
    // Once the recovery is over, an operator may have resized the board again.
    boolean hasLaterSize =
        copy.isRecovering()
            && offered.settings().isKnown()
            && (!copy.isWhole()
                || offered.replicas()
                    <= copy.positions().stream().filter(FleetPosition::isActive).count())
            && offered.roster().epoch() >= known.roster().epoch();
    var merged =
        new BoardEntry(
            known.name(),
            known.settings().isKnown() || !offered.settings().isKnown()
                ? known.settings()
                : offered.settings(),
            known.group(),
            known.roster(),
            hasLaterSize ? offered.replicas() : known.replicas(),
            known.target(),
            null,
            known.isClosing() || (offered.isClosing() && !hasIssuedEraOf(copy, known)),
            known.rate(),
            known.restoredBytes(),
            known.deleted(),
            hasLaterSize && offered.replicas() != known.replicas() ? null : known.regulars(),
            known.needsAbsentees());
    if (offered.roster().epoch() > known.roster().epoch()) {
      merged = merged.at(offered.roster());
    }
    return merged.equals(known) ? null : merged;
  }

  private boolean recordDeletion(DeletedBoard deleted) {
    GroupId group = deleted.group();
    if (group.equals(DirectoryApp.GROUP)
        || !directory.isOfEarlierEra(group)
        || directory.wasDeleted(group)) {
      return false;
    }
    BoardEntry known = directory.boardOf(group);
    if (known != null && outlives(known, deleted)) {
      return false;
    } else if (known != null) {
      directory.remove(known);
    }
    String name = known != null ? known.name() : freeName(deleted.name(), group);
    directory.deletedBoards().add(DeletedBoard.offered(name, group, deleted.sealedEra()));
    return true;
  }

  /** An excerpt, which knows of no commits, may have offered the deletion first. */
  private boolean recordDebts(DeletedBoard offered) {
    DeletedBoard known = directory.deletedBoards().withoutDebts(offered.group());
    if (offered.owed() == null
        || known == null
        || !directory.isOfEarlierEra(known.group())
        || !Objects.equals(known.sealedEra(), offered.sealedEra())) {
      return false;
    }
    directory.deletedBoards().add(known.owing(offered.owed()));
    return true;
  }

  /**
   * Whether the listed era may have gone on, because the deletion closed another one or none.
   * Before format 12 the sender sees to most of that ({@link LostEntries}).
   */
  private boolean outlives(BoardEntry known, DeletedBoard deleted) {
    return hasIssuedEraOf(directory, known)
        || (directory.format() >= Formats.SEALED_ERAS && !deleted.ends(known));
  }

  private static boolean hasIssuedEraOf(Directory copy, BoardEntry board) {
    return board.roster().decree() != null && board.roster().era() > copy.boardErasAbove();
  }

  /**
   * Returns the wanted name, or a substitute if it is taken. The board that has the name keeps it,
   * because clients may already be using that board.
   */
  private String freeName(String wanted, GroupId group) {
    String name = wanted;
    for (int attempt = 0; !isFree(name); attempt++) {
      name = BoardEntry.displacedName(attempt == 0 ? wanted : attempt + "." + wanted, group);
    }
    return name;
  }

  private boolean isFree(String name) {
    return !name.isEmpty()
        && directory.board(name) == null
        && !directory.deletedBoards().contains(name);
  }
}
