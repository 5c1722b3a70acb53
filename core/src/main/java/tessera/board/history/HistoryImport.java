package tessera.board.history;

import java.util.List;
import tessera.archive.Archive;
import tessera.archive.ArchiveStream;
import tessera.archive.EntryPage;
import tessera.log.Log;

/**
 * Moves one replica's {@link LoggedHistory} into the archive, after an upgrade. Until all of it is
 * on disk there, the log keeps its segments and serves the reads, and a restart begins again.
 */
final class HistoryImport {
  private final LoggedHistory source;
  private final ArchiveStream stream;
  private final Archive archive;
  private final Runnable releaseSegments;

  /** The last ordinal to import. A replay gives the archive all later ones. */
  private long last;

  private final boolean isFirstTry;
  private boolean isOver;

  HistoryImport(LoggedHistory source, ArchiveStream stream, Archive archive, Log log) {
    this.source = source;
    this.stream = stream;
    this.archive = archive;
    this.isFirstTry = stream.isBlank();
    this.releaseSegments = log.keepAllSegments();
    this.last = source.lastInFullBatches();
  }

  LoggedHistory source() {
    return source;
  }

  /** Is told of the checkpoint from which the replica has started. */
  void onRestored(long ordinal) {
    last = Math.max(last, Math.min(ordinal, source.last()));
  }

  boolean covers(long ordinal) {
    return ordinal <= last && !isOver;
  }

  /** Adds some edits to the page, and later calls back whether the log had the next one. */
  void read(EntryPage page, Runnable ifFound, Runnable ifLacking) {
    long after = page.last();
    source.read(
        after,
        Math.min(last, page.end()),
        found -> {
          found.entries().forEach(page::offer);
          (page.last() > after ? ifFound : ifLacking).run();
        });
  }

  /**
   * Runs the import.
   *
   * @param onRead is called when the log has been read, so that the next import can begin
   * @param onOver is called when all is on disk, unless the import was cancelled
   */
  void run(Runnable onRead, Runnable onOver) {
    if (isFirstTry && !stream.missing().contains(1)) {
      stream.raiseFloor(Math.min(last, source.after())); // The earlier release had let these go.
    }
    take(new LoggedHistory.Found(List.of(), Math.min(last, source.after())), onRead, onOver);
  }

  private void take(LoggedHistory.Found found, Runnable onRead, Runnable onOver) {
    if (isOver) {
      onRead.run();
      return;
    }
    stream.supply(found.entries());
    if (found.last() < last) {
      archive.afterRoom(() -> source.read(found.last(), last, next -> take(next, onRead, onOver)));
      return;
    }
    archive.afterWritten(
        () -> {
          if (!isOver) {
            stream.reduceLedger();
            cancel();
            onOver.run();
          }
        });
    archive.hurry();
    onRead.run();
  }

  void cancel() {
    if (!isOver) {
      isOver = true;
      source.eraseCopies();
      releaseSegments.run();
      archive.surveySoon();
    }
  }
}
