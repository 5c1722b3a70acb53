package tessera.board.history;

import static java.util.concurrent.TimeUnit.DAYS;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.board.machine.BoardContent;

/**
 * Decides which of a board's edits get a {@link Base}:
 *
 * <ul>
 *   <li>The first, and the first after any change without an edit, such as a jump or a restore.
 *   <li>The first of each day. Edits expire by whole days, so the oldest that is kept has one.
 *   <li>One after each so many bytes of edits, which bounds the replay for a past state.
 * </ul>
 *
 * <p>Each board's day begins at its own time, and the bytes vary, so that boards do not all make a
 * base at once. The schedule is part of a snapshot, so a restart makes none either. No delivery
 * depends on it, and replicas need not agree.
 */
public final class BaseSchedule {
  private static final long DAY_MILLIS = DAYS.toMillis(1);

  /** The edits between two bases take one to two times this, or more on a large board. */
  private static final long LEAST_EDIT_BYTES = 512 << 10;

  private static final int EDIT_BYTES_PER_STATE_BYTE = 3;

  /** Twice this takes seconds to replay, so the largest boards get no more than that. */
  private static final long MOST_EDIT_BYTES = 16 << 20;

  /** What an edit counts for beside its operations. */
  private static final int ENVELOPE_BYTES = 128;

  private static final long NOT_BEGUN = -1;

  /** The digest of the board's content after the last edit. */
  private long lastDigest;

  private long lastMillis;
  private long lastDatedMillis;
  private long nextDayMillis;
  private long bytesLeft;

  /** The edits after this ordinal have times that never fall, as far as they have any. */
  private long steadyAfter = NOT_BEGUN;

  /** No edit up to this ordinal has a base. */
  private long unbasedThrough = NOT_BEGUN;

  /** No edit that this replica keeps has one up to this ordinal. Peers may keep earlier edits. */
  private long searchedThrough;

  /** Returns when the board's day began that this time is in. */
  public static long startOfDay(String board, long millis) {
    long phase = Math.floorMod((board.hashCode() * 0x9e3779b97f4a7c15L) >> 16, DAY_MILLIS);
    return millis - Math.floorMod(millis - phase, DAY_MILLIS);
  }

  /** Returns whether no later state can be rebuilt unless the next edit has a base. */
  boolean isNeeded(long digest) {
    return digest != lastDigest || steadyAfter == NOT_BEGUN;
  }

  boolean isDue(long digest, long editMillis) {
    return bytesLeft <= 0 || editMillis >= nextDayMillis || isNeeded(digest);
  }

  /** Notes that the edit which is being applied has its base, or that none could be made. */
  void onBase(BoardContent content, int stateBytes) {
    long byState = Math.min((long) EDIT_BYTES_PER_STATE_BYTE * stateBytes, MOST_EDIT_BYTES);
    long least = Math.max(LEAST_EDIT_BYTES, Math.max(byState, stateBytes));
    bytesLeft = least + Math.floorMod(content.knownDigest() + content.name().hashCode(), least);
    beginDay(content.name(), content.timeMillis());
  }

  private void beginDay(String board, long millis) {
    nextDayMillis = startOfDay(board, millis) + DAY_MILLIS;
  }

  void onApplied(BoardContent content, long ordinal, int opsBytes) {
    long millis = content.editMillis();
    if (steadyAfter == NOT_BEGUN) {
      steadyAfter = ordinal - 1;
      unbasedThrough = unbasedThrough == NOT_BEGUN ? ordinal - 1 : unbasedThrough;
    } else if (millis != 0 && millis < lastDatedMillis) {
      steadyAfter = ordinal - 1;
      beginDay(content.name(), millis);
    }
    lastDigest = content.knownDigest();
    lastMillis = millis;
    lastDatedMillis = millis != 0 ? millis : lastDatedMillis;
    bytesLeft -= ENVELOPE_BYTES + opsBytes;
  }

  /** Returns the time of the board's last edit, or 0 if it has none or that is not known. */
  long lastMillis() {
    return lastMillis;
  }

  /** Whether no edit has been applied since the board was made, restored or upgraded. */
  boolean isUnbegun() {
    return steadyAfter == NOT_BEGUN;
  }

  long steadyAfter() {
    return steadyAfter == NOT_BEGUN ? Long.MAX_VALUE : steadyAfter;
  }

  long unbasedThrough() {
    return Math.max(0, unbasedThrough);
  }

  /** Notes that a restored history may have brought bases. */
  void onRestoredWhole() {
    unbasedThrough = Math.max(unbasedThrough, 0);
  }

  /** Returns the ordinal after which a search for this replica's first base begins. */
  long searchedThrough() {
    return Math.max(searchedThrough, unbasedThrough);
  }

  void onSearchedThrough(long ordinal) {
    searchedThrough = Math.max(searchedThrough, ordinal);
  }

  void write(Encoder out, long format) {
    if (format >= Formats.BASES) {
      out.number(steadyAfter).number(unbasedThrough).fixed64(lastDigest).number(lastMillis);
      out.number(lastDatedMillis).number(nextDayMillis).number(bytesLeft);
    }
  }

  static BaseSchedule read(Decoder in, long format) {
    var schedule = new BaseSchedule();
    if (format >= Formats.BASES) {
      schedule.steadyAfter = in.number();
      // Earlier builds also stored what a search of a shortened history had shown.
      schedule.unbasedThrough = Math.min(in.number(), Math.max(0, schedule.steadyAfter));
      schedule.lastDigest = in.fixed64();
      schedule.lastMillis = in.number();
      schedule.lastDatedMillis = in.number();
      schedule.nextDayMillis = in.number();
      schedule.bytesLeft = in.number();
    }
    return schedule;
  }
}
