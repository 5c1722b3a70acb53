package tessera.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.BoardHead;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Globs;
import tessera.api.SurveyMark;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;

/**
 * The outcome of one survey: a row for each board, in the order of their names.
 *
 * @param number the survey's, on this keeper
 * @param hasAllNames whether the mirror had caught up with the directory since the survey began
 * @param shrunkIn the last survey that lacked a board of the table before it, or that had none
 */
record HeadTable(
    long number,
    long begunNanos,
    List<HeadTable.Row> rows,
    boolean hasAllNames,
    long shrunkIn,
    Relays relays) {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * A search confirms its candidates one by one, and some of them may turn out to have no match.
   */
  private static final int MAX_CANDIDATES = 2 * CatalogAnswer.Matches.MAX;

  /**
   * One board.
   *
   * @param hash that of the name, by which a part selects it
   * @param cell that of its first member
   * @param word what a replica has said, unless the head is unknown
   * @param isCarriedOver whether that was in the survey before
   * @param changedIn the survey since which the head has told a feed the same
   */
  record Row(
      String board,
      int hash,
      String app,
      int cell,
      BoardHead head,
      CatalogAnswer.Surveyed.@Nullable Word word,
      boolean isCarriedOver,
      long changedIn) {
    private CatalogAnswer.Heads.Entry toEntry(Map<String, String> labels) {
      return new CatalogAnswer.Heads.Entry(board, app, head, labels);
    }

    private boolean isHitBy(int scan) {
      return word != null && !isCarriedOver && word.hits().contains(scan);
    }

    private boolean isUnsearched() {
      return !head.isOfSequencer() && !head.isDeleted();
    }

    private CatalogAnswer.Heads.Entry toUnknown() {
      return new CatalogAnswer.Heads.Entry(board, app, BoardHead.unknown(false), Map.of());
    }
  }

  @Nullable Row rowOf(String board) {
    int index = indexFrom(board);
    return index < rows.size() && rows.get(index).board.equals(board) ? rows.get(index) : null;
  }

  private int indexFrom(String name) {
    var key = new Row(name, 0, "", 0, BoardHead.unknown(false), null, false, 0);
    int index = Collections.binarySearch(rows, key, Comparator.comparing(Row::board));
    return index >= 0 ? index : -index - 1;
  }

  /** The test is tried first, since it takes less time than the globs. */
  private Iterable<Row> select(BoardSelection selection, String after, Predicate<Row> test) {
    String prefix = selection.prefix();
    int from = indexFrom(after.compareTo(prefix) >= 0 ? after + Character.MIN_VALUE : prefix);
    int to = Math.max(from, indexFrom(prefix + Character.MAX_VALUE));
    Predicate<String> isSelected = selection.matcher();
    return () ->
        rows.subList(from, to).stream()
            .filter(row -> test.test(row) && isSelected.test(row.board))
            .iterator();
  }

  boolean lacksHeads() {
    return rows.stream().anyMatch(row -> !row.head.isKnown());
  }

  CatalogAnswer.Heads heads(BoardSelection selection, boolean isFresh) {
    return headsOf(partOf(selection), isFresh);
  }

  private List<Row> partOf(BoardSelection selection) {
    var part = new ArrayList<Row>();
    select(selection, "", row -> selection.part().includes(row.hash)).forEach(part::add);
    return part;
  }

  /** A feed learns the app from the board. */
  private CatalogAnswer.Heads headsOf(List<Row> part, boolean isFresh) {
    List<CatalogAnswer.Heads.Entry> entries =
        part.stream()
            .map(row -> new CatalogAnswer.Heads.Entry(row.board, "", row.head, Map.of()))
            .toList();
    return new CatalogAnswer.Heads(entries, "", isFresh, hasAllNames);
  }

  /** The mark must be this keeper's. */
  CatalogAnswer.FeedHeads follow(CatalogRequest.FollowHeads request, SurveyMark mark) {
    BoardSelection selection = request.selection();
    boolean isOmitted =
        request.mayOmit()
            && shrunkIn <= mark.seen()
            && !select(selection, "", row -> row.changedIn > mark.seen()).iterator().hasNext();
    List<Row> part = isOmitted ? List.of() : partOf(selection);
    return new CatalogAnswer.FeedHeads(
        headsOf(part, number > mark.since()),
        relays.routesOf(part, selection),
        new SurveyMark(mark.keeper(), mark.since(), number),
        isOmitted);
  }

  /** Boards are counted in the directory, which knows of those made since the survey. */
  CatalogAnswer.Sums sums(CatalogRequest.SumHeads request, Directory whole) {
    var sums = new ArrayList<CatalogAnswer.Sums.Sum>();
    for (String glob : request.globs()) {
      long boards = 0;
      long bytes = 0;
      long unavailable = 0;
      for (BoardEntry entry : withPrefix(Globs.prefixOf(glob), whole)) {
        if (Globs.matches(glob, entry.name()) && !entry.group().equals(DirectoryApp.GROUP)) {
          Row row = rowOf(entry.name());
          boards++;
          bytes += row == null ? 0 : row.head.bytes();
          unavailable += row != null && !row.head.isKnown() ? 1 : 0;
        }
      }
      sums.add(new CatalogAnswer.Sums.Sum(boards, bytes, unavailable));
    }
    return new CatalogAnswer.Sums(sums, whole.board(request.board()) != null);
  }

  /** A stream would first count all boards after the prefix. */
  private static List<BoardEntry> withPrefix(String prefix, Directory whole) {
    var found = new ArrayList<BoardEntry>();
    Optional.ofNullable(whole.board(prefix)).ifPresent(found::add);
    for (BoardEntry entry : whole.boardsAfter(prefix)) {
      if (!entry.name().startsWith(prefix)) {
        break;
      }
      found.add(entry);
    }
    return found;
  }

  /** A board whose head or labels are unknown is listed as such, whatever its labels may be. */
  CatalogAnswer.Heads page(CatalogRequest.ListBoards request, LabelCache cache) {
    var entries = new ArrayList<CatalogAnswer.Heads.Entry>();
    long bytes = 0;
    for (Row row : select(request.selection(), request.after(), any -> true)) {
      Map<String, String> labels = row.word == null ? null : cache.labelsOf(row.word);
      if ((row.head.isDeleted() && !request.includesDeleted())
          || (labels != null && !hasAll(labels, request.labels()))) {
        continue;
      } else if (entries.size() == request.limit() || bytes > MAX_PAGE_BYTES) {
        return new CatalogAnswer.Heads(
            entries, entries.get(entries.size() - 1).board(), false, hasAllNames);
      }
      CatalogAnswer.Heads.Entry entry = labels == null ? row.toUnknown() : row.toEntry(labels);
      entries.add(entry);
      bytes += entry.bytes();
    }
    return new CatalogAnswer.Heads(entries, "", false, hasAllNames);
  }

  private static boolean hasAll(Map<String, String> labels, List<String> wanted) {
    return wanted.stream()
        .allMatch(
            text ->
                labels.entrySet().stream()
                    .anyMatch(it -> text.equals(it.getKey() + ':' + it.getValue())));
  }

  CatalogAnswer.Heads candidates(BoardSelection selection, int scan) {
    var entries = new ArrayList<CatalogAnswer.Heads.Entry>();
    int hits = 0;
    for (Row row : select(selection, "", it -> it.isHitBy(scan) || it.isUnsearched())) {
      if (row.isHitBy(scan)) {
        entries.add(row.toEntry(Map.of()));
        if (++hits == MAX_CANDIDATES) {
          return new CatalogAnswer.Heads(entries, row.board, true, hasAllNames);
        }
      } else {
        entries.add(row.toUnknown());
      }
    }
    return new CatalogAnswer.Heads(entries, "", true, hasAllNames);
  }
}
