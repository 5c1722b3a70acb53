package tessera.link;

/**
 * A queue of bytes in a circular buffer. A byte is addressed by its position, which counts all
 * bytes ever appended. The buffer grows as needed, and shrinks again after a burst.
 */
final class ByteRing {
  /** A buffer up to this size is kept however little it holds, so that steady traffic reuses it. */
  private static final int RETAINED_BYTES = 64 << 10;

  private static final int MIN_BYTES = 256;

  /** Its length is a power of two. */
  private byte[] buffer = new byte[MIN_BYTES];

  private long start;
  private long end;

  /** Returns the position that the next byte will get. */
  long end() {
    return end;
  }

  int size() {
    return (int) (end - start);
  }

  int capacity() {
    return buffer.length;
  }

  void append(byte[] source, int offset, int length) {
    if (size() + length > buffer.length) {
      resize(2 * Integer.highestOneBit(size() + length));
    }
    int index = indexOf(end);
    int beforeWrap = Math.min(length, buffer.length - index);
    System.arraycopy(source, offset, buffer, index, beforeWrap);
    if (beforeWrap < length) {
      System.arraycopy(source, offset + beforeWrap, buffer, 0, length - beforeWrap);
    }
    end += length;
  }

  void copy(long position, int length, byte[] target, int offset) {
    int index = indexOf(position);
    int beforeWrap = Math.min(length, buffer.length - index);
    System.arraycopy(buffer, index, target, offset, beforeWrap);
    if (beforeWrap < length) {
      System.arraycopy(buffer, 0, target, offset + beforeWrap, length - beforeWrap);
    }
  }

  void removeFirst(int length) {
    start += length;
    if (buffer.length > RETAINED_BYTES && size() < buffer.length / 8) {
      resize(Math.max(RETAINED_BYTES, 4 * Integer.highestOneBit(size())));
    }
  }

  private void resize(int capacity) {
    byte[] old = buffer;
    int index = indexOf(start);
    int size = size();
    int beforeWrap = Math.min(size, old.length - index);
    buffer = new byte[capacity];
    end = start;
    append(old, index, beforeWrap);
    append(old, 0, size - beforeWrap);
  }

  private int indexOf(long position) {
    return (int) position & (buffer.length - 1);
  }
}
