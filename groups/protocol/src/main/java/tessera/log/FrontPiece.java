package tessera.log;

import java.nio.ByteBuffer;

/**
 * The bytes by which a batch has grown, as the {@link FrontLog} keeps them. They come with the
 * header that the batch would have if it ended here, so its pieces add up to an ordinary batch.
 *
 * <pre>
 * salt:8  batch's position:8  from:4  to:4  batch's header:64  bytes
 * </pre>
 */
final class FrontPiece {
  private static final int FIELDS_BYTES = 24;

  /** Gives the memory into which recovery assembles a segment. */
  interface Segments {
    /** Returns the segment of the batch at this position, or no bytes if that is not wanted. */
    byte[] of(long position);
  }

  private FrontPiece() {}

  /** Returns the size of the piece with the part of a batch that lies after a position. */
  static int bytes(long batchPosition, int batchBytes, long after) {
    int from = from(batchPosition, batchBytes, after);
    return from >= batchBytes ? 0 : FIELDS_BYTES + BatchHeader.BYTES + batchBytes - from;
  }

  private static int from(long batchPosition, int batchBytes, long after) {
    return (int) Math.max(BatchHeader.BYTES, Math.min(after - batchPosition, batchBytes));
  }

  /** Writes that piece, if there is one. The buffer must begin with the batch's header. */
  static void write(
      ByteBuffer out, long salt, long batchPosition, byte[] batch, int batchBytes, long after) {
    int from = from(batchPosition, batchBytes, after);
    if (from < batchBytes) {
      out.putLong(salt).putLong(batchPosition).putInt(from).putInt(batchBytes);
      out.put(batch, 0, BatchHeader.BYTES).put(batch, from, batchBytes - from);
    }
  }

  /** Copies one log's pieces from the body of a write to their places. */
  static void assemble(ByteBuffer body, long salt, Segments segments) {
    while (body.hasRemaining()) {
      require(body.remaining() >= FIELDS_BYTES + BatchHeader.BYTES);
      boolean isOwn = body.getLong() == salt;
      long position = body.getLong();
      int from = body.getInt();
      int to = body.getInt();
      require(from >= BatchHeader.BYTES && to >= from);
      require(to - from <= body.remaining() - BatchHeader.BYTES);
      byte[] segment = isOwn ? segments.of(position) : LedgerOperation.NO_PAYLOAD;
      if (segment.length == 0) {
        body.position(body.position() + BatchHeader.BYTES + to - from);
      } else {
        int offset = LogOffset.offset(position);
        require(offset >= 0 && to <= segment.length - offset);
        body.get(segment, offset, BatchHeader.BYTES).get(segment, offset + from, to - from);
      }
    }
  }

  private static void require(boolean isPossible) {
    if (!isPossible) {
      throw UnreadableLogException.impossible("a write of the front log");
    }
  }
}
