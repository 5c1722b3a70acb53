package tessera.board.machine;

import java.util.Arrays;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A set of times, stored as a few closed intervals. It may come to contain more than was added, but
 * never less: when there are too many intervals, it fills the gap that is narrowest relative to its
 * distance from the present. The gap that a clock jump leaves is therefore filled last, even if
 * older gaps are wider.
 */
public final class IntervalSet {
  public static final int MAX_INTERVALS = 8;

  private static final long[] EMPTY = {};

  /** The first and the last time of each interval, in ascending order. */
  private long[] bounds = EMPTY;

  int size() {
    return bounds.length / 2;
  }

  long from(int interval) {
    return bounds[2 * interval];
  }

  long to(int interval) {
    return bounds[2 * interval + 1];
  }

  boolean contains(long millis) {
    for (int i = size() - 1; i >= 0 && millis <= to(i); i--) {
      if (from(i) <= millis) {
        return true;
      }
    }
    return false;
  }

  /** Adds an interval that lies at the present. */
  void add(long fromMillis, long toMillis) {
    add(fromMillis, toMillis, fromMillis);
  }

  void add(long fromMillis, long toMillis, long nowMillis) {
    int first = 0;
    while (first < size() && to(first) < fromMillis) {
      first++;
    }
    int end = first;
    long low = fromMillis;
    long high = Math.max(fromMillis, toMillis);
    for (; end < size() && from(end) <= high; end++) {
      low = Math.min(low, from(end));
      high = Math.max(high, to(end));
    }
    replace(first, end, low, high);
    if (size() > MAX_INTERVALS) {
      fillNarrowestGap(nowMillis);
    }
  }

  private void fillNarrowestGap(long nowMillis) {
    int narrowest = 0;
    for (int i = 1; i < size() - 1; i++) {
      if (relativeGap(i, nowMillis) < relativeGap(narrowest, nowMillis)) {
        narrowest = i;
      }
    }
    replace(narrowest, narrowest + 2, from(narrowest), to(narrowest + 1));
  }

  /** The width of the gap after this interval, divided by its distance from the present. */
  private double relativeGap(int interval, long nowMillis) {
    double start = (double) to(interval);
    double end = (double) from(interval + 1);
    double now = (double) nowMillis;
    return (end - start) / Math.max(1, Math.max(start - now, now - end));
  }

  /** Puts one interval in the place of those from {@code first} up to but excluding {@code end}. */
  private void replace(int first, int end, long fromMillis, long toMillis) {
    if (end != first + 1) {
      long[] resized = Arrays.copyOf(bounds, bounds.length + 2 * (first + 1 - end));
      System.arraycopy(bounds, 2 * end, resized, 2 * first + 2, bounds.length - 2 * end);
      bounds = resized;
    }
    bounds[2 * first] = fromMillis;
    bounds[2 * first + 1] = toMillis;
  }

  void write(Encoder out) {
    out.number(size());
    for (int i = 0; i < bounds.length; i++) {
      out.number(bounds[i] - (i == 0 ? 0 : bounds[i - 1]));
    }
  }

  void read(Decoder in) {
    int size = in.int31();
    if (size > MAX_INTERVALS) {
      throw new MalformedException("a set has too many intervals");
    }
    bounds = new long[2 * size];
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = in.number() + (i == 0 ? 0 : bounds[i - 1]);
    }
  }
}
