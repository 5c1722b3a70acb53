package tessera.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.BoardHead;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer.Surveyed.Word;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;
import tessera.guard.GuardedApp;

/**
 * Joins a survey's words with the directory's boards, in slices, since a fleet has tens of
 * thousands. Boards that are being founded are left out, and so are those that can only be read.
 */
final class HeadRows {
  private static final int SLICE = 256;

  private final List<HeadTable.Row> rows = new ArrayList<>();

  private final Directory directory;
  private final Iterator<Word> words;
  private final long number;
  private final @Nullable HeadTable last;
  private final boolean isLastRecent;
  private final LabelCache labels;
  private final Map<Integer, Word> byGroup;

  /** These words tell only their boards' sizes. */
  private final Map<Integer, Word> ofStalled = new HashMap<>();

  /** The groups for which two replicas claim to be the sequencer. */
  private final Set<Integer> disputed = new HashSet<>();

  private String after = "";

  /** The first row of the last table that the join has not passed. */
  private int lastIndex;

  private int keptRows;

  /**
   * A last table that is recent stands in for a board that is silent once, as while its token
   * passes.
   */
  HeadRows(
      Directory directory,
      List<Word> words,
      long number,
      @Nullable HeadTable last,
      boolean isLastRecent,
      LabelCache labels) {
    this.directory = directory;
    this.words = words.iterator();
    this.number = number;
    this.last = last;
    this.isLastRecent = isLastRecent;
    this.labels = labels;
    this.byGroup = new HashMap<>(2 * words.size());
  }

  /** Returns whether more remains to be done. */
  boolean step() {
    if (words.hasNext()) {
      for (int left = 4 * SLICE; left > 0 && words.hasNext(); left--) {
        Word word = words.next();
        labels.learnFrom(word);
        (word.head().isKnown() ? byGroup : ofStalled).merge(word.group(), word, this::better);
      }
      return true;
    }
    Iterator<BoardEntry> boards = directory.boardsAfter(after).iterator();
    for (int left = SLICE; left > 0 && boards.hasNext(); left--) {
      BoardEntry board = boards.next();
      after = board.name();
      if (board.founding() == null && !board.isDirectory() && !board.isDisplaced()) {
        rows.add(rowOf(board));
      }
    }
    return boards.hasNext();
  }

  private Word better(Word one, Word other) {
    if (one.rosterEra() == other.rosterEra()
        && one.head().isOfSequencer()
        && other.head().isOfSequencer()) {
      disputed.add(one.group());
    }
    return BinaryOperator.maxBy(
            Comparator.comparingInt(Word::rosterEra)
                .thenComparing(it -> it.head().isOfSequencer())
                .thenComparingLong(it -> it.head().seq()))
        .apply(one, other);
  }

  private HeadTable.Row rowOf(BoardEntry board) {
    HeadTable.Row former = passTo(board.name());
    Word word = byGroup.get(board.group().number());
    if (word != null && word.rosterEra() >= board.roster().era()) {
      BoardHead head = disputed.contains(word.group()) ? word.head().unsure() : word.head();
      return rowAfter(former, board, head, word, false);
    }
    if (isLastRecent && former != null && former.head().isKnown() && !former.isCarriedOver()) {
      return rowAfter(former, board, former.head().unsure(), former.word(), true);
    }
    Word stalled = ofStalled.get(board.group().number());
    long bytes =
        Math.max(
            former == null ? 0 : former.head().bytes(),
            stalled == null ? 0 : stalled.head().bytes());
    return rowAfter(former, board, BoardHead.unknown(board.isNotedDeleted(), bytes), null, false);
  }

  /** Returns the board's row in the last table. The names must be given in their order. */
  private HeadTable.@Nullable Row passTo(String board) {
    for (; last != null && lastIndex < last.rows().size(); lastIndex++) {
      int order = last.rows().get(lastIndex).board().compareTo(board);
      if (order >= 0) {
        return order == 0 ? last.rows().get(lastIndex++) : null;
      }
    }
    return null;
  }

  private HeadTable.Row rowAfter(
      HeadTable.@Nullable Row former,
      BoardEntry board,
      BoardHead head,
      @Nullable Word word,
      boolean isCarriedOver) {
    keptRows += former == null ? 0 : 1;
    FleetPosition first = directory.position(board.roster().server(0));
    return new HeadTable.Row(
        board.name(),
        former == null ? BoardSelection.Part.hashOf(board.name()) : former.hash(),
        GuardedApp.withoutVersion(board.settings().app()),
        first == null ? FleetPosition.NONE : first.cell(),
        head,
        word,
        isCarriedOver,
        former != null && former.head().standsAs(head) ? former.changedIn() : number);
  }

  /** Ends the join. */
  HeadTable toTable(long begunNanos, boolean hasAllNames, Relays relays) {
    List<BoardEntry> writtenOff = directory.writtenOffBoards();
    for (BoardEntry board : writtenOff) {
      HeadTable.Row former = last == null ? null : last.rowOf(board.name());
      rows.add(rowAfter(former, board, BoardHead.writtenOff(board.isNotedDeleted()), null, false));
    }
    if (!writtenOff.isEmpty()) {
      rows.sort(Comparator.comparing(HeadTable.Row::board));
    }
    long shrunkIn = last != null && keptRows == last.rows().size() ? last.shrunkIn() : number;
    return new HeadTable(number, begunNanos, rows, hasAllNames, shrunkIn, relays);
  }
}
