package tessera.log;

import static tessera.base.Invariants.invariant;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/**
 * Creates and deletes the log's consecutive segments. Some are always preallocated, so that a full
 * disk is detected while there is still a reserve for view changes and checkpoints. The reserve
 * grows to the room that it would take to free every segment in turn ({@link MoveCosts}).
 */
final class SegmentAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentAllocator.class);

  /** The reserve counts against the log's budget, and grows to at most this fraction of it. */
  private static final int BUDGET_PER_RESERVE = 4;

  private final Disk disk;
  private final int segmentBytes;
  private final byte[] trailer;
  private final LogSettings settings;
  private final MoveSurvey survey;
  private final Runnable onCreationEnded;
  private final Clock clock;
  private final Clock.Timer retry;
  private long oldest;
  private long reached;
  private long end;
  private long spareSegments;

  /** How much of the reserve has ever been complete. The rest has only just come to be wanted. */
  private long heldSegments;

  private long allMovesBytes;
  private long evacuationBytes;
  private long shrinkingBytes;
  private boolean isReserveStale;
  private boolean isMoving;

  /** The segments before this one are wanted for a write that the reserve cannot take. */
  private long wantedEnd;

  private long waitingSinceNanos;
  private boolean creating;
  private boolean full;
  private boolean hasFailed;
  private boolean starved;
  private boolean deletingHelps = true;

  /**
   * The listener is called after both a successful and a failed creation, because either may
   * require reclamation.
   */
  SegmentAllocator(
      Disk disk,
      LogTail tail,
      LogSettings settings,
      MoveSurvey survey,
      Runnable onCreationEnded,
      Clock clock) {
    this.disk = disk;
    this.segmentBytes = tail.segmentBytes();
    this.trailer = new WriteMarks(disk, tail.salt(), segmentBytes).newTrailer();
    this.settings = settings;
    this.spareSegments = settings.spareSegments();
    this.heldSegments = spareSegments;
    this.survey = survey;

    this.onCreationEnded = onCreationEnded;
    this.clock = clock;
    this.retry = clock.timer(this::onRetry);
    this.oldest = tail.oldestSegment();
    this.end = tail.endSegment();
  }

  /** Records that the log has grown into this segment, whether or not it exists yet. */
  void onReached(long segment) {
    invariant(
        segment - oldest < FrameLocation.MAX_SEGMENTS - SegmentReclaimer.SWEEP_SEGMENTS - 1,
        "the index can tell all segments apart");
    if (!isOutrun()) {
      waitingSinceNanos = clock.nanos();
    }
    if (segment != reached) {
      reached = segment;
      isReserveStale = true;
    }
    createSpare();
  }

  boolean wantsFlush() {
    return isReserveStale;
  }

  /** The reserve is worked out here, since a segment can be reached in the middle of a change. */
  void flush() {
    if (isReserveStale) {
      resizeReserve();
      createSpare();
    }
  }

  private void resizeReserve() {
    MoveCosts costs = survey.step();
    isReserveStale = costs == null;
    if (costs == null) {
      return;
    }
    allMovesBytes = costs.totalBytes();
    // Rounding takes one segment, and another may be used up before a creation fails. Half of one
    // is left for view changes.
    long neededBytes = costs.neededBytes(oldest);
    long wanted = (neededBytes + segmentBytes / 2) / segmentBytes + 2;
    long most = settings.budgetBytes() / segmentBytes / BUDGET_PER_RESERVE;
    spareSegments = Math.max(settings.spareSegments(), Math.min(wanted, most));
    // A complete reserve holds up no write.
    long usableBytes = (spareSegments - 1) * segmentBytes;
    evacuationBytes = Math.min(Math.min(neededBytes, costs.evacuationBytes()), usableBytes);
    shrinkingBytes = Math.min(evacuationBytes + costs.largestBaseBytes(), usableBytes);
    checkForRoom();
  }

  private void checkForRoom() {
    heldSegments = Math.min(spareSegments, Math.max(heldSegments, end - reached - 1));
    if (full && !lacksSpare()) {
      full = false;
      LOG.info("The disk has room again");
    }
  }

  /** Returns how large the reserve should be. */
  long spareSegments() {
    return spareSegments;
  }

  /** Returns about how much it takes to move every ledger once. */
  long allMovesBytes() {
    return allMovesBytes;
  }

  /** Runs a ledger's move, which is what the grown reserve is kept for. */
  void lendReserveTo(Runnable move) {
    isMoving = true;
    move.run();
    isMoving = false;
  }

  /** Returns the least room with which every segment can be freed. */
  long evacuationBytes() {
    return evacuationBytes;
  }

  /** Returns whether evacuating all segments in turn is sure to gain room. */
  boolean wouldEvacuationGain() {
    return (reached - oldest) * segmentBytes > allMovesBytes;
  }

  /**
   * Returns how much of the reserve a large write at this position must leave. A full disk has no
   * other room, so it keeps only enough to shrink one ledger and to free what that gains.
   */
  long keptBytes(long position) {
    if (isMoving) {
      return keptByMovesBytes(position);
    }
    long grownBytes = (spareSegments - settings.spareSegments()) * segmentBytes;
    return Math.max(shrinkingBytes, full ? 0 : grownBytes);
  }

  /**
   * Works like {@link #keptBytes} for a checkpoint or a snapshot that moves its ledger. A crash can
   * turn it into garbage, so it takes the room for evacuations only if those cannot help.
   */
  long keptByMovesBytes(long position) {
    return wouldEvacuationGain() && roomAfter(position) >= evacuationBytes ? evacuationBytes : 0;
  }

  /**
   * Creates segments until this many bytes after the position would leave the reserve complete. A
   * failure ends the attempt, and does not count as a full disk while the reserve is there.
   */
  void extendFor(long position, long bytes) {
    long last = LogOffset.segment(position) + (LogOffset.offset(position) + bytes) / segmentBytes;
    wantedEnd = Math.max(wantedEnd, last + settings.spareSegments() + 1);
    createSpare();
  }

  /** Returns true until {@link #extendFor} has succeeded, or has failed and may be tried again. */
  boolean isExtending() {
    return end < wantedEnd;
  }

  /** Returns whether the last creation has failed, and a segment is still wanted. */
  boolean isRetrying() {
    return hasFailed && (creating || retry.isSet());
  }

  private void onRetry() {
    wantedEnd = 0;
    do {
      resizeReserve();
    } while (isReserveStale);
    createSpare();
  }

  private void createSpare() {
    if (!creating && !retry.isSet() && (lacksSpare() || isExtending())) {
      creating = true;
      waitingSinceNanos = clock.nanos();
      disk.create(end, segmentBytes, trailer, this::onCreated);
    }
  }

  boolean lacksSpare() {
    return end <= reached + spareSegments;
  }

  private void onCreated(boolean made) {
    creating = false;
    hasFailed = !made;
    starved = !made;
    if (made) {
      end++;
      deletingHelps = true;
      checkForRoom();
      createSpare();
    } else {
      if (!full && lacksSpare()) {
        full = true;
        LOG.warn("The disk is full: refusing edits, and shrinking the log to make room");
      }
      retry.setAfter(settings.retryNanos());
    }
    onCreationEnded.run();
  }

  void deleteOldest() {
    starved = false;
    disk.delete(oldest++, this::onDeleted);
    isReserveStale = true;
  }

  /**
   * Retries a failed creation at once, but only once. If other programs take the freed space,
   * history is then discarded only at the rate of the timed retries.
   */
  private void onDeleted() {
    if (retry.isSet() && deletingHelps) {
      deletingHelps = false;
      retry.setAfter(0);
    }
  }

  boolean exists(long segment) {
    return segment < end;
  }

  /**
   * Recovery knows that a segment is missing only by a later one. So the newest stays empty, unless
   * the disk is full and it is all that is left of the reserve.
   */
  boolean isWritable(long segment) {
    return exists(full ? segment : segment + 1);
  }

  long oldest() {
    return oldest;
  }

  long count() {
    return end - oldest;
  }

  int segmentBytes() {
    return segmentBytes;
  }

  /** Returns how many bytes can be written after this position without another segment. */
  long roomAfter(long position) {
    return (end - LogOffset.segment(position)) * segmentBytes - LogOffset.offset(position);
  }

  /**
   * Returns whether the log has used more than one segment of its reserve while a spare is being
   * created. That creation may still fail, and reclamation would then have no space left to write
   * to.
   */
  boolean isOutrun() {
    boolean hasHadReserve = end > settings.spareSegments();
    return hasHadReserve && end < reached + heldSegments;
  }

  /** Returns how long the creation in flight has kept the log outrun, or 0 if it has not. */
  long outrunForNanos() {
    return creating && !full && isOutrun() ? clock.nanos() - waitingSinceNanos : 0;
  }

  /**
   * Returns true from a failed creation until the reserve is complete again, and also when the
   * number of segments nears the limit of the index.
   */
  boolean isFull() {
    return full || count() > FrameLocation.MAX_SEGMENTS / 2;
  }

  /**
   * Returns whether a segment should be deleted, to meet the budget or to make room for a spare.
   */
  boolean hasTooMany() {
    return starved
        || count() * segmentBytes > settings.budgetBytes()
        || count() > FrameLocation.MAX_SEGMENTS / 4;
  }
}
