package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.group.api.View;

/**
 * The entry at one position of a group's total order. Entries identify a member by its index in the
 * entry's view.
 */
public sealed interface LogEntry {
  /** The approximate memory overhead of the objects that hold one message. */
  int OVERHEAD_BYTES = 64;

  long position();

  long viewNumber();

  /** Returns the viewstamp that a log must contain for this entry to follow it. */
  default Viewstamp previous() {
    return new Viewstamp(previousView(), position() - 1);
  }

  /** Returns the view of the entry before this one. */
  default long previousView() {
    return viewNumber();
  }

  default int weight() {
    return OVERHEAD_BYTES;
  }

  void write(Encoder out);

  static LogEntry read(Decoder in) {
    int kind = in.int31();
    long position = in.number();
    return switch (kind) {
      case 0 -> new Message(position, in.number(), in.int31(), Multicast.read(in));
      case 1 -> new TokenPass(position, in.number(), in.int31());
      case 2 -> new ViewStart(position, in.number(), View.read(in));
      default -> throw new MalformedException("unknown entry " + kind);
    };
  }

  /** A multicast that has been assigned a position. */
  record Message(long position, long viewNumber, int sender, Multicast multicast)
      implements LogEntry {
    @Override
    public int weight() {
      return multicast.weight();
    }

    @Override
    public void write(Encoder out) {
      multicast.write(out.number(0).number(position).number(viewNumber).number(sender));
    }
  }

  /** Passes the ordering token: after this entry, {@code taker} is the sequencer. */
  record TokenPass(long position, long viewNumber, int taker) implements LogEntry {
    @Override
    public void write(Encoder out) {
      out.number(1).number(position).number(viewNumber).number(taker);
    }
  }

  /**
   * The first entry of a view. The viewstamp before it is the cut, where the previous view ends.
   */
  record ViewStart(long position, long previousView, View view) implements LogEntry {
    /** The number of the view that founding creates. Proposed views have higher numbers. */
    public static final long FOUNDING_VIEW = 1;

    public static ViewStart after(Viewstamp cut, View view) {
      return new ViewStart(cut.position() + 1, cut.view(), view);
    }

    @Override
    public long viewNumber() {
      return view.number();
    }

    @Override
    public void write(Encoder out) {
      view.write(out.number(2).number(position).number(previousView));
    }
  }
}
