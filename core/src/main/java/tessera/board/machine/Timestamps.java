package tessera.board.machine;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The clock readings of the replica that multicast an edit. They travel with the edit, so that
 * every replica decides it by the same readings. A <em>tick</em> is a value of the logical clock in
 * {@link DedupTable}.
 *
 * @param floorMillis the oldest {@code at} that the wall clocks allow now, or 0 if they are unknown
 * @param seenTick the board's tick when the sender looked for the edit's outcome and found none
 * @param agedTick a tick that the board had reached ten minutes before, by the monotonic clock
 * @param isFormat6 whether this was logged in disk format 6, where the floor could only rise and
 *     served as the logical clock too
 */
public record Timestamps(long floorMillis, long seenTick, long agedTick, boolean isFormat6) {
  /** For a message that carries none. */
  static final Timestamps NONE = new Timestamps(0, 0, 0);

  public Timestamps(long floorMillis, long seenTick, long agedTick) {
    this(floorMillis, seenTick, agedTick, false);
  }

  /** In format 6 the second number is never above the first, so a 0 and a 1 mark the later form. */
  static Timestamps read(Decoder in) {
    long first = in.number();
    long second = in.number();
    boolean isFormat6 = first != 0 || second != 1;
    long floorMillis = isFormat6 ? first : in.number();
    long seenTick = isFormat6 ? first - second : in.number();
    return new Timestamps(floorMillis, seenTick, seenTick - in.number(), isFormat6);
  }

  void write(Encoder out) {
    if (isFormat6) {
      out.number(floorMillis).number(floorMillis - seenTick);
    } else {
      out.number(0).number(1).number(floorMillis).number(seenTick);
    }
    out.number(seenTick - agedTick);
  }
}
