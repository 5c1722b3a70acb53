package tessera.backup;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.HistoryItem;
import tessera.api.Request;
import tessera.board.machine.BoardRefusals;

/**
 * Judges whether a backup makes another one redundant: it must have every board of the other that
 * was not deleted, and every edit that has not expired. This compares the two archives, because a
 * cluster that has lost something may not know it.
 */
public final class BackupCoverage {
  private final BackupArchive newer;
  private final Map<String, Long> seqs;
  private final Set<String> retired;
  private final Predicate<String> isDeleted;
  private final long nowMillis;

  /** The predicate is given retired names, among which are those of boards that may return. */
  public BackupCoverage(BackupArchive newer, Predicate<String> isDeleted, long nowMillis) {
    this.newer = newer;
    this.seqs =
        newer.manifest().boards().stream()
            .collect(toMap(board -> board.spec().name(), BackupManifest.Entry::seq, Math::min));
    this.retired = Set.copyOf(newer.manifest().retired());
    this.isDeleted = isDeleted;
    this.nowMillis = nowMillis;
  }

  /** Asks whether a board with a retired name was deleted, and not merely written off. */
  public static void askIfDeleted(ClusterClient cluster, String board, Consumer<Boolean> done) {
    cluster.ask(
        new BackupRequest.Mark(board),
        answer -> done.accept(BoardRefusals.saysDeleted(answer, board)));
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
        .flatMap(board -> reasonToKeep(older, staying, board.spec().name(), board.seq()).stream())
        .findFirst();
  }

  private Optional<String> reasonToKeep(
      BackupArchive older, Optional<BackupArchive> staying, String board, long olderSeq) {
    Long seq = seqs.get(board);
    if (seq == null) {
      return retired.contains(board) && isDeleted.test(board)
          ? Optional.empty()
          : Optional.of("it has board " + board + ", which the new backup lacks");
    }
    return seq < olderSeq
        ? Optional.of("it has a later state of board " + board)
        : compareHistories(older, staying, board, olderSeq);
  }

  private Optional<String> compareHistories(
      BackupArchive older, Optional<BackupArchive> staying, String board, long olderSeq) {
    int days = newer.manifest().retainDays().getOrDefault(board, Request.Retention.MAX_DAYS);
    long expiredMillis = nowMillis - Duration.ofDays(days).toMillis();
    var present = new Cursor(newer, board);
    Optional<Cursor> elsewhere = staying.map(archive -> new Cursor(archive, board));
    long lastEdit = olderSeq;
    for (var past = new Cursor(older, board); past.item != null; past.advance()) {
      HistoryItem item = past.item;
      if (item instanceof HistoryItem.Jump && item.last() == olderSeq) {
        lastEdit = item.after();
      } else if (item instanceof HistoryItem.Applied applied
          && applied.edit().timeMillis() > expiredMillis
          && !isSame(applied.edit(), present.advanceTo(item.last()))
          && elsewhere.filter(it -> isSame(applied.edit(), it.advanceTo(item.last()))).isEmpty()) {
        return Optional.of(lacking(item.last(), board));
      }
    }
    // An accepted loss takes edits out of the state too, and those never expire.
    return present.advanceTo(lastEdit) instanceof HistoryItem.Jump jump
            && jump.after() < lastEdit
            && lastEdit < jump.last()
        ? Optional.of(lacking(lastEdit, board))
        : Optional.empty();
  }

  private static boolean isSame(Event.Edit edit, @Nullable HistoryItem item) {
    return item instanceof HistoryItem.Applied other
        && other.last() == edit.seq()
        && other.edit().client().equals(edit.client())
        && other.edit().n() == edit.n()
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
