package tessera.board;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import tessera.api.BackupRequest;
import tessera.api.HistoryItem;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.board.machine.SeqJumps;

/**
 * Follows the history that a {@link RestoreUpload} receives. Each edit goes on to the archive as
 * soon as it is whole, so only the beginning of one item is ever kept here.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
final class UploadedHistory {
  /** Several times the largest edit. */
  private static final int MAX_ITEM_BYTES = 8 << 20;

  /** The same for an edit with the largest base. */
  private static final int MAX_BASED_ITEM_BYTES = 24 << 20;

  private enum Phase {
    LOADING,
    WHOLE,
    /** Its bytes are in every replica's log, so an exception would crash them all. */
    MALFORMED
  }

  private Phase phase = Phase.LOADING;
  private long size;
  private long lastSeq;
  private byte[] unparsed = new byte[0];

  /** Returns how many bytes have arrived. */
  long size() {
    return size;
  }

  long lastSeq() {
    return lastSeq;
  }

  void load(
      BackupRequest.LoadHistory load, int format, SeqJumps jumps, Consumer<HistoryItem> items) {
    if (load.offset() != size) {
      return;
    }
    size += load.piece().length;
    ByteBuffer rest = ByteBuffer.allocate(unparsed.length + load.piece().length);
    rest.put(unparsed).put(load.piece()).flip();
    try {
      while (phase == Phase.LOADING && hasItem(rest, format)) {
        byte[] bytes = new byte[rest.getInt()];
        rest.get(bytes);
        items.accept(follow(HistoryItem.fromBytes(load.board(), bytes), jumps));
      }
    } catch (MalformedException e) {
      phase = Phase.MALFORMED;
    }
    int end = phase == Phase.LOADING ? rest.limit() : rest.position();
    unparsed = Arrays.copyOfRange(rest.array(), rest.position(), end);
  }

  private static boolean hasItem(ByteBuffer rest, int format) {
    int length = rest.remaining() < Integer.BYTES ? 0 : rest.getInt(rest.position());
    if (length < 0 || length > (format < Formats.BASES ? MAX_ITEM_BYTES : MAX_BASED_ITEM_BYTES)) {
      throw new MalformedException("no item of a history is so long");
    }
    return rest.remaining() >= Integer.BYTES + length;
  }

  private HistoryItem follow(HistoryItem item, SeqJumps jumps) {
    if (item.after() < lastSeq || item.last() < item.after()) {
      throw new MalformedException("a history goes backwards");
    }
    if (item instanceof HistoryItem.Jump && item.last() > item.after()) {
      jumps.add(item.after(), item.last());
    } else if (item instanceof HistoryItem.End) {
      phase = Phase.WHOLE;
    }
    lastSeq = item.last();
    return item;
  }

  /**
   * Joins the history to a board that goes on from this {@code seq}. Returns false if it does not
   * lead there, and must be dropped. The jumps of an unfinished upload stay, because a replica that
   * skips this step by a snapshot still has edits that only they number rightly.
   */
  boolean continueAt(long seq, SeqJumps jumps) {
    unparsed = new byte[0];
    if (seq < lastSeq) {
      jumps.clear();
      return false;
    } else if (phase != Phase.WHOLE) {
      return false;
    }
    if (seq > lastSeq) {
      jumps.add(lastSeq, seq);
    }
    return true;
  }

  void write(Encoder out) {
    out.choice(phase).number(size).number(lastSeq).bytes(unparsed);
  }

  void read(Decoder in) {
    phase = in.choice(Phase.values());
    size = in.number();
    lastSeq = in.number();
    unparsed = in.bytes();
  }
}
