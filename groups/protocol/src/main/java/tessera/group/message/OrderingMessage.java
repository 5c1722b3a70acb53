package tessera.group.message;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** What members of one view say to each other. It means nothing in any other view. */
public sealed interface OrderingMessage extends GroupMessage {
  long view();

  /**
   * A run of the sender's messages.
   *
   * @param tokenPosition the turn with the token in which the receiver is to order them, or 0 if
   *     the sender does not take it for the sequencer
   */
  record Data(long view, long tokenPosition, List<Multicast> messages) implements OrderingMessage {
    static final int TAG = 5;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(tokenPosition).list(messages, Multicast::write);
    }
  }

  /** The sequencer's word on a run of positions. */
  record Order(long view, long firstPosition, List<Slot> slots) implements OrderingMessage {
    static final int TAG = 6;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(firstPosition).list(slots, Slot::write);
    }
  }

  /** What goes at one position. */
  sealed interface Slot {
    int weight();

    void write(Encoder out);

    static Slot read(Decoder in) {
      return in.flag() ? new Whole(LogEntry.read(in)) : new Reference(in.int31(), in.number());
    }
  }

  /** A message that the receiver has from its sender, or has sent itself. */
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

  /** An entry of the sequencer's own, or a small message that it sends on. */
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

  /** Asks for a member's last position, on behalf of some reads. */
  record ReadIndexRequest(long view, long round) implements OrderingMessage {
    static final int TAG = 8;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round);
    }
  }

  /** The answer of a member that is not wedged. */
  record ReadIndexReply(long view, long round, long last) implements OrderingMessage {
    static final int TAG = 9;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(view).number(round).number(last);
    }
  }
}
