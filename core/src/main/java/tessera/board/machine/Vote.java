package tessera.board.machine;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** A board's "yes", with the timestamp that it proposes and that names its hold. */
public record Vote(String board, long timestamp) {
  static Vote read(Decoder in) {
    return new Vote(in.string(), in.number());
  }

  void write(Encoder out) {
    out.string(board).number(timestamp);
  }
}
