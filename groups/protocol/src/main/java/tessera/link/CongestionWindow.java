package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.runtime.Network;

/**
 * Limits the bytes in flight on a link, counting both new data and retransmissions.
 *
 * <p>This is NewReno (RFC 9002, section 7) with a floor. NewReno treats every loss as congestion,
 * and at a steady 5% loss it would keep fewer than ten datagrams in flight. Here only heavy loss
 * can push the window below {@link #LIGHT_LOSS_FLOOR_BYTES}.
 *
 * <p>On a path with a short round trip, even the minimum window allows tens of megabytes a second.
 * A path with less bandwidth would drop nearly every full datagram and carry only probes. Datagrams
 * are therefore also paced when most of them are lost.
 */
final class CongestionWindow {
  private static final int MIN_BYTES = 8 * Network.MAX_DATAGRAM_BYTES;
  private static final int LIGHT_LOSS_FLOOR_BYTES = 32 * Network.MAX_DATAGRAM_BYTES;
  private static final int MAX_BYTES = 512 << 10;

  private static final double DECREASE = 0.7;

  /** Two losses in quick succession reach this. */
  private static final double NOTABLE_LOSS_RATE = 0.025;

  private static final double HEAVY_LOSS_RATE = 0.15;

  /**
   * The loss rate at which pacing starts. It is well above any random loss that retransmission
   * alone should overcome.
   */
  private static final double PACING_LOSS_RATE = 0.5;

  private static final long MIN_GAP_NANOS = MICROSECONDS.toNanos(100);
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** The loss rate is a moving average over about this many datagrams. */
  private static final int LOSS_RATE_DATAGRAMS = 64;

  /** The average decays to this about 320 datagrams after a single loss. */
  private static final double NEGLIGIBLE_LOSS_RATE = 0.0001;

  /** A new link counts as lossy until about 45 datagrams have shown that it is not. */
  private static final double INITIAL_LOSS_RATE = 2 * NEGLIGIBLE_LOSS_RATE;

  private long limitBytes = LIGHT_LOSS_FLOOR_BYTES;
  private long slowStartEndBytes = MAX_BYTES;
  private long inFlightBytes;
  private double lossRate = INITIAL_LOSS_RATE;
  private long gapNanos;
  private long newestSent;
  private long newestAtDecrease;
  private long newestWhenInUse;
  private long newestInSilence;

  boolean hasRoom() {
    return inFlightBytes < limitBytes;
  }

  /**
   * Returns the minimum time between a full datagram and the next one with frames. It is nearly
   * always zero.
   */
  long gapNanos() {
    return gapNanos;
  }

  /** The gap limits bytes per second, so a smaller datagram is followed by a shorter one. */
  long gapNanosAfter(int bytes) {
    return gapNanos * bytes / Network.MAX_DATAGRAM_BYTES;
  }

  /** Returns whether the window is full, or the datagrams that it admits are being lost. */
  boolean isCongested() {
    return !hasRoom() || (inFlightBytes > 0 && isLossHeavy());
  }

  /** Works like {@link #hasLostRecently}, but presumes nothing of a new link. */
  boolean hasSeenLoss() {
    return lossRate > INITIAL_LOSS_RATE;
  }

  boolean isLossy() {
    return lossRate >= NOTABLE_LOSS_RATE;
  }

  boolean isLossHeavy() {
    return lossRate >= HEAVY_LOSS_RATE;
  }

  boolean hasLostRecently() {
    return lossRate > NEGLIGIBLE_LOSS_RATE;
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

  /**
   * Forgets the loss rate and the pacing, because the peer has acknowledged nothing for long. What
   * was lost before or during an outage says nothing about the path that has come back.
   */
  void onSilenceEnded() {
    newestInSilence = newestSent;
    lossRate = Math.min(lossRate, INITIAL_LOSS_RATE);
    gapNanos = 0;
  }

  void onLost(long number, int bytes) {
    inFlightBytes -= bytes;
    if (number > newestInSilence) {
      lossRate += (1 - lossRate) / LOSS_RATE_DATAGRAMS;
    }
    // Decrease at most once per round trip, because datagrams sent before the last decrease do not
    // reflect it.
    if (number > newestAtDecrease) {
      newestAtDecrease = newestSent;
      limitBytes = Math.max((long) (limitBytes * DECREASE), Math.min(limitBytes, floorBytes()));
      slowStartEndBytes = limitBytes;
      if (gapNanos > 0 || lossRate >= PACING_LOSS_RATE) {
        // Double the interval while it is far too short, and then grow it slowly so that it
        // converges.
        long growth = lossRate < PACING_LOSS_RATE ? gapNanos / 4 : gapNanos;
        gapNanos = Math.max(MIN_GAP_NANOS, Math.min(gapNanos + growth, MAX_GAP_NANOS));
      }
    }
  }

  private long floorBytes() {
    return lossRate < HEAVY_LOSS_RATE ? LIGHT_LOSS_FLOOR_BYTES : MIN_BYTES;
  }
}
