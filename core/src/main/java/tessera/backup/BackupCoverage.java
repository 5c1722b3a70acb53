package tessera.backup;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.HistoryItem;
import tessera.api.Request;

/**
 * Judges whether a backup makes another one redundant. That takes proof: it is of the same cluster,
 * has every board of the other in the same era and at least as far on, and has every edit that has
 * not expired. This compares the two archives, because a cluster that has lost something may not
 * know it. Running hashes can only disprove, since they can be made to collide.
 */
public final class BackupCoverage {
  private final BackupArchive newer;
  private final Map<String, BackupManifest.Entry> boards;
  private final long nowMillis;

  public BackupCoverage(BackupArchive newer, long nowMillis) {
    this.newer = newer;
    this.boards =
        newer.manifest().boards().stream().collect(toMap(it -> it.spec().name(), it -> it));
    this.nowMillis = nowMillis;
  }

  public boolean isOfSameCluster(BackupArchive other) {
    return other.manifest().cluster() == newer.manifest().cluster();
  }

  /**
   * Returns why the older archive may hold the last copy of something, if it may.
   *
   * @param staying another archive of the cluster, whose edits count as saved too
   */
  public Optional<String> reasonToKeep(BackupArchive older, Optional<BackupArchive> staying) {
    if (!isOfSameCluster(older)) {
      return Optional.of("it is of another cluster");
    }
    return older.manifest().boards().stream()
        .flatMap(board -> reasonToKeep(older, staying, board).stream())
        .findFirst();
  }

  private Optional<String> reasonToKeep(
      BackupArchive older, Optional<BackupArchive> staying, BackupManifest.Entry was) {
    String board = was.spec().name();
    BackupManifest.Entry is = boards.get(board);
    Optional<BackupOrigin.Board> then = older.manifest().origin().onKnownBranch(board);
    Optional<BackupOrigin.Board> now = newer.manifest().origin().onKnownBranch(board);
    if (is == null) {
      return Optional.of("it has board " + board + ", which the new backup lacks");
    } else if (then.isEmpty() || now.isEmpty()) {
      return Optional.of("the era of board " + board + " is not known for both backups");
    } else if (!then.get().branch().equals(now.get().branch())) {
      return Optional.of("it has board " + board + " in another era, and so may have lost edits");
    } else if (is.seq() < was.seq()) {
      return Optional.of("it has a later state of board " + board);
    }
    var present = new Cursor(newer, board);
    Optional<Cursor> elsewhere = staying.map(archive -> new Cursor(archive, board));
    Predicate<Event.Edit> hasExpired = expiry(older, board, then.get(), now.get());
    for (var past = new Cursor(older, board); past.item != null; past.advance()) {
      if (past.item instanceof HistoryItem.Applied applied
          && !isSame(applied.edit(), present.advanceTo(applied.last()))
          && !hasExpired.test(applied.edit())
          && elsewhere
              .filter(it -> isSame(applied.edit(), it.advanceTo(applied.last())))
              .isEmpty()) {
        return Optional.of(lacking(applied.last(), board));
      }
    }
    boolean differs =
        is.seq() == was.seq()
            ? !newer.hashOf(is).equals(older.hashOf(was))
            : present.advanceTo(was.seq()) instanceof HistoryItem.Applied last
                && last.last() == was.seq()
                && !last.edit().hash().equals(older.hashOf(was));
    return differs
        ? Optional.of("it has another state of board " + board + " at seq " + was.seq())
        : Optional.empty();
  }

  /**
   * An age counts only if this machine's clock and the servers' agree on it. An edit's own time may
   * be absent or wrong, so it counts only if the cluster has let the edit go too.
   */
  private Predicate<Event.Edit> expiry(
      BackupArchive older, String board, BackupOrigin.Board then, BackupOrigin.Board now) {
    Duration retention = Duration.ofDays(Math.max(daysOf(older, board), daysOf(newer, board)));
    long horizon = Math.min(nowMillis, now.timeMillis()) - retention.toMillis();
    boolean hasAllThatIsLeft = newer.manifest().historyOf(board).isWhole();
    return edit ->
        edit.timeMillis() <= horizon
            && (then.timeMillis() <= horizon || (hasAllThatIsLeft && edit.timeMillis() > 0));
  }

  private static int daysOf(BackupArchive archive, String board) {
    return archive.manifest().retainDays().getOrDefault(board, Request.Retention.MAX_DAYS);
  }

  private static boolean isSame(Event.Edit edit, @Nullable HistoryItem item) {
    return item instanceof HistoryItem.Applied other
        && other.last() == edit.seq()
        && other.edit().id().equals(edit.id())
        && Arrays.equals(other.edit().opsJson(), edit.opsJson());
  }

  private static String lacking(long seq, String board) {
    return "it has edit " + seq + " of board " + board + ", which the new backup lacks";
  }

  /** Walks through one board's history, and holds one page at a time. */
  private static final class Cursor {
    private final BackupArchive archive;
    private final String board;
    private final Iterator<Integer> records;
    private Iterator<HistoryItem> page = Collections.emptyIterator();
    private @Nullable HistoryItem item;

    Cursor(BackupArchive archive, String board) {
      this.archive = archive;
      this.board = board;
      this.records = archive.manifest().historyOf(board).records().iterator();
      advance();
    }

    void advance() {
      while (!page.hasNext() && records.hasNext()) {
        page = HistoryRecords.itemsIn(archive.records().apply(records.next()), board).iterator();
      }
      item = page.hasNext() ? page.next() : null;
    }

    @Nullable HistoryItem advanceTo(long seq) {
      while (item != null && item.last() < seq) {
        advance();
      }
      return item;
    }
  }
}
