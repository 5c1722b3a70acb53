package tessera.berthplan;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;

/** Little-endian numbers anywhere in an array of bytes, with no buffer object to fetch first. */
final class Bytes {
  private static final VarHandle CHAR = byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
  private static final VarHandle INT = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private Bytes() {}

  /** An unsigned number of 16 bits. */
  static int getShort(byte[] bytes, int at) {
    return (char) CHAR.get(bytes, at);
  }

  static int getInt(byte[] bytes, int at) {
    return (int) INT.get(bytes, at);
  }

  static long getLong(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  /** Returns where the number ends, as all that put do. */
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
