package tessera.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import tessera.log.LedgerOperation.Kind;

/**
 * The on-disk form of a {@link LedgerOperation}, or of a piece of a large one. A frame has its own
 * checksum, so it can be read by itself. The frames of one change are consecutive.
 *
 * <pre>
 * checksum:4  length:4  key:7  flags and kind:1  index:8  payload
 * </pre>
 */
record LogFrame(byte[] bytes, int offset) {
  static final int HEADER_BYTES = 24;

  /** The first frame of a change. */
  static final int OPENS = 0x10;

  /** The last frame of a change. */
  static final int CLOSES = 0x20;

  /** The payload continues in the next frame. */
  static final int CONTINUES = 0x40;

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int KIND_MASK = 0x0f;
  private static final int LENGTH = 4;
  private static final int TAG = 8;
  private static final int INDEX = 16;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Writes the header of a frame whose payload is in place already. */
  void complete(
      Checksum checksum, long position, int length, long key, Kind kind, int flags, long index) {
    INT.set(bytes, offset + LENGTH, length);
    LONG.set(bytes, offset + TAG, key << Byte.SIZE | flags | kind.ordinal());
    LONG.set(bytes, offset + INDEX, index);
    INT.set(bytes, offset, checksum.of(position, bytes, offset + LENGTH, length - LENGTH));
  }

  /**
   * Returns whether this is a valid frame that was written at that position and ends by {@code
   * limit}.
   */
  boolean isSound(Checksum checksum, long position, int limit) {
    return limit - offset >= HEADER_BYTES
        && length() >= HEADER_BYTES
        && length() <= limit - offset
        && checksum() == checksum.of(position, bytes, offset + LENGTH, length() - LENGTH);
  }

  int checksum() {
    return (int) INT.get(bytes, offset);
  }

  int length() {
    return (int) INT.get(bytes, offset + LENGTH);
  }

  long key() {
    return tag() >>> Byte.SIZE;
  }

  Kind kind() {
    int ordinal = (int) tag() & KIND_MASK;
    if (ordinal >= KINDS.size()) {
      throw UnreadableLogException.impossible("a kind of frame");
    }
    return KINDS.get(ordinal);
  }

  boolean has(int flag) {
    return (tag() & flag) != 0;
  }

  long index() {
    return (long) LONG.get(bytes, offset + INDEX);
  }

  int payloadBytes() {
    return length() - HEADER_BYTES;
  }

  void copyPayload(byte[] target, int at) {
    System.arraycopy(bytes, offset + HEADER_BYTES, target, at, payloadBytes());
  }

  private long tag() {
    return (long) LONG.get(bytes, offset + TAG);
  }
}
