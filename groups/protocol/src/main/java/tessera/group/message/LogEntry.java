package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.group.api.View;

/**
 * One position of a group's order. Members are named by their <em>seat</em>, which is their index
 * in the entry's view.
 */
public sealed interface LogEntry {
  /** The objects around one message take about this much memory. */
  int OVERHEAD_BYTES = 64;

  long position();

  long viewNumber();

  /** The point that a log must hold for this entry to follow it. */
  default Viewstamp previous() {
    return new Viewstamp(viewNumber(), position() - 1);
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

  /** A multicast, in its place. */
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

  /** From here on, {@code taker} is the sequencer. */
  record TokenPass(long position, long viewNumber, int taker) implements LogEntry {
    @Override
    public void write(Encoder out) {
      out.number(1).number(position).number(viewNumber).number(taker);
    }
  }

  /** A view's first entry. The point before it is the cut, where the view before it ends. */
  record ViewStart(long position, long previousView, View view) implements LogEntry {
    /** Only founding makes a view of this number; proposals begin above it. */
    public static final long FOUNDING_VIEW = 1;

    public static ViewStart after(Viewstamp cut, View view) {
      return new ViewStart(cut.position() + 1, cut.view(), view);
    }

    @Override
    public long viewNumber() {
      return view.number();
    }

    @Override
    public Viewstamp previous() {
      return new Viewstamp(previousView, position - 1);
    }

    @Override
    public void write(Encoder out) {
      view.write(out.number(2).number(position).number(previousView));
    }
  }
}
