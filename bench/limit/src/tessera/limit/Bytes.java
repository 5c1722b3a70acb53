package tessera.limit;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** A growing byte array. It keeps spare bytes at its end, so that readers may load whole words. */
final class Bytes {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
  private static final int SPARE_BYTES = 16;

  byte[] array;
  int length;

  Bytes(int capacity) {
    array = new byte[capacity];
  }

  static long getLong(byte[] array, int at) {
    return (long) LONG.get(array, at);
  }

  static int getInt(byte[] array, int at) {
    return (int) INT.get(array, at);
  }

  static void setLong(byte[] array, int at, long value) {
    LONG.set(array, at, value);
  }

  static void setInt(byte[] array, int at, int value) {
    INT.set(array, at, value);
  }

  Bytes reserve(int more) {
    if (length + more + SPARE_BYTES > array.length) {
      array = Arrays.copyOf(array, 2 * (length + more + SPARE_BYTES));
    }
    return this;
  }

  Bytes clear() {
    length = 0;
    return this;
  }

  void dropFirst(int count) {
    length -= count;
    System.arraycopy(array, count, array, 0, length);
  }

  void copyTo(MemorySegment to, long at, int count) {
    MemorySegment.copy(array, 0, to, JAVA_BYTE, at, count);
  }

  Bytes put(MemorySegment from, long at, int count) {
    MemorySegment.copy(from, JAVA_BYTE, at, reserve(count).array, length, count);
    length += count;
    return this;
  }

  Bytes put(byte[] from, int at, int count) {
    System.arraycopy(from, at, reserve(count).array, length, count);
    length += count;
    return this;
  }

  Bytes put(byte[] from) {
    return put(from, 0, from.length);
  }

  Bytes put(Bytes from) {
    return put(from.array, 0, from.length);
  }

  @SuppressWarnings("deprecation") // It is the only copy of a string that allocates nothing.
  Bytes put(String ascii) {
    ascii.getBytes(0, ascii.length(), reserve(ascii.length()).array, length);
    length += ascii.length();
    return this;
  }

  Bytes putByte(int value) {
    reserve(1).array[length++] = (byte) value;
    return this;
  }

  Bytes putInt(int value) {
    setInt(reserve(Integer.BYTES).array, length, value);
    length += Integer.BYTES;
    return this;
  }

  Bytes putLong(long value) {
    setLong(reserve(Long.BYTES).array, length, value);
    length += Long.BYTES;
    return this;
  }

  Bytes putHex(long value) {
    reserve(2 * Long.BYTES);
    for (int shift = Long.SIZE - 4; shift >= 0; shift -= 4) {
      array[length++] = HEX_DIGITS[(int) (value >>> shift) & 15];
    }
    return this;
  }

  Bytes putDecimal(long value) {
    int digits = 1;
    for (long limit = 10; value >= limit; limit *= 10) {
      digits++;
    }
    reserve(digits);
    for (int i = length + digits - 1; i >= length; i--, value /= 10) {
      array[i] = (byte) ('0' + value % 10);
    }
    length += digits;
    return this;
  }
}
