package tessera.group.message;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A message between the members of one view. It has no meaning in any other view. */
public sealed interface OrderingMessage extends GroupMessage {
  long view();

  /**
   * Consecutive multicasts from the sender.
   *
   * @param tokenPosition the position at which the receiver got the token that it should order them
   *     with, or 0 if the sender does not regard the receiver as the sequencer
   */
  record Data(long view, long tokenPosition, List<Multicast> messages) implements OrderingMessage {
    static final int TAG = 5;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(tokenPosition).list(messages, Multicast::write);
    }
  }

  /** The sequencer's assignment of entries to consecutive positions. */
  record Order(long view, long firstPosition, List<Slot> slots) implements OrderingMessage {
    static final int TAG = 6;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(firstPosition).number(slots.size());
      for (int i = 0; i < slots.size(); i++) {
        slots.get(i).write(out);
      }
    }
  }

  /** The content of one position in an {@link Order}. */
  sealed interface Slot {
    int weight();

    void write(Encoder out);

    static Slot read(Decoder in) {
      return in.flag() ? new Whole(LogEntry.read(in)) : new Reference(in.int31(), in.number());
    }
  }

  /** Refers to a message that the receiver got directly from its sender, or sent itself. */
  record Reference(int sender, long seq) implements Slot {
    @Override
    public int weight() {
      return LogEntry.OVERHEAD_BYTES;
    }

    @Override
    public void write(Encoder out) {
      out.flag(false).number(sender).number(seq);
    }
  }

  /** A complete entry: either the sequencer's own, or a small message that it relays. */
  record Whole(LogEntry entry) implements Slot {
    @Override
    public int weight() {
      return entry.weight();
    }

    @Override
    public void write(Encoder out) {
      entry.write(out.flag(true));
    }
  }

  /** Asks for a member's last log position, on behalf of a batch of reads. */
  record ReadIndexRequest(long view, long round) implements OrderingMessage {
    static final int TAG = 8;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round);
    }
  }

  /**
   * The reply to a {@link ReadIndexRequest}. A wedged member does not send it.
   *
   * @param digest the sender's state hash at the position {@code delivered}, unless that is 0
   */
  record ReadIndexReply(long view, long round, long last, long delivered, long digest)
      implements OrderingMessage {
    static final int TAG = 9;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round).number(last).number(delivered).fixed64(digest);
    }
  }

  /** Asks the sequencer to complete a round of reads for a member that reaches no majority. */
  record ReadIndexDelegation(long view, long round) implements OrderingMessage {
    static final int TAG = 22;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round);
    }
  }

  /**
   * The reply to a {@link ReadIndexDelegation}. The round's reads may proceed once the position is
   * delivered.
   */
  record ReadIndexGrant(long view, long round, long position) implements OrderingMessage {
    static final int TAG = 23;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round).number(position);
    }
  }
}
