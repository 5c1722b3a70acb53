package tessera.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import tessera.runtime.Disk;

/**
 * One write of the {@link FrontLog}, as recovery has found it. It begins in a new sector:
 *
 * <pre>
 * checksum:4  serial:8  body's length:4  body's checksum:4  {@link FrontPiece}s
 * </pre>
 *
 * A process begins at a random serial number, so that neither a client's payload nor a write of an
 * earlier process passes for one of its own.
 */
record FrontWrite(long serial, long file, int offset, int bodyBytes, int bodyChecksum) {
  static final int HEADER_BYTES = 20;

  private static final int SERIAL = 4;
  private static final int BODY_BYTES = 12;
  private static final int BODY_CHECKSUM = 16;

  /** Fills in the header of a write of this length, without its padding. */
  static void complete(byte[] write, int length, long serial, int offset) {
    var checksum = new Checksum(serial);
    int bodyBytes = length - HEADER_BYTES;
    ByteBuffer.wrap(write)
        .putLong(SERIAL, serial)
        .putInt(BODY_BYTES, bodyBytes)
        .putInt(BODY_CHECKSUM, checksum.of(offset, write, HEADER_BYTES, bodyBytes))
        .putInt(0, checksum.of(offset, write, SERIAL, HEADER_BYTES - SERIAL));
  }

  static Optional<FrontWrite> at(Disk files, long file, int offset) {
    byte[] bytes = files.readNow(file, offset, HEADER_BYTES);
    var header = ByteBuffer.wrap(bytes);
    long serial = header.getLong(SERIAL);
    int bodyBytes = header.getInt(BODY_BYTES);
    boolean isSound =
        header.getInt(0) == new Checksum(serial).of(offset, bytes, SERIAL, HEADER_BYTES - SERIAL)
            && bodyBytes >= 0
            && bodyBytes <= FrontLog.MAX_WRITE_BYTES;
    return isSound
        ? Optional.of(new FrontWrite(serial, file, offset, bodyBytes, header.getInt(BODY_CHECKSUM)))
        : Optional.empty();
  }

  int end() {
    return offset + HEADER_BYTES + bodyBytes;
  }

  /** Returns the body, unless it is torn or damaged. */
  Optional<ByteBuffer> readBody(Disk files) {
    byte[] body = files.readNow(file, offset + HEADER_BYTES, bodyBytes);
    return bodyChecksum == new Checksum(serial).of(offset, body, 0, bodyBytes)
        ? Optional.of(ByteBuffer.wrap(body))
        : Optional.empty();
  }
}
