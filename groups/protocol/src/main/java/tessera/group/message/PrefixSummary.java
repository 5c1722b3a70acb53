package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.View;

/**
 * All that the group layer needs to know of the entries up to a position.
 *
 * @param sequencer the seat that holds the token after them
 * @param tokenPosition the entry that gave it the token, which names that turn with the token
 * @param hasMessages false while the order holds nothing but views and passes
 */
public record PrefixSummary(
    long position, View view, int sequencer, long tokenPosition, boolean hasMessages) {
  public static final PrefixSummary EMPTY = new PrefixSummary(0, View.NONE, 0, 0, false);

  static PrefixSummary read(Decoder in) {
    return new PrefixSummary(in.number(), View.read(in), in.int31(), in.number(), in.flag());
  }

  void write(Encoder out) {
    view.write(out.number(position));
    out.number(sequencer).number(tokenPosition).flag(hasMessages);
  }

  public Viewstamp end() {
    return new Viewstamp(view.number(), position);
  }
}
