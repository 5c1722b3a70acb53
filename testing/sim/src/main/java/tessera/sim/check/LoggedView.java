package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import tessera.base.Encoder;
import tessera.group.api.GroupId;
import tessera.group.api.View;
import tessera.log.Log;

/**
 * Finds one group's view in the bytes that a server has written to its log or read from it.
 *
 * <p>A view does not name its group, and two groups on the same servers can have equal views. The
 * bytes therefore count only inside a frame of the group's own ledger. That also excludes a copy
 * that was set aside, which is in a ledger of the server.
 */
final class LoggedView {
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int FRAME_LENGTH_AT = 4;
  private static final int FRAME_KEY_AT = 8;
  private static final int NAMESPACE_BITS = 2;

  private final long ledgerKey;
  private final String encoded;

  LoggedView(GroupId group, View view) {
    var out = new Encoder();
    view.write(out);
    this.encoded = new String(out.toBytes(), ISO_8859_1);
    this.ledgerKey =
        Integer.toUnsignedLong(group.number()) << NAMESPACE_BITS | Log.Namespace.GROUP.ordinal();
  }

  boolean isIn(byte[] bytes) {
    var text = new String(bytes, ISO_8859_1);
    for (int at = text.indexOf(encoded); at >= 0; at = text.indexOf(encoded, at + 1)) {
      if (isInOwnFrame(ByteBuffer.wrap(bytes), at)) {
        return true;
      }
    }
    return false;
  }

  /** Searches backwards, because recovery also reads pieces that do not begin with a batch. */
  private boolean isInOwnFrame(ByteBuffer bytes, int at) {
    for (int frame = at - FRAME_HEADER_BYTES; frame >= 0; frame--) {
      // Another frame's index can look like the key. The zeros of its key are then the checksum.
      if (bytes.getLong(frame + FRAME_KEY_AT) >>> Byte.SIZE == ledgerKey
          && bytes.getInt(frame) != 0) {
        long end = (long) frame + bytes.getInt(frame + FRAME_LENGTH_AT);
        if (at + encoded.length() <= end && end <= bytes.limit()) {
          return true;
        }
      }
    }
    return false;
  }
}
