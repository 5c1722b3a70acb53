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
 * @param timeMillis the time that a majority's clocks have reached. It is 0 if they are unknown,
 *     and before disk format 11
 */
public record Timestamps(
    long floorMillis, long seenTick, long agedTick, int format, int namedDays, long timeMillis) {
  /** The time of a message whose sender cannot tell which clocks are right. Its edits get none. */
  public static final long UNDATED = -1;

  /** Stands for disk formats 10 and 11 too, whose rules for an edit began before 10 did. */
  public static final int PRESENT_FORMAT = 9;

  /** Marks the present format, followed by a time. */
  private static final int TIMED_MARK = 4;

  /** For a message that carries none, as the steps of formats 6 and 7 did. */
  static final Timestamps NONE = new Timestamps(0, 0, 0, 7, 0);

  /** Makes timestamps without a time. */
  public Timestamps(long floorMillis, long seenTick, long agedTick, int format, int namedDays) {
    this(floorMillis, seenTick, agedTick, format, namedDays, 0);
  }

  /** Makes timestamps of the present format, without a time. */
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
    int mark = first == 0 && second >= 1 && second <= TIMED_MARK ? (int) second : 0;
    int format = Math.min(6 + mark, PRESENT_FORMAT);
    boolean isFormat6 = format == 6;
    long floorMillis = isFormat6 ? first : in.number();
    long seenTick = isFormat6 ? first - second : in.number();
    long agedTick = seenTick - in.number();
    int namedDays = format >= PRESENT_FORMAT ? in.int31() : 0;
    long timeMillis = mark == TIMED_MARK ? usualTimeAt(floorMillis) + in.number() : 0;
    return new Timestamps(floorMillis, seenTick, agedTick, format, namedDays, timeMillis);
  }

  /** The floor follows the time closely, so their difference takes one byte. */
  private static long usualTimeAt(long floorMillis) {
    return floorMillis + DedupTable.RESEND_WINDOW_MILLIS;
  }

  void write(Encoder out) {
    if (isFormat6()) {
      out.number(floorMillis).number(floorMillis - seenTick);
    } else {
      out.number(0).number(timeMillis != 0 ? TIMED_MARK : format - 6);
      out.number(floorMillis).number(seenTick);
    }
    out.number(seenTick - agedTick);
    if (format >= PRESENT_FORMAT) {
      out.number(namedDays);
    }
    if (timeMillis != 0) {
      out.number(timeMillis - usualTimeAt(floorMillis));
    }
  }
}
