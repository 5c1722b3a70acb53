package tessera.board.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.DedupWatermarks.Tombstone;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * One client's entry in a board's deduplication table: its settled mark, and the outcomes of its
 * later edits. The outcomes are the rows of one array, sorted by {@code n}. A client counts
 * upwards, so rows are added at or near the end and removed from the front. A client that settles
 * as it goes reuses two rows indefinitely, and creates no garbage.
 */
final class ClientOutcomes {
  private static final int MIN_ROWS = 2;

  // The columns.
  private static final int N = 0;
  private static final int SEQ = 1;
  private static final int LATEST_AT = 2;
  private static final int TICK = 3;
  private static final int WIDTH = 4;

  /** Each {@code at} is rounded outwards to this, so that a snapshot finds most of them equal. */
  private static final long STEP_MILLIS = 10_000;

  /**
   * In disk format 6, an outcome's expiry was more than this much above the floor at the time when
   * it was recorded.
   */
  private static final long FORMAT6_LIFETIME_MILLIS = 2 * DedupTable.RESEND_WINDOW_MILLIS;

  private final String name;
  private long settled;
  private long lastTick;

  /** Contains every {@code at} that has been judged, or answered from here. */
  private IntervalSet attempts = new IntervalSet();

  // The highest n and the latest "at" of the outcomes that were dropped for their age.
  private long forgottenN;
  private long forgottenAtMillis;

  private long[] rows = new long[MIN_ROWS * WIDTH];

  /** By row, the encoded answers that are more than a {@code seq}. Null until there is one. */
  private byte @Nullable [] @Nullable [] others;

  private int start;
  private int end;

  ClientOutcomes(String name) {
    this.name = name;
  }

  /**
   * Returns the key of the edit's client. It includes the subject, so that one subject cannot
   * settle another's edits.
   */
  static String nameIn(EditId edit) {
    return edit.subject().length() + ":" + edit.subject() + edit.client();
  }

  String name() {
    return name;
  }

  long settled() {
    return settled;
  }

  /**
   * Returns the tick at which the latest outcome was added. The settled mark replaces the outcomes
   * that it removed, so it must last as long as they would have.
   */
  long lastTick() {
    return lastTick;
  }

  long latestAtMillis() {
    return attempts.size() == 0 ? 0 : attempts.to(attempts.size() - 1);
  }

  /** Returns the tombstones that must remain when this client is dropped. */
  List<Tombstone> tombstones() {
    var all = new ArrayList<Tombstone>(attempts.size());
    for (int i = 0; i < attempts.size(); i++) {
      all.add(new Tombstone(Tombstone.keyOf(name), highest(), attempts.from(i), attempts.to(i)));
    }
    return all;
  }

  boolean mayHaveForgotten(long n, long atMillis) {
    return n <= forgottenN && atMillis <= forgottenAtMillis;
  }

  /** The highest {@code n} that is settled, or has or had an outcome. */
  long highest() {
    return Math.max(Math.max(settled, forgottenN), size() == 0 ? 0 : get(end - 1, N));
  }

  int size() {
    return end - start;
  }

  @Nullable EditOutcome find(long n) {
    int row = firstRowFrom(n);
    if (!holds(row, n)) {
      return null;
    }
    byte[] other = otherAt(row);
    return other == null
        ? EditOutcome.appliedAt(get(row, SEQ))
        : EditOutcome.of(AnswerCodec.read(new Decoder(other)));
  }

  /** Adds the outcome of an edit that has none. */
  void add(long n, EditOutcome outcome, long atMillis, long tick) {
    Answer other = outcome.other();
    add(n, outcome.seq(), other == null ? null : encode(other), addAttempt(atMillis), tick);
    lastTick = Math.max(lastTick, tick);
  }

  /**
   * Records another attempt, so that the edit's eventual tombstone also blocks a copy with this
   * {@code at}.
   */
  void noteAttempt(long n, long atMillis) {
    long roundedMillis = addAttempt(atMillis);
    int row = firstRowFrom(n);
    if (holds(row, n)) {
      rows[row * WIDTH + LATEST_AT] = Math.max(get(row, LATEST_AT), roundedMillis);
    }
  }

  /**
   * Initialises a client from a backup or from disk format 6, where only an upper bound on {@code
   * at} is known. Its last edit lies within one outcome lifetime of that bound, and the floor
   * covers anything earlier.
   *
   * @param floorMillis the floor of format 6, or 0
   */
  void assumeAttemptsUpTo(long latestMillis, long floorMillis) {
    long lastEditMillis = latestMillis - FORMAT6_LIFETIME_MILLIS - STEP_MILLIS;
    attempts.add(
        floorMillis == 0 ? lastEditMillis : Math.min(floorMillis, lastEditMillis), latestMillis);
    lastTick = Math.max(lastTick, floorMillis == 0 ? 0 : format6Tick(latestMillis));
  }

  /** The floor that had to be passed before format 6 forgot an outcome. */
  static long format6Expiry(long atMillis, long floorMillis) {
    long millis =
        Math.max(atMillis + DedupTable.RESEND_WINDOW_MILLIS, floorMillis + FORMAT6_LIFETIME_MILLIS);
    return (millis / STEP_MILLIS + 1) * STEP_MILLIS;
  }

  /** The tick that stands for an expiry. Its outcome was remembered no later than that. */
  static long format6Tick(long expiryMillis) {
    return expiryMillis - FORMAT6_LIFETIME_MILLIS;
  }

  /** Raises the format 6 expiry of this client, and of the edit's outcome if that is here. */
  void keepUntil(long n, long expiryMillis) {
    int row = firstRowFrom(n);
    if (holds(row, n)) {
      rows[row * WIDTH + TICK] = Math.max(get(row, TICK), format6Tick(expiryMillis));
    }
    lastTick = Math.max(lastTick, format6Tick(expiryMillis));
  }

  /** Derives all else from the expiries, since a snapshot of format 6 holds nothing more. */
  void convertFromFormat6(long floorMillis) {
    forgottenN = 0;
    forgottenAtMillis = 0;
    attempts = new IntervalSet();
    assumeAttemptsUpTo(lastTick + FORMAT6_LIFETIME_MILLIS, floorMillis);
    for (int row = start; row < end; row++) {
      rows[row * WIDTH + LATEST_AT] = get(row, TICK) + FORMAT6_LIFETIME_MILLIS;
    }
  }

  /** Returns the time rounded up. */
  private long addAttempt(long atMillis) {
    long fromMillis = atMillis - Math.floorMod(atMillis, STEP_MILLIS);
    attempts.add(fromMillis, fromMillis + STEP_MILLIS);
    return fromMillis + STEP_MILLIS;
  }

  /** Raises the settled mark, and forgets the first outcomes while they are settled or old. */
  void trim(long settledNow, long agedTick) {
    settled = Math.max(settled, settledNow);
    while (start < end && (get(start, N) <= settled || get(start, TICK) < agedTick)) {
      if (get(start, N) > settled) {
        forgottenN = Math.max(forgottenN, get(start, N));
        forgottenAtMillis = Math.max(forgottenAtMillis, get(start, LATEST_AT));
      }
      setOther(start++, null);
    }
    if (capacity() > 8 * Math.max(MIN_ROWS, size())) {
      resize();
    }
  }

  private void add(long n, long seq, byte @Nullable [] other, long atMillis, long tick) {
    if (end == capacity()) {
      makeRoom();
    }
    int row = firstRowFrom(n);
    moveRows(row, row + 1);
    rows[row * WIDTH + N] = n;
    rows[row * WIDTH + SEQ] = seq;
    rows[row * WIDTH + LATEST_AT] = atMillis;
    rows[row * WIDTH + TICK] = tick;
    setOther(row, other);
  }

  private int firstRowFrom(long n) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle, N) < n) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean holds(int row, long n) {
    return row < end && get(row, N) == n;
  }

  private long get(int row, int column) {
    return rows[row * WIDTH + column];
  }

  private byte @Nullable [] otherAt(int row) {
    return others == null ? null : others[row];
  }

  private void setOther(int row, byte @Nullable [] other) {
    if (others == null && other != null) {
      others = new byte[capacity()][];
    }
    if (others != null) {
      others[row] = other;
    }
  }

  private int capacity() {
    return rows.length / WIDTH;
  }

  private void makeRoom() {
    if (start < size()) {
      resize();
    } else {
      moveRows(start, 0);
      start = 0;
    }
  }

  /** Moves a row and all those after it. */
  private void moveRows(int from, int to) {
    System.arraycopy(rows, from * WIDTH, rows, to * WIDTH, (end - from) * WIDTH);
    if (others != null) {
      System.arraycopy(others, from, others, to, end - from);
    }
    end += to - from;
  }

  private void resize() {
    int limit = start + Math.max(MIN_ROWS, 2 * size());
    rows = Arrays.copyOfRange(rows, start * WIDTH, limit * WIDTH);
    others = others == null ? null : Arrays.copyOfRange(others, start, limit);
    end -= start;
    start = 0;
  }

  private static byte[] encode(Answer answer) {
    var out = new Encoder();
    AnswerCodec.write(answer, out);
    return out.toBytes();
  }

  /** Each outcome is written as its difference from the one before, mostly in five bytes. */
  void write(Encoder out) {
    out.string(name).number(settled).number(lastTick).number(forgottenN).number(forgottenAtMillis);
    attempts.write(out);
    out.number(size());
    for (int row = start; row < end; row++) {
      for (int column = 0; column < WIDTH; column++) {
        out.number(get(row, column) - (row == start ? 0 : get(row - 1, column)));
      }
      byte[] other = otherAt(row);
      out.flag(other != null);
      if (other != null) {
        out.bytes(other);
      }
    }
  }

  static ClientOutcomes read(Decoder in) {
    var client = new ClientOutcomes(in.string());
    client.settled = in.number();
    client.lastTick = in.number();
    client.forgottenN = in.number();
    client.forgottenAtMillis = in.number();
    client.attempts.read(in);
    client.readRows(in, WIDTH);
    return client;
  }

  /**
   * Reads disk format 6, which has no ticks, and stores a later time, the expiry, in place of each
   * {@code at}.
   */
  static ClientOutcomes readFormat6(Decoder in, long floorMillis) {
    var client = new ClientOutcomes(in.string());
    client.settled = in.number();
    client.assumeAttemptsUpTo(in.number(), floorMillis);
    client.readRows(in, TICK);
    for (int row = client.start; row < client.end; row++) {
      client.rows[row * WIDTH + TICK] =
          floorMillis == 0 ? 0 : format6Tick(client.get(row, LATEST_AT));
    }
    return client;
  }

  private void readRows(Decoder in, int columns) {
    long[] row = new long[WIDTH];
    for (int left = in.int31(); left > 0; left--) {
      for (int column = 0; column < columns; column++) {
        row[column] += in.number();
      }
      if (size() > 0 && row[N] <= get(end - 1, N)) {
        throw new MalformedException("a client's outcomes are out of order");
      }
      add(row[N], row[SEQ], in.flag() ? in.bytes() : null, row[LATEST_AT], row[TICK]);
    }
  }
}
