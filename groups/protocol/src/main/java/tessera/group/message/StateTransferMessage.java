package tessera.group.message;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A request for a part of a group's order, or a response, which repeats the request's {@code id}.
 */
public sealed interface StateTransferMessage extends GroupMessage {
  long id();

  default int weight() {
    return 0;
  }

  /** Identifies the beginning of a snapshot, by the number of its chunks and their checksum. */
  record Mark(int chunks, long checksum) {
    public static final Mark START = new Mark(0, 0);

    static Mark read(Decoder in) {
      return new Mark(in.int31(), in.number());
    }

    void write(Encoder out) {
      out.number(chunks).number(checksum);
    }

    public Mark after(byte[] chunk) {
      var crc = new CRC32C();
      crc.update(ByteBuffer.allocate(Long.BYTES).putLong(checksum).array());
      crc.update(chunk);
      return new Mark(chunks + 1, crc.getValue());
    }
  }

  /**
   * Requests the entries after a position, or a snapshot that covers them.
   *
   * @param view the view whose order is wanted, including entries that are not safe; or {@link
   *     #DELIVERED}
   * @param batches the maximum size of the response's entries, in batches
   * @param isPersistent whether both ends go on while they suspect each other, until one is gone
   * @param logged the end of the requester's log. A view's entries follow it, if the donor has it
   * @param kept what the requester has of a snapshot, from an attempt that was interrupted
   */
  record Fetch(
      long id,
      long after,
      long view,
      Need need,
      int batches,
      boolean isPersistent,
      Viewstamp logged,
      Mark kept)
      implements StateTransferMessage {
    /** The kind of response that the requester can use. */
    public enum Need {
      /** Entries or a snapshot, whichever is cheaper. */
      ANYTHING,
      /** A snapshot, because the requester's own state at that position is wrong. */
      SNAPSHOT,
      /**
       * Entries. The requester may have just received a snapshot, and would be as far behind again
       * after another. Its state hash may be disputed, and with a copy of the donor's state it
       * could not determine whether its own was wrong. Or the donor may still need its log.
       */
      ENTRIES
    }

    static final int TAG = 10;

    /** A response of this many batches, plus the largest message, still fits in a link message. */
    public static final int MAX_BATCHES = 15;

    /** Requests only delivered entries, which are part of every future view's order. */
    public static final long DELIVERED = 0;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id).number(after).number(view).choice(need).number(batches);
      logged.write(out.flag(isPersistent));
      kept.write(out);
    }
  }

  /**
   * The requester is still waiting. A donor that is working on the fetch says nothing, and any
   * other answers {@link Unavailable}.
   */
  record Reminder(long id) implements StateTransferMessage {
    static final int TAG = 14;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id);
    }
  }

  /** The requester no longer wants the response. */
  record Cancel(long id) implements StateTransferMessage {
    static final int TAG = 15;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id);
    }
  }

  /** The next entries, and the position up to which the donor had delivered. */
  record Tail(long id, List<LogEntry> entries, long delivered, boolean more)
      implements StateTransferMessage {
    static final int TAG = 11;

    @Override
    public int weight() {
      return entries.stream().mapToInt(LogEntry::weight).sum();
    }

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id).list(entries, LogEntry::write).number(delivered).flag(more);
    }
  }

  /** The next piece of a snapshot. */
  record Chunk(long id, Mark start, byte[] bytes, boolean more) implements StateTransferMessage {
    static final int TAG = 12;

    @Override
    public int weight() {
      return bytes.length;
    }

    @Override
    public void write(Encoder out) {
      start.write(out.number(TAG).number(id));
      out.bytes(bytes).flag(more);
    }
  }

  /**
   * The donor cannot supply a trustworthy response to the request.
   *
   * @param delivered a lower bound on what the donor has delivered. The requester may already have
   *     those entries, and only need to learn that they are safe
   */
  record Unavailable(long id, Viewstamp delivered) implements StateTransferMessage {
    static final int TAG = 13;

    /** Returns an answer that says nothing about what the donor has delivered. */
    public static Unavailable of(long id) {
      return new Unavailable(id, PrefixSummary.EMPTY.end());
    }

    @Override
    public void write(Encoder out) {
      delivered.write(out.number(TAG).number(id));
    }
  }
}
