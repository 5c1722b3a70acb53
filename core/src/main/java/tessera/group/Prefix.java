package tessera.group;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * All that the group layer needs to know of the entries up to a position.
 *
 * @param sequencer the seat that holds the token after them
 * @param tokenPosition the entry that gave it the token, which names that turn with the token
 * @param hasMessages false while the order holds nothing but views and passes
 */
record Prefix(long position, View view, int sequencer, long tokenPosition, boolean hasMessages) {
  static final Prefix EMPTY = new Prefix(0, View.NONE, 0, 0, false);

  static Prefix read(Decoder in) {
    return new Prefix(in.number(), View.read(in), in.int31(), in.number(), in.flag());
  }

  void write(Encoder out) {
    view.write(out.number(position));
    out.number(sequencer).number(tokenPosition).flag(hasMessages);
  }

  Point end() {
    return new Point(view.number(), position);
  }
}
