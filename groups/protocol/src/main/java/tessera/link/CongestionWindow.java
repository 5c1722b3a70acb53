package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Network;

/**
 * How many bytes may be in flight, new and repaired together.
 *
 * <p>This is NewReno (RFC 9002, section 7) with a floor. NewReno takes every loss for congestion,
 * and at a steady 5% would keep under ten datagrams in flight. Here light loss can't push the
 * window below {@link #LIGHT_LOSS_FLOOR_BYTES}; heavy loss can.
 *
 * <p>On a short path even the least window is tens of megabytes a second. A narrower path then
 * drops nearly every full datagram, and carries nothing but probes. So where most is lost,
 * datagrams are also spaced out in time.
 */
final class CongestionWindow {
  private static final int MIN_BYTES = 8 * Network.MAX_DATAGRAM_BYTES;
  private static final int LIGHT_LOSS_FLOOR_BYTES = 32 * Network.MAX_DATAGRAM_BYTES;
  private static final int MAX_BYTES = 512 << 10;

  private static final double DECREASE = 0.7;
  private static final double HEAVY_LOSS_RATE = 0.15;

  /** Well above any random loss that is worth fighting through. */
  private static final double HOPELESS_LOSS_RATE = 0.5;

  private static final long MIN_GAP_NANOS = MICROSECONDS.toNanos(100);
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** The loss rate is a moving average over about this many datagrams. */
  private static final int LOSS_RATE_DATAGRAMS = 64;

  private long limitBytes = LIGHT_LOSS_FLOOR_BYTES;
  private long slowStartEndBytes = MAX_BYTES;
  private long inFlightBytes;
  private double lossRate;
  private long gapNanos;
  private long newestSent;
  private long newestAtDecrease;
  private long newestWhenInUse;

  boolean hasRoom() {
    return inFlightBytes < limitBytes;
  }

  /** The least time between a full datagram and the next with frames. Nearly always zero. */
  long gapNanos() {
    return gapNanos;
  }

  /** The gap limits bytes per second, so a smaller datagram is followed by a shorter one. */
  long gapNanosAfter(int bytes) {
    return gapNanos * bytes / Network.MAX_DATAGRAM_BYTES;
  }

  /** Whether it is full, or what it lets through is being lost. */
  boolean isCongested() {
    return !hasRoom() || (inFlightBytes > 0 && lossRate >= HEAVY_LOSS_RATE);
  }

  boolean wouldFill(int bytes) {
    return inFlightBytes + bytes >= limitBytes;
  }

  void onSent(long number, int bytes) {
    inFlightBytes += bytes;
    newestSent = number;
    if (2 * inFlightBytes >= limitBytes) {
      newestWhenInUse = number;
    }
  }

  void onAcked(long number, int bytes) {
    inFlightBytes -= bytes;
    lossRate -= lossRate / LOSS_RATE_DATAGRAMS;
    // A narrow path passes small datagrams where it drops full ones, so while loss is heavy an
    // ack counts only by its size.
    long step = lossRate < HEAVY_LOSS_RATE ? gapNanos : gapNanosAfter(bytes);
    gapNanos = gapNanos < MIN_GAP_NANOS ? 0 : gapNanos - step / 12;
    // A window that was not in use has not been shown to be too small.
    if (number > newestAtDecrease && number <= newestWhenInUse) {
      boolean slowStart = limitBytes < slowStartEndBytes;
      long growth = slowStart ? bytes : (long) bytes * Network.MAX_DATAGRAM_BYTES / limitBytes;
      limitBytes = Math.min(limitBytes + growth, MAX_BYTES);
    }
  }

  void onLost(long number, int bytes) {
    inFlightBytes -= bytes;
    lossRate += (1 - lossRate) / LOSS_RATE_DATAGRAMS;
    // Once a round trip: what was sent before the last decrease could not have heeded it.
    if (number > newestAtDecrease) {
      newestAtDecrease = newestSent;
      limitBytes = Math.max((long) (limitBytes * DECREASE), Math.min(limitBytes, floorBytes()));
      slowStartEndBytes = limitBytes;
      if (gapNanos > 0 || lossRate >= HOPELESS_LOSS_RATE) {
        // Boldly while it is far too short, and then gently, or it would never come to rest.
        long growth = lossRate < HOPELESS_LOSS_RATE ? gapNanos / 4 : gapNanos;
        gapNanos = Math.max(MIN_GAP_NANOS, Math.min(gapNanos + growth, MAX_GAP_NANOS));
      }
    }
  }

  private long floorBytes() {
    return lossRate < HEAVY_LOSS_RATE ? LIGHT_LOSS_FLOOR_BYTES : MIN_BYTES;
  }
}
