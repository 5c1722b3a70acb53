package tessera.log;

import java.util.Map;
import java.util.TreeMap;

/**
 * Works out how much room the log needs in order to free its segments, oldest first.
 *
 * <p>A segment is freed only once every ledger that pins it has moved, and a move takes a little
 * more than it leaves behind. The room that is needed is therefore the most by which the moves ever
 * run ahead of the segments that they free. That is little for a log whose oldest segments are
 * garbage, and much for ledgers that are large or interleaved, or for a long run without garbage.
 */
final class MoveCosts {
  /** A frame's line in the manifest takes at most this much. */
  private static final int MANIFEST_LINE_BYTES = 12;

  private final int segmentBytes;
  private final int batchBytes;

  /** The most that a batch takes beside its frames. */
  private final long batchOverheadBytes;

  /** What a segment is sure to hold. Its end may stay unused, and freeing it may take a batch. */
  private final long gainBytes;

  private final TreeMap<Long, Long> bytesBySegment = new TreeMap<>();

  private long liveBytes;
  private long listBytes;
  private long largestBaseBytes;

  MoveCosts(int segmentBytes, int batchBytes, int sectorBytes) {
    this.segmentBytes = segmentBytes;
    this.batchBytes = Math.min(batchBytes, segmentBytes / 4);
    this.batchOverheadBytes = sectorBytes + 2L * BatchHeader.BYTES;
    long lostBytes = BatchBuilder.smallestPiece(this.batchBytes) + batchOverheadBytes;
    this.gainBytes = Math.max(segmentBytes / 2, segmentBytes - lostBytes);
  }

  /** Adds a ledger that has only a state. Those share their batches. */
  void addState(long segment, long bytes) {
    liveBytes += bytes;
    add(segment, bytes + bytes * batchOverheadBytes / batchBytes);
  }

  /** Adds a ledger that is rewritten as a whole. */
  void addWhole(long segment, long bytes, long frames) {
    liveBytes += bytes;
    listBytes += frames * FrameReferences.USUAL_BYTES;
    add(segment, ofCopy(bytes, frames) + batchOverheadBytes);
  }

  /** Adds the size that a ledger would have after a checkpoint. */
  void addBase(long bytes) {
    largestBaseBytes = Math.max(largestBaseBytes, bytes);
  }

  long largestBaseBytes() {
    return largestBaseBytes;
  }

  /**
   * Returns the room with which the {@link SegmentEvacuator} can free every segment: the frames of
   * one, and all that a round of moves can add to the ledgers.
   */
  long evacuationBytes() {
    return Math.min(segmentBytes, liveBytes) + totalBytes() - liveBytes + listBytes;
  }

  /** Adds a ledger whose parts will move one by one. At worst they lie next to each other. */
  void addParts(long firstSegment, long bytes, long frames) {
    long count = bytes / segmentBytes + 1;
    for (long i = 0; i < count; i++) {
      addWhole(firstSegment + i, Math.min(segmentBytes, bytes - i * segmentBytes), frames / count);
    }
  }

  /** Each step of a copy is synced by itself, and may overflow into a second batch. */
  long ofCopy(long bytes, long frames) {
    long batches = 2 * bytes / batchBytes + frames / ContentCursor.MAX_FRAMES;
    return bytes + frames * MANIFEST_LINE_BYTES + batches * batchOverheadBytes;
  }

  private void add(long segment, long bytes) {
    bytesBySegment.merge(segment, bytes, Long::sum);
  }

  /** Returns how much it takes to move every ledger once. */
  long totalBytes() {
    long bytes = bytesBySegment.values().stream().mapToLong(Long::longValue).sum();
    return bytes + bytes / gainBytes * (segmentBytes - gainBytes);
  }

  /** Returns the room that is needed to free the segments from this one on. */
  long neededBytes(long oldestSegment) {
    long movedBytes = 0;
    long neededBytes = 0;
    for (Map.Entry<Long, Long> moves : bytesBySegment.entrySet()) {
      movedBytes += moves.getValue();
      long freed = Math.max(0, moves.getKey() - oldestSegment);
      neededBytes = Math.max(neededBytes, movedBytes - freed * gainBytes);
    }
    return neededBytes;
  }
}
