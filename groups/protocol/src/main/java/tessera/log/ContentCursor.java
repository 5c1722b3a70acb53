package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Walks through a ledger's checkpoint and the records after it, in steps of a bounded size. */
final class ContentCursor {
  /** Scattered frames take a disk request each, so a step is limited in their number too. */
  static final int MAX_FRAMES = 256;

  /**
   * Some frames of the checkpoint as one payload, or else some records. They are in the order of
   * the log.
   *
   * @param cost its size, with a minimum for each frame
   */
  record Step(boolean isOfCheckpoint, List<long[]> payloads, long cost) {
    Step limitedTo(int count) {
      return new Step(isOfCheckpoint, payloads.stream().limit(count).toList(), cost);
    }

    long[] places() {
      return payloads.stream().flatMapToLong(Arrays::stream).toArray();
    }
  }

  private final LedgerContents contents;
  private final int stepBytes;
  private final long[] checkpoint;
  private int nextFrame;
  private long nextIndex;

  ContentCursor(LedgerContents contents, int stepBytes) {
    long[] places = contents.checkpoint();
    this.contents = contents;
    this.stepBytes = stepBytes;
    this.checkpoint = places == null ? new long[0] : places;
    this.nextIndex = contents.checkpointIndex() + 1;
  }

  /** Records that are appended meanwhile move the end. */
  boolean isAtEnd() {
    return nextFrame == checkpoint.length && !contents.records().has(nextIndex);
  }

  /** Returns the next step, without passing it. */
  Step peek() {
    long cost = 0;
    if (nextFrame < checkpoint.length) {
      int end = nextFrame;
      while (end < checkpoint.length
          && cost < stepBytes
          && (end == nextFrame || FrameLocation.isBefore(checkpoint[end - 1], checkpoint[end]))) {
        cost += costOf(checkpoint[end++]);
      }
      return new Step(true, List.of(Arrays.copyOfRange(checkpoint, nextFrame, end)), cost);
    }
    var records = new ArrayList<long[]>();
    for (long index = nextIndex; contents.records().has(index) && cost < stepBytes; index++) {
      long[] places = contents.records().placesOf(index);
      if (cost > 0 && FrameLocation.isBefore(places[0], records.get(records.size() - 1)[0])) {
        break;
      }
      records.add(places);
      for (long place : places) {
        cost += costOf(place);
      }
    }
    return new Step(false, records, cost);
  }

  void pass(Step step) {
    if (step.isOfCheckpoint()) {
      nextFrame += step.payloads().get(0).length;
    } else {
      nextIndex += step.payloads().size();
    }
  }

  /** Returns the size of the frames that have not been passed. */
  long remainingBytes() {
    long bytes = FrameLocation.bytes(Arrays.copyOfRange(checkpoint, nextFrame, checkpoint.length));
    for (long index = nextIndex; contents.records().has(index); index++) {
      bytes += FrameLocation.bytes(contents.records().placesOf(index));
    }
    return bytes;
  }

  private int costOf(long place) {
    return Math.max(FrameLocation.length(place), stepBytes / MAX_FRAMES);
  }
}
