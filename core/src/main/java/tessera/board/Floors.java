package tessera.board;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What the sender of an edit knows about the board's floor on {@code at}.
 *
 * @param nextMillis how far the wall clocks say that it may rise
 * @param seenMillis where it stood when the sender looked for the edit's outcome and found none
 * @param agedMillis where it stood a {@link FloorTrail}'s length ago, by the sender's stopwatch
 */
record Floors(long nextMillis, long seenMillis, long agedMillis) {
  static Floors read(Decoder in) {
    long nextMillis = in.number();
    long seenMillis = nextMillis - in.number();
    return new Floors(nextMillis, seenMillis, seenMillis - in.number());
  }

  void write(Encoder out) {
    out.number(nextMillis).number(nextMillis - seenMillis).number(seenMillis - agedMillis);
  }
}
