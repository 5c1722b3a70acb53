package tessera.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what an {@link Encoder} wrote. Any other input gives some value or a {@link
 * MalformedException}, and never an allocation larger than the input warrants.
 */
public final class Decoder {
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private final byte[] buffer;
  private final int end;
  private int offset;

  public Decoder(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Decoder(byte[] bytes, int offset, int length) {
    this.buffer = bytes;
    this.offset = offset;
    this.end = offset + length;
  }

  /** Most numbers take one byte, and that case is small enough to be inlined everywhere. */
  public long number() {
    return offset < end && buffer[offset] >= 0 ? buffer[offset++] : longNumber();
  }

  private long longNumber() {
    if (remaining() >= Long.BYTES) {
      long word = (long) Encoder.FIXED64.get(buffer, offset);
      long lastBytes = ~word & CONTINUATION_BITS;
      if (lastBytes != 0) {
        offset += (Long.numberOfTrailingZeros(lastBytes) + 1) / Byte.SIZE;
        return joinSevens(word & (lastBytes ^ (lastBytes - 1)));
      }
    }
    return numberByBytes();
  }

  /** Closes the gaps between the low seven bits of each byte, without a branch to mispredict. */
  private static long joinSevens(long word) {
    word = (word & 0x007f007f007f007fL) | (word & 0x7f007f007f007f00L) >>> 1;
    word = (word & 0x00003fff00003fffL) | (word & 0x3fff00003fff0000L) >>> 2;
    return (word & 0x000000000fffffffL) | (word & 0x0fffffff00000000L) >>> 4;
  }

  private long numberByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      require(1);
      byte next = buffer[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is longer than 64 bits");
  }

  /** Reads a number that must fit a non-negative {@code int}. */
  public int int31() {
    long value = number();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException(value + " is out of range");
    }
    return (int) value;
  }

  public long fixed64() {
    require(Long.BYTES);
    offset += Long.BYTES;
    return (long) Encoder.FIXED64.get(buffer, offset - Long.BYTES);
  }

  public boolean flag() {
    return number() != 0;
  }

  public <E extends Enum<E>> E choice(E[] values) {
    int ordinal = int31();
    if (ordinal >= values.length) {
      throw new MalformedException("unknown choice " + ordinal);
    }
    return values[ordinal];
  }

  public byte[] bytes() {
    int length = skipBytes();
    return Arrays.copyOfRange(buffer, offset - length, offset);
  }

  /** Returns a decoder of the field that {@link #bytes} would copy. */
  public Decoder field() {
    int length = skipBytes();
    return new Decoder(buffer, offset - length, length);
  }

  /**
   * Skips the field that {@link #bytes} would copy and returns its length. The field ends at {@link
   * #offset}.
   */
  public int skipBytes() {
    int length = int31();
    require(length);
    offset += length;
    return length;
  }

  public int offset() {
    return offset;
  }

  public String string() {
    int length = skipBytes();
    return new String(buffer, offset - length, length, UTF_8);
  }

  public <T> List<T> list(Function<Decoder, T> reader) {
    int count = int31();
    require(count);
    var items = new ArrayList<T>(count);
    for (int i = 0; i < count; i++) {
      items.add(reader.apply(this));
    }
    return items;
  }

  /** Returns a copy of the bytes that have been read since this {@link #offset}. */
  public byte[] bytesSince(int start) {
    return Arrays.copyOfRange(buffer, start, offset);
  }

  /** Returns a copy of all unread bytes. */
  public byte[] rest() {
    int from = offset;
    offset = end;
    return Arrays.copyOfRange(buffer, from, end);
  }

  public int remaining() {
    return end - offset;
  }

  private void require(int bytes) {
    if (bytes > remaining()) {
      throw new MalformedException("the input ends too soon");
    }
  }
}
