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
 * @param format the disk format in which this was logged, whose rules decide the edit: 6, 7 or
 *     {@link #PRESENT_FORMAT}
 * @param namedDays for how long before the floor {@link ForgottenEdits} keep their clients' names.
 *     It is 0 in formats 6 and 7
 */
public record Timestamps(
    long floorMillis, long seenTick, long agedTick, int format, int namedDays) {
  /** The mark that disk formats 10 and 11 write. Their rules for an edit began before 10 did. */
  static final int PRESENT_FORMAT = 9;

  /** For a message that carries none, as the steps of formats 6 and 7 did. */
  static final Timestamps NONE = new Timestamps(0, 0, 0, 7, 0);

  /** Makes the timestamps of a message that is logged now. */
  public Timestamps(long floorMillis, long seenTick, long agedTick, int namedDays) {
    this(floorMillis, seenTick, agedTick, PRESENT_FORMAT, namedDays);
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
    return new Timestamps(
        floorMillis, seenTick, agedTick, format, format >= PRESENT_FORMAT ? in.int31() : 0);
  }

  void write(Encoder out) {
    if (isFormat6()) {
      out.number(floorMillis).number(floorMillis - seenTick);
    } else {
      out.number(0).number(format - 6).number(floorMillis).number(seenTick);
    }
    out.number(seenTick - agedTick);
    if (format >= PRESENT_FORMAT) {
      out.number(namedDays);
    }
  }
}
