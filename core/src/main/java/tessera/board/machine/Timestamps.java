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
 * @param format the disk format in which this was logged, whose rules decide the edit
 * @param namedDays for how long before the floor {@link ForgottenEdits} keep their clients' names.
 *     It is 0 before format 9
 */
public record Timestamps(
    long floorMillis, long seenTick, long agedTick, int format, int namedDays) {
  /** For a message that carries none. */
  static final Timestamps NONE = new Timestamps(0, 0, 0);

  public Timestamps(long floorMillis, long seenTick, long agedTick) {
    this(floorMillis, seenTick, agedTick, 8);
  }

  public Timestamps(long floorMillis, long seenTick, long agedTick, int format) {
    this(floorMillis, seenTick, agedTick, format, 0);
  }

  /** In format 6 the floor could only rise, and served as the logical clock too. */
  boolean isFormat6() {
    return format == 6;
  }

  /** In format 6 the second number is never above the first, so a 0 and a 1 to 3 mark 7 to 9. */
  static Timestamps read(Decoder in) {
    long first = in.number();
    long second = in.number();
    int format = first == 0 && second >= 1 && second <= 3 ? 6 + (int) second : 6;
    boolean isFormat6 = format == 6;
    long floorMillis = isFormat6 ? first : in.number();
    long seenTick = isFormat6 ? first - second : in.number();
    long agedTick = seenTick - in.number();
    return new Timestamps(floorMillis, seenTick, agedTick, format, format >= 9 ? in.int31() : 0);
  }

  void write(Encoder out) {
    if (isFormat6()) {
      out.number(floorMillis).number(floorMillis - seenTick);
    } else {
      out.number(0).number(format - 6).number(floorMillis).number(seenTick);
    }
    out.number(seenTick - agedTick);
    if (format >= 9) {
      out.number(namedDays);
    }
  }
}
