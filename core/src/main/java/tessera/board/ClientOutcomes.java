package tessera.board;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What one board remembers of one client: how far it has settled, and the outcomes of its later
 * edits. They lie in arrays, sorted by {@code n}. A client counts upwards, so they come at or near
 * the end and go from the front.
 */
final class ClientOutcomes {
  private static final int MIN_CAPACITY = 2;

  private final ClientId id;
  private long settled;
  private long expiryMillis;

  private long[] ns = new long[MIN_CAPACITY];
  private long[] seqs = new long[MIN_CAPACITY];
  private long[] expiries = new long[MIN_CAPACITY];
  private @Nullable Answer[] others = new Answer[MIN_CAPACITY];
  private int start;
  private int end;

  ClientOutcomes(ClientId id) {
    this.id = id;
  }

  ClientId id() {
    return id;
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

  int size() {
    return end - start;
  }

  @Nullable Outcome find(long n) {
    int index = Arrays.binarySearch(ns, start, end, n);
    return index < 0 ? null : new Outcome(seqs[index], others[index]);
  }

  /** Adds the outcome of an edit that has none. */
  void add(long n, Outcome outcome, long expiresMillis) {
    if (end == ns.length) {
      resize();
    }
    int index = -Arrays.binarySearch(ns, start, end, n) - 1;
    if (index < end) {
      System.arraycopy(ns, index, ns, index + 1, end - index);
      System.arraycopy(seqs, index, seqs, index + 1, end - index);
      System.arraycopy(expiries, index, expiries, index + 1, end - index);
      System.arraycopy(others, index, others, index + 1, end - index);
    }
    end++;
    ns[index] = n;
    seqs[index] = outcome.seq();
    expiries[index] = expiresMillis;
    others[index] = outcome.other();
    expiryMillis = Math.max(expiryMillis, expiresMillis);
  }

  /**
   * Makes whatever stands for this edit, its outcome or the settled mark, last at least so long.
   */
  void keep(long n, long expiresMillis) {
    int index = Arrays.binarySearch(ns, start, end, n);
    if (index >= 0) {
      expiries[index] = Math.max(expiries[index], expiresMillis);
    }
    expiryMillis = Math.max(expiryMillis, expiresMillis);
  }

  /** Raises the settled mark, and forgets the first outcomes while they are settled or expired. */
  void trim(long settledNow, long horizonMillis) {
    settled = Math.max(settled, settledNow);
    while (start < end && (ns[start] <= settled || expiries[start] < horizonMillis)) {
      others[start++] = null;
    }
    if (ns.length > 8 * Math.max(MIN_CAPACITY, size())) {
      resize();
    }
  }

  private void resize() {
    int limit = start + Math.max(MIN_CAPACITY, 2 * size());
    ns = Arrays.copyOfRange(ns, start, limit);
    seqs = Arrays.copyOfRange(seqs, start, limit);
    expiries = Arrays.copyOfRange(expiries, start, limit);
    others = Arrays.copyOfRange(others, start, limit);
    end -= start;
    start = 0;
  }

  /** Each outcome is written as its difference from the one before, mostly in four bytes. */
  void write(Encoder out) {
    id.write(out);
    out.number(settled).number(expiryMillis).number(size());
    for (int i = start; i < end; i++) {
      out.number(difference(ns, i)).number(difference(seqs, i)).number(difference(expiries, i));
      Answer other = others[i];
      out.flag(other != null);
      if (other != null) {
        AnswerCodec.write(other, out);
      }
    }
  }

  private long difference(long[] column, int index) {
    return index == start ? column[index] : column[index] - column[index - 1];
  }

  static ClientOutcomes read(Decoder in) {
    var client = new ClientOutcomes(ClientId.read(in));
    client.settled = in.number();
    client.expiryMillis = in.number();
    long n = 0;
    long seq = 0;
    long expiresMillis = 0;
    for (int left = in.int31(); left > 0; left--) {
      n += in.number();
      seq += in.number();
      expiresMillis += in.number();
      client.add(n, new Outcome(seq, in.flag() ? AnswerCodec.read(in) : null), expiresMillis);
    }
    return client;
  }
}
