package tessera.board;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * What one board remembers of one client: how far it has settled, and the outcomes of its later
 * edits. They are the rows of one array, sorted by {@code n}. A client counts upwards, so they come
 * at or near the end and go from the front; one that settles as it goes reuses two rows for ever,
 * and leaves the collector nothing to do.
 */
final class ClientOutcomes {
  private static final int MIN_ROWS = 2;

  // The columns.
  private static final int N = 0;
  private static final int SEQ = 1;
  private static final int EXPIRY = 2;
  private static final int WIDTH = 3;

  private final String name;
  private long settled;
  private long expiryMillis;
  private long[] rows = new long[MIN_ROWS * WIDTH];

  /** By row, the encoded answers that are more than a {@code seq}. Null until there is one. */
  private byte @Nullable [] @Nullable [] others;

  private int start;
  private int end;

  ClientOutcomes(String name) {
    this.name = name;
  }

  /** A client's name is private to its subject, so nobody can settle another's edits. */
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
   * The latest expiry of any outcome that was ever here. The settled mark stands in for the
   * outcomes that it removed, so it must last as long as they would have.
   */
  long expiryMillis() {
    return expiryMillis;
  }

  /** The highest {@code n} that is settled or has an outcome. */
  long highest() {
    return size() == 0 ? settled : Math.max(settled, get(end - 1, N));
  }

  int size() {
    return end - start;
  }

  @Nullable Outcome find(long n) {
    int row = firstRowFrom(n);
    if (!holds(row, n)) {
      return null;
    }
    byte[] other = otherAt(row);
    return other == null
        ? Outcome.appliedAt(get(row, SEQ))
        : Outcome.of(AnswerCodec.read(new Decoder(other)));
  }

  /** Adds the outcome of an edit that has none. */
  void add(long n, Outcome outcome, long expiresMillis) {
    Answer other = outcome.other();
    add(n, outcome.seq(), other == null ? null : encode(other), expiresMillis);
  }

  /**
   * Makes whatever stands for this edit, its outcome or the settled mark, last at least so long.
   */
  void keep(long n, long expiresMillis) {
    int row = firstRowFrom(n);
    if (holds(row, n)) {
      rows[row * WIDTH + EXPIRY] = Math.max(get(row, EXPIRY), expiresMillis);
    }
    expiryMillis = Math.max(expiryMillis, expiresMillis);
  }

  /** Raises the settled mark, and forgets the first outcomes while they are settled or expired. */
  void trim(long settledNow, long horizonMillis) {
    settled = Math.max(settled, settledNow);
    while (start < end && (get(start, N) <= settled || get(start, EXPIRY) < horizonMillis)) {
      setOther(start++, null);
    }
    if (capacity() > 8 * Math.max(MIN_ROWS, size())) {
      resize();
    }
  }

  private void add(long n, long seq, byte @Nullable [] other, long expiresMillis) {
    if (end == capacity()) {
      makeRoom();
    }
    int row = firstRowFrom(n);
    moveRows(row, row + 1);
    rows[row * WIDTH + N] = n;
    rows[row * WIDTH + SEQ] = seq;
    rows[row * WIDTH + EXPIRY] = expiresMillis;
    setOther(row, other);
    expiryMillis = Math.max(expiryMillis, expiresMillis);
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

  /** Each outcome is written as its difference from the one before, mostly in four bytes. */
  void write(Encoder out) {
    out.string(name).number(settled).number(expiryMillis).number(size());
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
    client.expiryMillis = in.number();
    long n = 0;
    long seq = 0;
    long expiresMillis = 0;
    for (int left = in.int31(); left > 0; left--) {
      n += in.number();
      if (client.size() > 0 && n <= client.get(client.end - 1, N)) {
        throw new MalformedException("a client's outcomes are out of order");
      }
      seq += in.number();
      expiresMillis += in.number();
      client.add(n, seq, in.flag() ? in.bytes() : null, expiresMillis);
    }
    return client;
  }
}
