package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.link.SendBuffer.Sent;
import tessera.runtime.Clock;

/**
 * Finds out which datagrams were lost, and queues their frames for repair (RFC 9002, section 6).
 *
 * <p>Only an ack of a later datagram shows a loss. Silence brings probes but never repairs, so a
 * peer that is paused or dead is not flooded. There is no limit on retries.
 */
final class LossDetector {
  /** A datagram is lost once one this much later is acknowledged. */
  private static final int REORDERING_THRESHOLD = 3;

  /** The first probes carry frames, which saves a round trip. Later ones are empty, and cheap. */
  private static final int LOADED_PROBES = 2;

  /**
   * This many probes go without backing off. At 30% loss every other exchange fails, and a timeout
   * that doubled each time would have no finite mean short of its cap.
   */
  private static final int STEADY_PROBES = 4;

  /** Enough doublings to take any timeout to its cap. */
  private static final int MAX_DOUBLINGS = 9;

  private record SentDatagram(long number, long sentNanos, int bytes, List<Sent> frames) {}

  private final CongestionWindow window;
  private final RttEstimator roundTrip = new RttEstimator();

  /** Oldest first, and bounded by the congestion window. */
  private final ArrayDeque<SentDatagram> flights = new ArrayDeque<>();

  /** Holds a frame at most once, so it is bounded by the outbox's window. */
  private final ArrayDeque<Sent> repairs = new ArrayDeque<>();

  private long highestAcked;
  private long lastSentNanos;
  private int lastSentBytes;
  private long ackDelayNanos;
  private int probes;

  LossDetector(CongestionWindow window) {
    this.window = window;
  }

  /** Of the datagrams in flight, or {@link Clock#NEVER}. */
  long oldestSentNanos() {
    return flights.isEmpty() ? Clock.NEVER : flights.getFirst().sentNanos();
  }

  long highestAcked() {
    return highestAcked;
  }

  void onSent(long number, int bytes, List<Sent> frames, boolean ackNow, long nowNanos) {
    flights.addLast(new SentDatagram(number, nowNanos, bytes, frames));
    window.onSent(number, bytes);
    ackDelayNanos = ackNow ? 0 : ReplayWindow.MAX_ACK_DELAY_NANOS;
    lastSentNanos = nowNanos;
    lastSentBytes = bytes;
  }

  void onAck(Ack ack, long nowNanos) {
    highestAcked = Math.max(highestAcked, ack.highest());
    for (var each = flights.iterator(); each.hasNext(); ) {
      SentDatagram flight = each.next();
      if (flight.number() > ack.highest()) {
        break;
      }
      if (ack.covers(flight.number())) {
        each.remove();
        onAcked(flight, ack, nowNanos);
      }
    }
    detectLosses(nowNanos);
  }

  void detectLosses(long nowNanos) {
    while (lossDueNanos() <= nowNanos) {
      SentDatagram lost = flights.removeFirst();
      window.onLost(lost.number(), lost.bytes());
      for (Sent sent : lost.frames()) {
        if (!sent.acked && !sent.awaitsRepair) {
          sent.awaitsRepair = true;
          repairs.addLast(sent);
        }
      }
    }
  }

  /** The next frame to send again, if there is one and it has at most {@code room} bytes. */
  @Nullable Sent nextRepair(int room) {
    if (!hasRepairs() || repairs.getFirst().frame.length() > room) {
      return null;
    }
    Sent sent = repairs.removeFirst();
    sent.awaitsRepair = false;
    return sent;
  }

  boolean hasRepairs() {
    while (!repairs.isEmpty() && repairs.getFirst().acked) {
      repairs.removeFirst();
    }
    return !repairs.isEmpty();
  }

  /** When the next datagram with frames may leave. */
  long pacedUntilNanos() {
    return lastSentNanos + window.gapNanosAfter(lastSentBytes);
  }

  boolean isProbeDue(long nowNanos) {
    return probeDueNanos() <= nowNanos;
  }

  /** Counts a probe as sent, and gives the frames that it should repeat. */
  List<Sent> probe(long nowNanos) {
    List<Sent> frames =
        probes < LOADED_PROBES && window.gapNanos() == 0 ? flights.getFirst().frames() : List.of();
    probes = Math.min(probes + 1, STEADY_PROBES + MAX_DOUBLINGS);
    lastSentNanos = nowNanos;
    return frames;
  }

  long dueNanos() {
    return Math.min(lossDueNanos(), probeDueNanos());
  }

  private void onAcked(SentDatagram flight, Ack ack, long nowNanos) {
    if (flight.number() == ack.timed()) {
      roundTrip.onSample(nowNanos - flight.sentNanos() - MICROSECONDS.toNanos(ack.heldMicros()));
    }
    window.onAcked(flight.number(), flight.bytes());
    for (Sent sent : flight.frames()) {
      sent.acked = true;
    }
    probes = 0;
  }

  private long lossDueNanos() {
    SentDatagram oldest = flights.peekFirst();
    if (oldest == null || oldest.number() > highestAcked) {
      return Clock.NEVER;
    }
    boolean farBehind = highestAcked - oldest.number() >= REORDERING_THRESHOLD;
    return oldest.sentNanos() + (farBehind ? 0 : roundTrip.lossDelayNanos());
  }

  private long probeDueNanos() {
    int doublings = Math.max(0, probes - STEADY_PROBES);
    return flights.isEmpty()
        ? Clock.NEVER
        : lastSentNanos
            + roundTrip.probeTimeoutNanos(ackDelayNanos + 2 * window.gapNanos(), doublings);
  }
}
