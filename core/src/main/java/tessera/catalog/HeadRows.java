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
import tessera.api.CatalogAnswer.Surveyed.Word;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.guard.GuardedApp;

/**
 * Joins a survey's words with the directory's boards, in slices, since a fleet has tens of
 * thousands. Boards that are being founded are left out, and so are those that can only be read.
 */
final class HeadRows {
  private static final int SLICE = 256;

  final List<HeadTable.Row> rows = new ArrayList<>();

  private final Directory directory;
  private final Iterator<Word> words;
  private final @Nullable HeadTable recent;
  private final LabelCache labels;
  private final Map<Integer, Word> byGroup;

  /** The groups for which two replicas claim to be the sequencer. */
  private final Set<Integer> disputed = new HashSet<>();

  private String after = "";

  /** The recent table stands in for a board that is silent once, as while its token passes. */
  HeadRows(Directory directory, List<Word> words, @Nullable HeadTable recent, LabelCache labels) {
    this.directory = directory;
    this.words = words.iterator();
    this.recent = recent;
    this.labels = labels;
    this.byGroup = new HashMap<>(2 * words.size());
  }

  /** Returns whether more remains to be done. */
  boolean step() {
    if (words.hasNext()) {
      for (int left = 4 * SLICE; left > 0 && words.hasNext(); left--) {
        Word word = words.next();
        labels.learnFrom(word);
        byGroup.merge(word.group(), word, this::better);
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
    String app = GuardedApp.withoutVersion(board.settings().app());
    Word word = byGroup.get(board.group().number());
    if (word != null && word.rosterEra() >= board.roster().era()) {
      BoardHead head = disputed.contains(word.group()) ? word.head().unsure() : word.head();
      return new HeadTable.Row(board.name(), app, head, word, false);
    }
    HeadTable.Row former = recent == null ? null : recent.rowOf(board.name());
    return former != null && former.head().isKnown() && !former.isCarriedOver()
        ? new HeadTable.Row(board.name(), app, former.head().unsure(), former.word(), true)
        : wordless(board, BoardHead.unknown(board.isNotedDeleted()));
  }

  static HeadTable.Row writtenOff(BoardEntry board) {
    return wordless(board, BoardHead.writtenOff(board.isNotedDeleted()));
  }

  private static HeadTable.Row wordless(BoardEntry board, BoardHead head) {
    String app = GuardedApp.withoutVersion(board.settings().app());
    return new HeadTable.Row(board.name(), app, head, null, false);
  }
}
