package tessera.migration;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.archive.Archive;
import tessera.archive.ArchiveStream;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.log.Log;

/**
 * Moves one replica's {@link LoggedHistory} into the archive, after an upgrade. The log serves the
 * reads meanwhile, and even on a full disk keeps each segment until its edits are in packs. After a
 * restart it takes only what the archive lacks. What the log cannot read is tried again until it
 * can, a peer has supplied it, or it has expired.
 */
public final class HistoryImport {
  /** What follows a step. */
  enum Next {
    STEP,
    PAUSE,
    NOTHING
  }

  private static final Logger LOG = LoggerFactory.getLogger(HistoryImport.class);

  private final LoggedHistory source;
  private final ArchiveStream stream;
  private final Archive archive;
  private final Log log;
  private Runnable releaseSegments;

  /** The last ordinal to import. A replay gives the archive all later ones. */
  private long last;

  private boolean isScanned;
  private long lastRead;
  private boolean hasPassFailed;
  private boolean needsPeers;
  private boolean isOver;

  public HistoryImport(LoggedHistory source, ArchiveStream stream, Archive archive, Log log) {
    this.source = source;
    this.stream = stream;
    this.archive = archive;
    this.log = log;
    this.releaseSegments = log.keepSegmentsFrom(0, unused -> {});
    this.last = source.lastInFullBatches();
    archive.beginImport();
    stream.holdElsewhere(last);
  }

  public LoggedHistory source() {
    return source;
  }

  /** Is told of the checkpoint from which the replica has started. */
  public void onRestored(long ordinal) {
    last = Math.max(last, Math.min(ordinal, source.last()));
    stream.holdElsewhere(last);
  }

  public boolean covers(long ordinal) {
    return ordinal <= last && !isOver;
  }

  /** Returns whether a whole pass has left edits unread, which peers may supply from now on. */
  public boolean needsPeers() {
    return needsPeers;
  }

  /** Adds some edits to the page, and later calls back whether the log had the next one. */
  public void read(EntryPage page, Runnable ifFound, Runnable ifLacking, Runnable ifUnreadable) {
    long after = page.last();
    source.read(
        after,
        Math.min(last, page.end()),
        found -> {
          found.entries().forEach(page::offer);
          boolean isUnreadable = found.hasFailed() && stream.absent().contains(after + 1);
          (page.last() > after ? ifFound : isUnreadable ? ifUnreadable : ifLacking).run();
        });
  }

  /** Returns whether it is known by now which edits the archive has. */
  boolean canRun() {
    return isOver || stream.isChecked();
  }

  /** Returns the oldest segment that has yet to be read. */
  long nextSegment() {
    return isScanned ? source.segmentNeededAfter(lastRead) : -1;
  }

  /**
   * Scans the log, or imports a page.
   *
   * @param onOver is called when all is on disk, unless the import was cancelled
   */
  void step(Consumer<Next> done, Runnable onOver) {
    Ranges rest = stream.absent().within(Ranges.of(Math.max(lastRead, source.after()), last));
    if (isOver) {
      done.accept(Next.NOTHING);
    } else if (!isScanned) {
      source.scan(() -> onScanned(done));
    } else if (!rest.isEmpty()) {
      Ranges.Range next = rest.ranges().get(0);
      // A page that ran ahead would take room before the oldest segment can give any back.
      long end = Math.min(next.last(), source.lastOfSegmentAfter(next.after()));
      source.read(next.after(), end, found -> take(found, done));
    } else if (hasPassFailed) {
      askPeers();
      hasPassFailed = false;
      lastRead = 0;
      done.accept(Next.PAUSE);
    } else {
      archive.afterWritten(() -> finish(onOver));
      archive.hurry();
      done.accept(Next.NOTHING);
    }
  }

  private void askPeers() {
    if (!needsPeers) {
      needsPeers = true;
      LOG.warn(
          "Some history in the log of the earlier release cannot be read. The log does not shrink,"
              + " and its replica takes no snapshot, until it has been read or copied from a peer.");
      stream.want(stream.absent().within(Ranges.of(source.after(), last)));
    }
  }

  private void onScanned(Consumer<Next> done) {
    isScanned = true;
    long after = Math.min(last, source.after());
    boolean isAllAbsent = Ranges.of(0, after).minus(stream.absent()).isEmpty();
    if (!isOver && isAllAbsent && !stream.missing().contains(1)) {
      stream.raiseFloor(after); // The earlier release had let these go.
    }
    keepSegmentsFrom(nextSegment());
    done.accept(Next.STEP);
  }

  private void take(LoggedHistory.Found found, Consumer<Next> done) {
    if (!isOver) {
      stream.supply(found.entries());
    }
    lastRead = found.last();
    hasPassFailed |= found.hasFailed();
    if (!hasPassFailed) {
      long segment = nextSegment();
      archive.afterWritten(() -> keepSegmentsFrom(segment));
    }
    archive.afterRoom(() -> done.accept(Next.STEP));
  }

  private void keepSegmentsFrom(long segment) {
    if (!isOver) {
      releaseSegments.run();
      releaseSegments = log.keepSegmentsFrom(segment, unused -> {});
    }
  }

  private void finish(Runnable onOver) {
    if (!isOver) {
      stream.reduceLedger();
      cancel();
      onOver.run();
    }
  }

  public void cancel() {
    if (!isOver) {
      isOver = true;
      archive.endImport();
      source.eraseCopies();
      releaseSegments.run();
      stream.holdElsewhere(0);
    }
  }
}
