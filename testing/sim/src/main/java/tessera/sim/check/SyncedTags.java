package tessera.sim.check;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The edits whose {@link Tag} one server has synced. A held edit may arrive inside a snapshot,
 * which the log can split at any byte. A frame that is marked as continued is therefore joined to
 * the first frame of the next write, unless that frame starts a change, as it does after a crash.
 *
 * <p>This needs some knowledge of the log's format, because the rest of a tag may be a single
 * digit, which occurs somewhere in nearly every write. A write that cannot be parsed as a batch is
 * not joined to anything.
 */
final class SyncedTags {
  private static final int BATCH_HEADER_BYTES = 64;
  private static final int MANIFEST_BYTES_AT = 48;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int FRAME_LENGTH_AT = 4;
  private static final int FRAME_FLAGS_AT = 15;
  private static final int OPENS = 0x10;
  private static final int CONTINUES = 0x40;

  private final BitSet numbers = new BitSet();
  private ByteBuffer unfinished = ByteBuffer.allocate(0);

  void onSynced(byte[] bytes) {
    addAllIn(bytes);
    ByteBuffer start = unfinished;
    unfinished = ByteBuffer.allocate(0);
    if (bytes.length < BATCH_HEADER_BYTES) {
      return;
    }
    var batch = ByteBuffer.wrap(bytes);
    int at = BATCH_HEADER_BYTES + batch.getInt(MANIFEST_BYTES_AT);
    if (hasFrameAt(batch, at) && (bytes[at + FRAME_FLAGS_AT] & OPENS) != 0) {
      start = ByteBuffer.allocate(0);
    }
    while (hasFrameAt(batch, at)) {
      int length = batch.getInt(at + FRAME_LENGTH_AT);
      ByteBuffer payload = batch.slice(at + FRAME_HEADER_BYTES, length - FRAME_HEADER_BYTES);
      if (start.hasRemaining()) {
        addAllIn(drain(start, payload.duplicate()));
      }
      if (at + length == bytes.length && (bytes[at + FRAME_FLAGS_AT] & CONTINUES) != 0) {
        unfinished = payload;
      }
      at += length;
    }
  }

  boolean contains(Tag edit) {
    return numbers.get(edit.number());
  }

  private void addAllIn(byte[] bytes) {
    Tag.allIn(bytes).forEach(tag -> numbers.set(tag.number()));
  }

  private static boolean hasFrameAt(ByteBuffer batch, int at) {
    if (at < BATCH_HEADER_BYTES || at > batch.limit() - FRAME_HEADER_BYTES) {
      return false;
    }
    int length = batch.getInt(at + FRAME_LENGTH_AT);
    return FRAME_HEADER_BYTES <= length && length <= batch.limit() - at;
  }

  private static byte[] drain(ByteBuffer start, ByteBuffer rest) {
    return ByteBuffer.allocate(start.remaining() + rest.remaining()).put(start).put(rest).array();
  }
}
