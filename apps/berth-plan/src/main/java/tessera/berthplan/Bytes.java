package tessera.berthplan;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;

/**
 * Reads and writes little-endian numbers at any offset of a byte array, without the indirection of
 * a buffer object.
 */
final class Bytes {
  private static final VarHandle CHAR = byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
  private static final VarHandle INT = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private Bytes() {}

  /** Reads an unsigned 16-bit number. */
  static int getShort(byte[] bytes, int at) {
    return (char) CHAR.get(bytes, at);
  }

  static int getInt(byte[] bytes, int at) {
    return (int) INT.get(bytes, at);
  }

  static long getLong(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  /** Reads the first eight of so many bytes, and fills up with zeros if they are fewer. */
  static long getHead(byte[] bytes, int at, int length) {
    if (at + Long.BYTES <= bytes.length) {
      long eight = getLong(bytes, at);
      return length < Long.BYTES ? eight & ((1L << (Byte.SIZE * length)) - 1) : eight;
    }
    return getLast(bytes, at, length);
  }

  private static long getLast(byte[] bytes, int at, int length) {
    long last = 0;
    for (int i = length - 1; i >= 0; i--) {
      last = (last << Byte.SIZE) | (bytes[at + i] & 0xff);
    }
    return last;
  }

  /** Writes a 16-bit number. Like every put method, it returns the offset after the number. */
  static int putShort(byte[] bytes, int at, int value) {
    CHAR.set(bytes, at, (char) value);
    return at + Short.BYTES;
  }

  static int putInt(byte[] bytes, int at, int value) {
    INT.set(bytes, at, value);
    return at + Integer.BYTES;
  }

  static int putLong(byte[] bytes, int at, long value) {
    LONG.set(bytes, at, value);
    return at + Long.BYTES;
  }
}
