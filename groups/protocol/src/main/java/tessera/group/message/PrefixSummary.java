package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.View;

/**
 * Everything that the group layer needs to know about the entries up to a position.
 *
 * @param sequencer the index of the member that holds the token after those entries
 * @param tokenPosition the position of the entry that gave that member the token, which identifies
 *     its term as sequencer
 * @param hasMessages false while the order contains only view starts and token passes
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

  /** Returns this summary extended to the position by entries that change nothing else. */
  public PrefixSummary at(long laterPosition) {
    return new PrefixSummary(laterPosition, view, sequencer, tokenPosition, hasMessages);
  }

  /** Returns this summary extended by messages, if there are any, and then by the entry. */
  public PrefixSummary after(LogEntry entry) {
    long end = entry.position();
    if (entry instanceof LogEntry.ViewStart start) {
      return new PrefixSummary(end, start.view(), 0, end, hasMessages);
    }
    return entry instanceof LogEntry.TokenPass pass
        ? new PrefixSummary(end, view, pass.taker(), end, hasMessages)
        : new PrefixSummary(end, view, sequencer, tokenPosition, true);
  }

  public Viewstamp end() {
    return new Viewstamp(view.number(), position);
  }
}
