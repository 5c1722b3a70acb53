package tessera.log;

/**
 * Packs a frame's position and length into the eight bytes that the index uses per record. Only the
 * low bits of the segment number fit, and the rest is derived from the number of the oldest
 * segment.
 */
final class FrameLocation {
  private static final int LENGTH_BITS = 21;
  private static final int OFFSET_BITS = 26;
  private static final int SEGMENT_SHIFT = LENGTH_BITS + OFFSET_BITS;

  static final int MAX_SEGMENT_BYTES = 1 << OFFSET_BITS;
  static final int MAX_SEGMENTS = 1 << (Long.SIZE - SEGMENT_SHIFT);

  private FrameLocation() {}

  static long of(long position, int length) {
    return LogOffset.segment(position) << SEGMENT_SHIFT
        | (long) LogOffset.offset(position) << LENGTH_BITS
        | length;
  }

  static long position(long place, long oldestSegment) {
    long ahead = ((place >>> SEGMENT_SHIFT) - oldestSegment) & (MAX_SEGMENTS - 1);
    int offset = (int) (place >>> LENGTH_BITS) & (MAX_SEGMENT_BYTES - 1);
    return LogOffset.of(oldestSegment + ahead, offset);
  }

  /** Compares two frames of one log. */
  static boolean isBefore(long place, long other) {
    return place - other < 0;
  }

  static int length(long place) {
    return (int) place & ((1 << LENGTH_BITS) - 1);
  }

  static long bytes(long[] places) {
    long bytes = 0;
    for (long place : places) {
      bytes += length(place);
    }
    return bytes;
  }

  static int payloadBytes(long[] places) {
    int bytes = 0;
    for (long place : places) {
      bytes += length(place) - LogFrame.HEADER_BYTES;
    }
    return bytes;
  }
}
