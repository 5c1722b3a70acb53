package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.runtime.Clock;

/** The datagram numbers that have arrived: both the replay window and the source of acks. */
final class ReplayWindow {
  /** How long an ack waits for a datagram to ride on. A lost tail is noticed this much later. */
  static final long MAX_ACK_DELAY_NANOS = MILLISECONDS.toNanos(4);

  /** A sender of bulk data hears back after this many datagrams, to keep its window moving. */
  private static final int MAX_UNACKED_DATAGRAMS = 16;

  /** Beyond this the oldest gap is given up, and what was missing there counts as a replay. */
  private static final int MAX_RANGES = 256;

  /** How many acks report each arrival, in case some are lost. */
  private static final int REPORTS = 4;

  private static final long NONE = Long.MAX_VALUE;

  private static final class Range {
    long low;
    long high;

    Range(long number) {
      low = number;
      high = number;
    }
  }

  /** Ascending, with a gap between each two. */
  private final List<Range> ranges = new ArrayList<>();

  /** The lowest arrival that was news in each recent ack, and in the next. */
  private final long[] lowestNews = new long[REPORTS];

  private int nextReport;
  private long forgottenThrough;
  private long timed;
  private long timedNanos;
  private int unacked;
  private long ackDueNanos = Clock.NEVER;

  /** Whatever has not arrived below {@code highest} counts as a replay, and is sent again. */
  ReplayWindow(long highest) {
    Arrays.fill(lowestNews, NONE);
    if (highest > 0) {
      ranges.add(new Range(highest));
      forgottenThrough = highest;
    }
  }

  long highest() {
    return ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).high;
  }

  boolean isNew(long number) {
    int below = lastRangeStartingAtOrBelow(number);
    return number > forgottenThrough && (below < 0 || number > ranges.get(below).high);
  }

  /** Records an authentic datagram that {@link #isNew}. */
  void add(long number, boolean callsForAck, boolean ackNow, long nowNanos) {
    boolean inOrder = number == highest() + 1;
    insert(number);
    lowestNews[nextReport] = Math.min(lowestNews[nextReport], number);
    if (!callsForAck) {
      return;
    }
    if (number > timed) {
      timed = number;
      timedNanos = nowNanos;
    }
    unacked++;
    // A gap is reported at once, and so only once unless more goes missing.
    boolean urgent = ackNow || !inOrder || unacked >= MAX_UNACKED_DATAGRAMS;
    ackDueNanos = Math.min(ackDueNanos, urgent ? nowNanos : nowNanos + MAX_ACK_DELAY_NANOS);
  }

  /** When an ack must leave, even alone. */
  long ackDueNanos() {
    return ackDueNanos;
  }

  Ack ack(long framesBelow, long nowNanos) {
    long oldestNews = NONE;
    for (long news : lowestNews) {
      oldestNews = Math.min(oldestNews, news);
    }
    int top = ranges.size() - 1;
    int count = Math.min(1, ranges.size());
    while (count < Math.min(ranges.size(), Ack.MAX_RANGES)
        && ranges.get(top - count).high >= oldestNews) {
      count++;
    }
    long[] bounds = new long[2 * count];
    for (int i = 0; i < count; i++) {
      bounds[2 * i] = ranges.get(top - i).high;
      bounds[2 * i + 1] = ranges.get(top - i).low;
    }
    long heldMicros = Math.min(NANOSECONDS.toMicros(nowNanos - timedNanos), Integer.MAX_VALUE);
    return new Ack(bounds, timed, heldMicros, framesBelow);
  }

  void onAckSent() {
    nextReport = (nextReport + 1) % REPORTS;
    lowestNews[nextReport] = NONE;
    unacked = 0;
    ackDueNanos = Clock.NEVER;
  }

  private void insert(long number) {
    int at = lastRangeStartingAtOrBelow(number);
    if (at >= 0 && ranges.get(at).high == number - 1) {
      ranges.get(at).high = number;
    } else {
      ranges.add(++at, new Range(number));
    }
    if (at + 1 < ranges.size() && ranges.get(at + 1).low == number + 1) {
      ranges.get(at + 1).low = ranges.get(at).low;
      ranges.remove(at);
    }
    if (ranges.size() > MAX_RANGES) {
      forgottenThrough = ranges.remove(0).high;
    }
  }

  private int lastRangeStartingAtOrBelow(long number) {
    int at = ranges.size() - 1;
    while (at >= 0 && ranges.get(at).low > number) {
      at--;
    }
    return at;
  }
}
