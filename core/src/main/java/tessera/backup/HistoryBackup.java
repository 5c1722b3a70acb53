package tessera.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BackupRequest.ReadHistory;
import tessera.api.Event;
import tessera.api.HistoryGaps;
import tessera.api.HistoryItem;
import tessera.api.Report;
import tessera.board.machine.BoardRefusals;
import tessera.routing.RoutingRefusals;

/** Saves one board's history up to its cut, a page at a time. No answer makes it fail a backup. */
final class HistoryBackup {
  /** A history that is not whole has left out nothing if the cluster itself lacks the rest. */
  record Result(BackupManifest.History history, boolean hasLeftOut) {}

  private final ClusterClient cluster;
  private final String board;
  private final long cutSeq;
  private final ToIntFunction<byte[]> archive;
  private final Consumer<Result> done;
  private final List<Integer> records = new ArrayList<>();

  /** Whether the cluster may have edits that were passed over. */
  private boolean isInDoubt;

  private boolean hasLoss;
  private long lastSaved;

  HistoryBackup(
      ClusterClient cluster,
      String board,
      long cutSeq,
      ToIntFunction<byte[]> archive,
      Consumer<Result> done) {
    this.cluster = cluster;
    this.board = board;
    this.cutSeq = cutSeq;
    this.archive = archive;
    this.done = done;
  }

  void readAfter(long seq) {
    if (seq >= cutSeq) {
      finish(true);
      return;
    }
    cluster.ask(
        new ReadHistory(board, seq, (int) Math.min(ReadHistory.MAX_EDITS, cutSeq - seq)),
        answer -> {
          if (answer instanceof Answer.Edits page) {
            var edits = page.events().stream().filter(it -> it.seq() <= cutSeq).toList();
            onPage(seq, edits, page.bases());
          } else if (isGone(answer)) {
            hasLoss |= HistoryGaps.isLoss(answer);
            onGap(seq, HistoryGaps.endOf(answer));
          } else {
            onFailure(answer);
          }
        });
  }

  /** A page passes over a jump without a word. */
  private void onPage(long seq, List<Event.Edit> page, Map<Long, byte[]> bases) {
    if (page.isEmpty()) {
      // The cut is within the jump if a loss has taken edits since that the saved state has.
      probe(
          cutSeq,
          () -> finish(false),
          () -> {
            append(List.of(new HistoryItem.Jump(seq, cutSeq)));
            finish(true);
          });
      return;
    }
    var items = new ArrayList<HistoryItem>();
    long reached = seq;
    for (Event.Edit edit : page) {
      if (edit.seq() - 1 > reached) {
        items.add(new HistoryItem.Jump(reached, edit.seq() - 1));
      }
      items.add(new HistoryItem.Applied(edit, bases.get(edit.seq())));
      reached = edit.seq();
    }
    append(items);
    lastSaved = reached;
    readAfter(reached);
  }

  /** If expiry has overtaken this backup, what it has saved so far would leave a gap. */
  private void onGap(long seq, long end) {
    isInDoubt |= end <= seq;
    Runnable skip = end > seq ? () -> readAfter(end) : () -> guessEndOfGap(seq);
    if (records.isEmpty() || isInDoubt) {
      skip.run();
    } else {
      probe(
          lastSaved - 1,
          () -> {
            records.clear();
            skip.run();
          },
          skip);
    }
  }

  /**
   * Searches for an end that the servers have not told, as when one is silent. It may pass over
   * edits. One replica's oldest edit usually ends the gap, but another may keep older ones.
   */
  private void guessEndOfGap(long seq) {
    cluster.ask(
        new BackupRequest.Retain(board, 0),
        answer -> {
          if (answer instanceof Report.Retention kept && kept.oldestSeq() - 1 > seq) {
            long end = Math.min(cutSeq, kept.oldestSeq() - 1);
            probe(end - 1, () -> readAfter(end), () -> findEndOfGap(seq, end - 1, 1));
          } else {
            findEndOfGap(seq, cutSeq, 1);
          }
        });
  }

  /** Searches in doubling steps, so that a later gap seldom hides the edits before it. */
  private void findEndOfGap(long gone, long kept, long step) {
    if (kept - gone <= 1) {
      readAfter(kept);
      return;
    }
    long next = gone + Math.min(step, (kept - gone) / 2);
    probe(
        next,
        () -> findEndOfGap(next, kept, 2 * (next - gone)),
        () -> findEndOfGap(gone, next, step));
  }

  private void probe(long after, Runnable ifGone, Runnable ifKept) {
    cluster.ask(
        new ReadHistory(board, after, 1),
        answer -> {
          if (isGone(answer)) {
            ifGone.run();
          } else if (answer instanceof Answer.Edits) {
            ifKept.run();
          } else {
            onFailure(answer);
          }
        });
  }

  private static boolean isGone(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        ? invalid.reason() == Answer.Invalid.Reason.GONE
        : answer.equals(RoutingRefusals.historyInDoubt());
  }

  private void append(List<HistoryItem> items) {
    records.add(archive.applyAsInt(HistoryRecords.of(items)));
  }

  /** A board that is deleted or sealed, or has lost its name, serves no history any more. */
  private void onFailure(Answer answer) {
    boolean hasNone = BoardRefusals.saysPurged(answer) || answer.equals(BoardRefusals.sealed());
    finish(false, !hasNone);
  }

  private void finish(boolean isWhole) {
    finish(isWhole, !isWhole || isInDoubt);
  }

  private void finish(boolean isWhole, boolean hasLeftOut) {
    if (isWhole || !records.isEmpty()) {
      append(List.of(new HistoryItem.End(cutSeq)));
    }
    done.accept(
        new Result(
            new BackupManifest.History(List.copyOf(records), isWhole && !isInDoubt && !hasLoss),
            hasLeftOut));
  }
}
