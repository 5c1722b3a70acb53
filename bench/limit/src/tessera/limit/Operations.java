package tessera.limit;

import java.util.SplittableRandom;

/** Writes the workload's only operation, an amendment of about 200 bytes. */
final class Operations {
  static final int BERTHS = 10;

  private static final String ENDING = "\"}}]";
  private static final int TIME_DIGITS = 16;
  private static final int NOTE_LETTERS = 96 - TIME_DIGITS;
  private static final int DIFFERENT_NOTES = 4096;
  private static final long FIRST_SECOND = 1_800_000_000;
  private static final long SLOT_SECONDS = 48 * 3600;
  private static final long SHORTEST_STAY_SECONDS = 6 * 3600;
  private static final long STEP_SECONDS = 300;
  private static final int STARTS = 144;
  private static final int STAYS = 360;
  private static final byte[] LETTERS = drawLetters();

  private Operations() {}

  /**
   * Each call keeps to its own berth and two cranes for two days, as in Tessera's generator, so no
   * amendment conflicts. The note ends with the time at which the edit was due, for its watchers.
   */
  static Bytes putAmendment(Bytes to, int call, int draw, long dueNanos) {
    int crane = 2 * (call % BERTHS) + 1;
    long start = FIRST_SECOND + call / BERTHS * SLOT_SECONDS + draw % STARTS * STEP_SECONDS;
    long end = start + SHORTEST_STAY_SECONDS + draw / STARTS % STAYS * STEP_SECONDS;
    to.put("[{\"op\":\"amend\",\"id\":\"c").putDecimal(call);
    to.put("\",\"set\":{\"cranes\":[\"C").putDecimal(crane);
    if (draw % 7 < 4) {
      to.put("\",\"C").putDecimal(crane + 1);
    }
    to.put("\"],\"start\":").putDecimal(start).put(",\"end\":").putDecimal(end);
    to.put(",\"note\":\"").put(LETTERS, draw % DIFFERENT_NOTES, NOTE_LETTERS);
    return to.putHex(dueNanos).put(ENDING);
  }

  /** Reads the time from the note of the operation that ends at that index. */
  static long dueNanos(byte[] bytes, int end) {
    long nanos = 0;
    for (int i = end - ENDING.length() - TIME_DIGITS; i < end - ENDING.length(); i++) {
      nanos = nanos << 4 | Character.digit(bytes[i], 16);
    }
    return nanos;
  }

  private static byte[] drawLetters() {
    var random = new SplittableRandom(2);
    var letters = new byte[DIFFERENT_NOTES + NOTE_LETTERS];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = (byte) (random.nextInt(6) == 0 ? ' ' : random.nextInt('a', 'z' + 1));
    }
    return letters;
  }
}
