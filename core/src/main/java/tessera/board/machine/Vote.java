package tessera.board.machine;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** A board's yes vote. The timestamp is its proposal, and also identifies its hold. */
public record Vote(String board, long timestamp) {
  public static Vote read(Decoder in) {
    return new Vote(in.string(), in.number());
  }

  void write(Encoder out) {
    out.string(board).number(timestamp);
  }
}
