package tessera.backup;

import static tessera.backup.BackupException.expect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.HistoryItem;

/**
 * Uploads one board's history, from where its replicas have got to. It holds one page at a time.
 */
final class HistoryRestore {
  private final ClusterClient cluster;
  private final BackupArchive archive;
  private final String board;
  private final long origin;
  private final Runnable done;
  private final Iterator<Integer> records;
  private byte[] page = new byte[0];
  private long pageOffset;

  HistoryRestore(
      ClusterClient cluster, BackupArchive archive, String board, long origin, Runnable done) {
    this.cluster = cluster;
    this.archive = archive;
    this.board = board;
    this.origin = origin;
    this.done = done;
    this.records = archive.manifest().historyOf(board).records().iterator();
  }

  void sendFrom(long offset) {
    while (offset >= pageOffset + page.length) {
      if (!records.hasNext()) {
        done.run();
        return;
      }
      pageOffset += page.length;
      page = HistoryRecords.bytesIn(archive.records().apply(records.next()));
    }
    if (offset < pageOffset) {
      throw new BackupException("board " + board + " has lost a part of its upload; restore again");
    }
    int from = (int) (offset - pageOffset);
    byte[] piece =
        Arrays.copyOfRange(page, from, Math.min(page.length, from + Restore.PIECE_BYTES));
    cluster.ask(new BackupRequest.LoadHistory(board, origin, offset, piece), this::onAnswer);
  }

  /**
   * Tells whether an open board has both ends of its history. The run that opened it may have left
   * the history out, and small or lost disks may have dropped its beginning since.
   */
  static void check(
      ClusterClient cluster, BackupArchive archive, String board, Consumer<Boolean> done) {
    var records = new ArrayList<>(archive.manifest().historyOf(board).records());
    OptionalLong first = editsInFirstOf(records, archive, board).min();
    Collections.reverse(records);
    OptionalLong last = editsInFirstOf(records, archive, board).max();
    if (first.isEmpty()) {
      done.accept(true);
      return;
    }
    has(
        cluster,
        board,
        first.getAsLong(),
        hasFirst -> has(cluster, board, last.orElseThrow(), it -> done.accept(hasFirst && it)));
  }

  /** Returns the {@code seq}s in the first of these records that has any edit. */
  private static LongStream editsInFirstOf(
      List<Integer> records, BackupArchive archive, String board) {
    for (int record : records) {
      long[] seqs =
          HistoryRecords.itemsIn(archive.records().apply(record), board).stream()
              .filter(HistoryItem.Applied.class::isInstance)
              .mapToLong(HistoryItem::last)
              .toArray();
      if (seqs.length > 0) {
        return LongStream.of(seqs);
      }
    }
    return LongStream.empty();
  }

  private static void has(ClusterClient cluster, String board, long seq, Consumer<Boolean> done) {
    cluster.ask(
        new BackupRequest.ReadHistory(board, seq - 1, 1),
        answer ->
            done.accept(
                answer instanceof Answer.Edits read
                    && read.events().stream().anyMatch(edit -> edit.seq() == seq)));
  }

  private void onAnswer(Answer answer) {
    if (answer instanceof Answer.Created
        || (answer instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.MALFORMED)) {
      done.run(); // The board is open, or its servers are too old to take a history.
    } else {
      String subject = "the history of " + board + " (see --without-history)";
      sendFrom(expect(Answer.Reached.class, answer, subject).seq());
    }
  }
}
