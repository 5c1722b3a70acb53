package tessera.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/**
 * Writes the fields of a message or a log record, for a {@link Decoder} to read in the same order.
 * Readers ignore bytes after the fields that they know, so a later version may add fields at the
 * end.
 */
public final class Encoder {
  static final VarHandle FIXED64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  private byte[] buffer;
  private int size;

  public Encoder() {
    this(64);
  }

  public Encoder(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** Writes a varint, with seven bits per byte. A negative number takes ten bytes. */
  public Encoder number(long value) {
    if (value >>> 7 != 0 || size == buffer.length) {
      return longNumber(value);
    }
    buffer[size++] = (byte) value;
    return this;
  }

  private Encoder longNumber(long value) {
    reserve(10);
    byte[] bytes = buffer;
    int at = size;
    while ((value & ~0x7fL) != 0) {
      bytes[at++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[at] = (byte) value;
    size = at + 1;
    return this;
  }

  /** Writes eight bytes. Use it for values that are never small, such as hashes. */
  public Encoder fixed64(long value) {
    reserve(Long.BYTES);
    FIXED64.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public Encoder flag(boolean value) {
    return number(value ? 1 : 0);
  }

  /** Writes the ordinal, so new constants go last. */
  public Encoder choice(Enum<?> value) {
    return number(value.ordinal());
  }

  public Encoder bytes(byte[] value) {
    return number(value.length).raw(value, 0, value.length);
  }

  /** Writes bytes as they are, without their length. */
  public Encoder raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public Encoder string(String value) {
    int start = size;
    int length = value.length();
    number(length).reserve(length);
    for (int i = 0; i < length; i++) {
      char next = value.charAt(i);
      if (next >= 0x80) {
        size = start; // Only ASCII is its own UTF-8.
        return bytes(value.getBytes(UTF_8));
      }
      buffer[size + i] = (byte) next;
    }
    size += length;
    return this;
  }

  public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
    number(items.size());
    for (T item : items) {
      writer.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** Discards what was written and reuses the buffer. */
  public Encoder clear() {
    size = 0;
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      // The extra room avoids copying a large field, such as a board's state, a second time when
      // more fields follow it.
      buffer = Arrays.copyOf(buffer, grownLength(buffer.length, size, bytes, bytes / 8 + 16));
    }
  }

  /**
   * Returns the next length of an array that must take {@code bytes} more than its {@code size}.
   * Doubling must not overflow, or each later write would copy the whole array.
   */
  public static int grownLength(int length, int size, int bytes, int spare) {
    long needed = (long) size + bytes;
    Invariants.invariant(needed <= MAX_ARRAY_BYTES, "what is encoded fits in an array");
    return (int) Math.min(MAX_ARRAY_BYTES, Math.max(2L * length, needed + spare));
  }

  /**
   * Returns the internal buffer, which is valid until the next write. Its first {@link #size} bytes
   * are the output.
   */
  public byte[] buffer() {
    return buffer;
  }
}
