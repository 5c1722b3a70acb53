package tessera.backup;

import static tessera.backup.BackupException.expect;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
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
  private final Consumer<Boolean> done;
  private final Iterator<Integer> records;
  private byte[] page = new byte[0];
  private long pageOffset;

  /** The callback is told whether the servers have taken the history. Earlier releases cannot. */
  HistoryRestore(
      ClusterClient cluster,
      BackupArchive archive,
      String board,
      long origin,
      Consumer<Boolean> done) {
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
        done.accept(true);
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

  /** The run that opened the board may have left out the history, so only a read can tell. */
  private void askForLastEdit() {
    List<Integer> all = archive.manifest().historyOf(board).records();
    OptionalLong last = OptionalLong.empty();
    for (int i = all.size() - 1; i >= 0 && last.isEmpty(); i--) {
      last =
          HistoryRecords.itemsIn(archive.records().apply(all.get(i)), board).stream()
              .filter(HistoryItem.Applied.class::isInstance)
              .mapToLong(HistoryItem::last)
              .max();
    }
    last.ifPresentOrElse(
        seq ->
            cluster.ask(
                new BackupRequest.ReadHistory(board, seq - 1, 1),
                answer ->
                    done.accept(answer instanceof Answer.Edits read && !read.events().isEmpty())),
        () -> done.accept(true));
  }

  private void onAnswer(Answer answer) {
    if (answer instanceof Answer.Created) {
      askForLastEdit();
    } else if (answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.MALFORMED) {
      done.accept(false);
    } else {
      String subject = "the history of " + board + " (see --without-history)";
      sendFrom(expect(Answer.Reached.class, answer, subject).seq());
    }
  }
}
