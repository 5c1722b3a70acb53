package tessera.board.history;

import tessera.archive.Archive;
import tessera.archive.ArchiveStream;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.log.Log;

/**
 * Moves one replica's {@link LoggedHistory} into the archive, after an upgrade. Until all of it is
 * on disk there, the log keeps its segments and serves the reads, even on a full disk. After a
 * restart it takes only what the archive lacks. What the log cannot give is left to the peers.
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
    this.releaseSegments = log.keepAllSegments(unused -> {});
    this.last = source.lastInFullBatches();
    stream.holdElsewhere(last);
  }

  LoggedHistory source() {
    return source;
  }

  /** Is told of the checkpoint from which the replica has started. */
  void onRestored(long ordinal) {
    last = Math.max(last, Math.min(ordinal, source.last()));
    stream.holdElsewhere(last);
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

  /** Returns whether it is known by now which edits the archive has. */
  boolean canRun() {
    return isOver || stream.isChecked();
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
    takeAfter(0, onRead, onOver);
  }

  private void takeAfter(long after, Runnable onRead, Runnable onOver) {
    Ranges rest = stream.absent().within(Ranges.of(Math.max(after, source.after()), last));
    if (isOver) {
      onRead.run();
    } else if (rest.isEmpty()) {
      finish(onRead, onOver);
    } else {
      Ranges.Range next = rest.ranges().get(0);
      source.read(
          next.after(),
          next.last(),
          found -> {
            if (!isOver) {
              stream.supply(found.entries());
            }
            archive.afterRoom(() -> takeAfter(found.last(), onRead, onOver));
          });
    }
  }

  private void finish(Runnable onRead, Runnable onOver) {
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
      stream.holdElsewhere(0);
    }
  }
}
