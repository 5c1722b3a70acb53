package tessera.group.message;

import java.util.List;
import tessera.base.Encoder;

/** A request for a piece of the order, and its answers, which repeat its {@code id}. */
public sealed interface StateTransferMessage extends GroupMessage {
  long id();

  default int weight() {
    return 0;
  }

  /**
   * Asks for what comes after a position.
   *
   * @param view the view whose order is wanted, safe or not; or {@link #DELIVERED}
   * @param batches how large a piece of the tail is wanted
   */
  record Fetch(long id, long after, long view, Need need, int batches)
      implements StateTransferMessage {
    /** What will serve the asker. */
    public enum Need {
      /** Whichever is cheaper. */
      ANYTHING,
      /** Its own state, which is at that position, is wrong. */
      SNAPSHOT,
      /**
       * It has just had a snapshot, and by the end of another would be as far behind again. Or its
       * state is in dispute, and with a copy of the donor's it could not tell whether it was wrong.
       */
      ENTRIES
    }

    static final int TAG = 10;

    /** With the longest message on top, a piece of this many still fits a link. */
    public static final int MAX_BATCHES = 15;

    /** Asks only for what is delivered, and so belongs to every view to come. */
    public static final long DELIVERED = 0;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id).number(after).number(view).choice(need).number(batches);
    }
  }

  /** The next entries, and how far the donor had delivered. */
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
  record Chunk(long id, byte[] bytes, boolean more) implements StateTransferMessage {
    static final int TAG = 12;

    @Override
    public int weight() {
      return bytes.length;
    }

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(id).bytes(bytes).flag(more);
    }
  }

  /**
   * The donor cannot vouch for what was asked.
   *
   * @param delivered how far it has delivered, at least. The asker may hold those very entries, and
   *     lack only the word that they are safe
   */
  record Unavailable(long id, Viewstamp delivered) implements StateTransferMessage {
    static final int TAG = 13;

    @Override
    public void write(Encoder out) {
      delivered.write(out.number(TAG).number(id));
    }
  }
}
