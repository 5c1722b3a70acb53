package tessera.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardSpec;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;

/**
 * The backup state of one board: its copy, the edits read since, and the position of the cut. Only
 * the multi-board edits are kept in memory.
 */
final class BoardBackup {
  /** A multi-board edit, identified in the same way on all its boards. */
  record Move(EditId id, List<String> boards) {
    static Move of(Event.Edit edit) {
      return new Move(
          new EditId(edit.subject(), edit.client(), edit.n()),
          Stream.concat(Stream.of(edit.board()), edit.with().stream()).sorted().toList());
    }
  }

  private record Applied(Move move, long seq) {}

  private final Map<Move, Long> seqs = new HashMap<>();
  private final ArrayDeque<Applied> beyondCut = new ArrayDeque<>(0);
  private final List<Integer> records = new ArrayList<>(2);
  private BoardSpec spec;
  private long copySeq;
  private StateHash copyHash = StateHash.ZERO;
  private long readSeq;
  private long aimSeq;
  private long cutSeq;
  private Answer.@Nullable Marked mark;

  BoardBackup(BoardSpec spec) {
    this.spec = spec;
  }

  String name() {
    return spec.name();
  }

  /** A list has a kept copy's app only once its server has read the copy through. */
  boolean lacksApp() {
    return spec.app().isEmpty();
  }

  BoardBackup listedAgainAs(BoardSpec listed) {
    spec = lacksApp() ? listed : spec;
    return this;
  }

  /** Returns an empty state for the same board, as if it had never been copied. */
  BoardBackup afresh() {
    return new BoardBackup(spec);
  }

  boolean isCopied() {
    return !records.isEmpty();
  }

  /** With {@code readsAll}, the edits that made the copy are to be read as well. */
  void onCopied(Event.Snapshot copy, int record, boolean readsAll) {
    records.add(record);
    copySeq = copy.seq();
    copyHash = copy.hash();
    cutSeq = copySeq;
    readSeq = readsAll ? 0 : copySeq;
  }

  /**
   * Records a mark. Returns false if its hash contradicts the copy, which means that one of the two
   * replicas has diverged.
   */
  boolean onMarked(Answer.Marked latest) {
    mark = latest;
    return !isCopied() || latest.seq() != copySeq || latest.hash().equals(copyHash);
  }

  long markSeq() {
    return mark == null ? 0 : mark.seq();
  }

  /** Fixes the latest mark as the position that the cut must reach, regardless of later marks. */
  void aimAtMark() {
    aimSeq = markSeq();
  }

  long aimSeq() {
    return aimSeq;
  }

  boolean hasEditsToRead() {
    return readSeq < aimSeq;
  }

  long readSeq() {
    return readSeq;
  }

  /**
   * Notes that the board's first edit follows this {@code seq}. Returns false if the copy is from
   * before it, because a loss has been accepted since.
   */
  boolean onStartsAt(long seq) {
    readSeq = seq;
    return copySeq >= seq;
  }

  void onRead(List<Event.Edit> edits, int record) {
    records.add(record);
    for (Event.Edit edit : edits) {
      readSeq = edit.seq();
      if (!edit.with().isEmpty()) {
        Move move = Move.of(edit);
        seqs.put(move, edit.seq());
        beyondCut.add(new Applied(move, edit.seq()));
      }
    }
  }

  boolean hasRead(Move move) {
    return seqs.containsKey(move);
  }

  /** Advances the cut past a move that has been read, and returns the moves that enter the cut. */
  List<Move> cutAfter(Move move) {
    return cutAt(requireNonNull(seqs.get(move)));
  }

  /**
   * Advances the cut to a {@code seq} that has been read, and returns the moves that enter the cut.
   */
  List<Move> cutAt(long seq) {
    cutSeq = Math.max(cutSeq, seq);
    var entered = new ArrayList<Move>();
    while (!beyondCut.isEmpty() && beyondCut.getFirst().seq() <= cutSeq) {
      entered.add(beyondCut.removeFirst().move());
    }
    return entered;
  }

  /**
   * Returns the manifest entry. The cut never passes the latest mark, so that mark's deduplication
   * watermarks cover every edit in the cut.
   */
  BackupManifest.Entry toEntry() {
    return new BackupManifest.Entry(
        spec, cutSeq, requireNonNull(mark).judged(), List.copyOf(records));
  }
}
