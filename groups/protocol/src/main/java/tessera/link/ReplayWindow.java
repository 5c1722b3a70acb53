package tessera.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.runtime.Clock;

/** Records which datagram numbers have arrived, in order to reject replays and to build acks. */
final class ReplayWindow {
  /** An ack is sent after at most this many datagrams, to keep a bulk sender's window moving. */
  private static final int MAX_UNACKED_DATAGRAMS = 16;

  /**
   * Beyond this many ranges the oldest is dropped, and missing datagrams below it are treated as
   * replays.
   */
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

  /** The received ranges in ascending order. No two are adjacent. */
  private final List<Range> ranges = new ArrayList<>();

  /** The lowest newly received number for each recent ack, and for the next ack. */
  private final long[] lowestNewByAck = new long[REPORTS];

  private int nextReport;
  private long forgottenThrough;
  private long timed;
  private long timedNanos;
  private int unacked;
  private long ackDueNanos = Clock.NEVER;

  /**
   * Creates a window that treats every number up to {@code highest} as a replay. The peer
   * retransmits any frames that this rejects.
   */
  ReplayWindow(long highest) {
    Arrays.fill(lowestNewByAck, NONE);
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
  void add(long number, boolean callsForAck, AckUrgency urgency, long nowNanos) {
    boolean inOrder = number == highest() + 1;
    insert(number);
    lowestNewByAck[nextReport] = Math.min(lowestNewByAck[nextReport], number);
    if (!callsForAck) {
      return;
    }
    if (number > timed) {
      timed = number;
      timedNanos = nowNanos;
    }
    unacked++;
    // An out-of-order arrival is acknowledged at once, so each new gap causes one prompt ack.
    boolean urgent = !inOrder || unacked >= MAX_UNACKED_DATAGRAMS;
    ackDueNanos = Math.min(ackDueNanos, urgent ? nowNanos : nowNanos + urgency.delayNanos());
  }

  /** Returns when an ack must be sent, even in a datagram of its own. */
  long ackDueNanos() {
    return ackDueNanos;
  }

  Ack ack(long framesBelow, long nowNanos) {
    long lowestNew = NONE;
    for (long lowest : lowestNewByAck) {
      lowestNew = Math.min(lowestNew, lowest);
    }
    int top = ranges.size() - 1;
    int count = Math.min(1, ranges.size());
    while (count < Math.min(ranges.size(), Ack.MAX_RANGES)
        && ranges.get(top - count).high >= lowestNew) {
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
    lowestNewByAck[nextReport] = NONE;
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
