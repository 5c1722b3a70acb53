package tessera.link;

import org.agrona.collections.Long2LongHashMap;

/**
 * The frames of a session from the oldest unacknowledged one to the newest, addressed by their
 * numbers. A frame is a row of numbers and a range of a {@link ByteRing}, so sending one allocates
 * nothing. {@link StreamFrame} explains the fields.
 */
final class SendWindow {
  /** Stands for no frame, since frames are numbered from 1. */
  static final long NONE = 0;

  // The columns of a row. The flags share a column with the length, which has its low half.
  private static final int STREAM = 0;
  private static final int PREVIOUS = 1;
  private static final int POSITION = 2;
  private static final int LENGTH_AND_FLAGS = 3;
  private static final int COLUMNS = 4;

  private static final long LAST = 1L << 32;
  private static final long ACKED = 1L << 33;
  private static final long AWAITS_RETRANSMISSION = 1L << 34;

  /** More rows than this are given up after a burst, as a {@link ByteRing} does with its bytes. */
  private static final int RETAINED_ROWS = 512;

  private final ByteRing contents = new ByteRing();

  /** The newest frame of each stream that has one in the window. */
  private final Long2LongHashMap newestByStream = new Long2LongHashMap(NONE);

  /** A circular buffer whose length is a power of two. {@link StreamFrame#WINDOW} bounds it. */
  private long[] rows = new long[4 * COLUMNS];

  private long oldest;
  private long next;

  SendWindow(long next) {
    this.oldest = next;
    this.next = next;
  }

  /** Returns the number that the next frame will get. */
  long next() {
    return next;
  }

  int frames() {
    return (int) (next - oldest);
  }

  int bytes() {
    return contents.size();
  }

  /** Adds a frame with a copy of the content, and returns its number. */
  long add(long stream, boolean last, byte[] content, int offset, int length) {
    if (frames() * COLUMNS == rows.length) {
      resize(2 * frames());
    }
    long frame = next++;
    int row = rowOf(frame);
    rows[row + STREAM] = stream;
    rows[row + PREVIOUS] = newestByStream.put(stream, frame);
    rows[row + POSITION] = contents.end();
    rows[row + LENGTH_AND_FLAGS] = length | (last ? LAST : 0);
    contents.append(content, offset, length);
    return frame;
  }

  /**
   * Releases the oldest frames, as far as they were acknowledged individually or cumulatively by
   * {@code below}. Returns their bytes.
   */
  int release(long below) {
    int bytes = 0;
    for (; oldest < next && (oldest < below || has(oldest, ACKED)); oldest++) {
      bytes += length(oldest);
      // The entry cannot be removed as soon as the frame is acknowledged, because the receiver may
      // still be holding the frame until all earlier ones arrive.
      if (newestByStream.get(stream(oldest)) == oldest) {
        newestByStream.remove(stream(oldest));
      }
    }
    contents.removeFirst(bytes);
    if (rows.length > RETAINED_ROWS * COLUMNS && frames() * COLUMNS < rows.length / 8) {
      resize(Math.max(RETAINED_ROWS, 4 * Integer.highestOneBit(frames())));
    }
    return bytes;
  }

  /** Accepts a frame that has been released, whose row may belong to another frame by now. */
  boolean isAcked(long frame) {
    return frame < oldest || has(frame, ACKED);
  }

  /** Accepts a frame that has been released, as {@link #isAcked} does. */
  void onAcked(long frame) {
    if (frame >= oldest) {
      rows[rowOf(frame) + LENGTH_AND_FLAGS] |= ACKED;
    }
  }

  boolean awaitsRetransmission(long frame) {
    return has(frame, AWAITS_RETRANSMISSION);
  }

  void setAwaitsRetransmission(long frame, boolean awaits) {
    int cell = rowOf(frame) + LENGTH_AND_FLAGS;
    rows[cell] = awaits ? rows[cell] | AWAITS_RETRANSMISSION : rows[cell] & ~AWAITS_RETRANSMISSION;
  }

  long stream(long frame) {
    return rows[rowOf(frame) + STREAM];
  }

  long previous(long frame) {
    return rows[rowOf(frame) + PREVIOUS];
  }

  boolean isLast(long frame) {
    return has(frame, LAST);
  }

  int length(long frame) {
    return (int) rows[rowOf(frame) + LENGTH_AND_FLAGS];
  }

  void copyContent(long frame, byte[] target, int offset) {
    contents.copy(rows[rowOf(frame) + POSITION], length(frame), target, offset);
  }

  private boolean has(long frame, long flag) {
    return (rows[rowOf(frame) + LENGTH_AND_FLAGS] & flag) != 0;
  }

  private int rowOf(long frame) {
    return rowOf(frame, rows);
  }

  private static int rowOf(long frame, long[] rows) {
    return (int) (frame * COLUMNS) & (rows.length - 1);
  }

  private void resize(int frames) {
    long[] old = rows;
    rows = new long[frames * COLUMNS];
    for (long frame = oldest; frame < next; frame++) {
      System.arraycopy(old, rowOf(frame, old), rows, rowOf(frame), COLUMNS);
    }
  }
}
