package tessera.board.machine;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.migration.OldTimestamps;
import tessera.migration.ReplayRules;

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

  public static final int PRESENT_FORMAT = ReplayRules.PRESENT_FORMAT;

  /** After a 0, this marks the present format. */
  private static final int MARK = 3;

  /** Marks the present format, followed by a time. */
  private static final int TIMED_MARK = 4;

  /** For a message that carries none. */
  static final Timestamps NONE = OldTimestamps.absent();

  /** Makes timestamps without a time. */
  public Timestamps(long floorMillis, long seenTick, long agedTick, int format, int namedDays) {
    this(floorMillis, seenTick, agedTick, format, namedDays, 0);
  }

  /** Makes timestamps of the present format, without a time. */
  public Timestamps(long floorMillis, long seenTick, long agedTick, int namedDays) {
    this(floorMillis, seenTick, agedTick, PRESENT_FORMAT, namedDays);
  }

  public Timestamps at(long millis) {
    return new Timestamps(floorMillis, seenTick, agedTick, format, namedDays, millis);
  }

  ReplayRules rules() {
    return ReplayRules.of(format);
  }

  public static Timestamps read(Decoder in) {
    long first = in.number();
    long second = in.number();
    if (first != 0 || (second != MARK && second != TIMED_MARK)) {
      return OldTimestamps.read(first, second, in);
    }
    long floorMillis = in.number();
    long seenTick = in.number();
    long agedTick = seenTick - in.number();
    int namedDays = in.int31();
    long timeMillis = second == TIMED_MARK ? usualTimeAt(floorMillis) + in.number() : 0;
    return new Timestamps(floorMillis, seenTick, agedTick, PRESENT_FORMAT, namedDays, timeMillis);
  }

  /** The floor follows the time closely, so their difference takes one byte. */
  private static long usualTimeAt(long floorMillis) {
    return floorMillis + DedupTable.RESEND_WINDOW_MILLIS;
  }

  void write(Encoder out) {
    if (format != PRESENT_FORMAT) {
      OldTimestamps.write(this, out);
      return;
    }
    out.number(0).number(timeMillis != 0 ? TIMED_MARK : MARK);
    out.number(floorMillis).number(seenTick).number(seenTick - agedTick).number(namedDays);
    if (timeMillis != 0) {
      out.number(timeMillis - usualTimeAt(floorMillis));
    }
  }
}
