package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/**
 * Detects lost datagrams and queues their frames for retransmission (RFC 9002, section 6).
 *
 * <p>A datagram is declared lost only when a later one is acknowledged. Silence causes only probes,
 * so a paused or dead peer is not flooded with retransmissions. There is no limit on retries.
 */
final class LossDetector {
  /** A datagram is lost once a datagram numbered at least this much higher is acknowledged. */
  private static final int REORDERING_THRESHOLD = 3;

  /**
   * This many initial probes carry frames, which saves a round trip. Later ones are empty and
   * cheap.
   */
  private static final int PROBES_WITH_FRAMES = 2;

  /**
   * This many probes are sent without backing off. At 30% loss every other exchange fails, so the
   * mean of a timeout that doubled each time would be bounded only by its cap.
   */
  private static final int PROBES_BEFORE_BACKOFF = 4;

  /**
   * On a link that is known to lose much, an unanswered probe says little about the peer, so the
   * timeout doubles only after this many probes.
   */
  private static final int PROBES_PER_DOUBLING_IN_HEAVY_LOSS = 3;

  /** Enough doublings to take any timeout to its cap. */
  private static final int MAX_DOUBLINGS = 9;

  /** The longest time between two probes to a peer that nobody monitors. */
  private static final long MAX_DEFERRAL_NANOS = SECONDS.toNanos(8);

  /** Even a very narrow or lossy path passes a probe within this time, so longer is an outage. */
  private static final long SILENCE_NANOS = SECONDS.toNanos(1);

  private record SentDatagram(long number, long sentNanos, int bytes, long[] frames) {}

  private final CongestionWindow window;
  private final SendWindow sent;
  private final JumboPath jumbo;
  private final RttEstimator rtt = new RttEstimator();

  /** The datagrams in flight, oldest first. The congestion window bounds their number. */
  private final ArrayDeque<SentDatagram> inFlight = new ArrayDeque<>();

  private final Retransmissions retransmissions;

  private long highestAcked;
  private long highestAckedNanos;
  private long lastSentNanos;
  private int lastSentBytes;
  private long ackDelayNanos;
  private int probes;
  private long deferredUntilNanos;
  private PathWidth width = new PathWidth();
  private PathQuality quality = new PathQuality();

  LossDetector(CongestionWindow window, SendWindow sent, JumboPath jumbo) {
    this.jumbo = jumbo;
    this.sent = sent;
    this.retransmissions = new Retransmissions(sent);
    this.window = window;
  }

  /**
   * Returns when the ack for the oldest datagram in flight would be due on a path without delay, or
   * {@link Clock#NEVER} if there is none.
   */
  long oldestAckDueNanos() {
    return inFlight.isEmpty() ? Clock.NEVER : inFlight.getFirst().sentNanos() + ackDelayNanos;
  }

  long roundTripNanos() {
    return rtt.smoothedNanos();
  }

  Distance distance() {
    return rtt.distance();
  }

  long queueingNanos() {
    return rtt.queueingNanos();
  }

  long leastRoundTripNanos() {
    return rtt.leastNanos();
  }

  long highestAcked() {
    return highestAcked;
  }

  void onSent(long number, int bytes, long[] frames, AckUrgency urgency, long nowNanos) {
    inFlight.addLast(new SentDatagram(number, nowNanos, bytes, frames));
    window.onSent(number, bytes);
    ackDelayNanos = urgency.delayNanos();
    lastSentNanos = nowNanos;
    lastSentBytes = bytes;
  }

  /**
   * Lets a signal take the place of a probe once probes have begun to back off, or if the round
   * trip is so long that their timeout is at its cap. Its answer acknowledges it, which shows what
   * was lost before it, so a silent or late peer is not sent both.
   */
  void onSignalSent(long nowNanos) {
    if (probes > PROBES_BEFORE_BACKOFF
        || rtt.probeTimeoutNanos(ackDelayNanos, 0) >= RttEstimator.MAX_TIMEOUT_NANOS) {
      lastSentNanos = nowNanos;
    }
  }

  void onAck(Ack ack, long nowNanos) {
    deferredUntilNanos = 0;
    if (ack.highest() > highestAcked) {
      if (nowNanos - highestAckedNanos >= SILENCE_NANOS) {
        window.onSilenceEnded();
      }
      highestAcked = ack.highest();
      highestAckedNanos = nowNanos;
    }
    for (var each = inFlight.iterator(); each.hasNext(); ) {
      SentDatagram datagram = each.next();
      if (datagram.number() > ack.highest()) {
        break;
      }
      if (ack.covers(datagram.number())) {
        each.remove();
        onAcked(datagram, ack, nowNanos);
      }
    }
    detectLosses(nowNanos);
  }

  void detectLosses(long nowNanos) {
    while (lossDueNanos() <= nowNanos) {
      SentDatagram lost = inFlight.removeFirst();
      window.onLost(lost.number(), lost.bytes());
      quality.onFate(/* isLost= */ true);
      if (lost.bytes() > Network.MAX_DATAGRAM_BYTES) {
        jumbo.onLost(nowNanos);
      } else if (width.onLost(lost.bytes(), lost.sentNanos(), nowNanos)) {
        window.onSilenceEnded(); // Those losses say nothing about the smaller datagrams.
      }
      for (long frame : lost.frames()) {
        retransmissions.add(frame);
      }
    }
  }

  void use(PathWidth ofLink) {
    width = ofLink;
  }

  void reportTo(PathQuality ofPeer) {
    quality = ofPeer;
  }

  boolean isPathNarrow() {
    return width.isNarrow();
  }

  Retransmissions retransmissions() {
    return retransmissions;
  }

  boolean hasRetransmissions() {
    return !retransmissions.isEmpty();
  }

  /** Returns the earliest time at which the next datagram with frames may be sent. */
  long pacedUntilNanos() {
    return lastSentNanos + window.gapNanosAfter(lastSentBytes);
  }

  boolean isProbeDue(long nowNanos) {
    return probeDueNanos() <= nowNanos;
  }

  /** Records that a probe is being sent, and returns the frames that it should repeat. */
  long[] probe(long nowNanos) {
    long[] frames =
        probes < PROBES_WITH_FRAMES && window.gapNanos() == 0
            ? inFlight.getFirst().frames()
            : new long[0];
    probes = Math.min(probes + 1, PROBES_BEFORE_BACKOFF + MAX_DOUBLINGS * probesPerDoubling());
    lastSentNanos = nowNanos;
    return frames;
  }

  /**
   * Puts off the next probe for twice as long as the peer has been silent, unless it is heard. Any
   * number of servers may have asked one peer a question, and they must not keep it busy once it is
   * late.
   */
  void deferProbe(long silenceNanos, long nowNanos) {
    deferredUntilNanos = nowNanos + Math.min(2 * silenceNanos, MAX_DEFERRAL_NANOS);
  }

  long dueNanos() {
    return Math.min(lossDueNanos(), probeDueNanos());
  }

  private void onAcked(SentDatagram datagram, Ack ack, long nowNanos) {
    if (datagram.number() == ack.timed()) {
      rtt.onSample(nowNanos - datagram.sentNanos() - MICROSECONDS.toNanos(ack.heldMicros()));
      quality.setRoundTrip(rtt.smoothedNanos());
    }
    quality.onFate(/* isLost= */ false);
    window.onAcked(datagram.number(), datagram.bytes());
    width.onAcked(datagram.bytes());
    for (long frame : datagram.frames()) {
      sent.onAcked(frame);
    }
    probes = 0;
  }

  private long lossDueNanos() {
    SentDatagram oldest = inFlight.peekFirst();
    if (oldest == null || oldest.number() > highestAcked) {
      return Clock.NEVER;
    }
    boolean farBehind = highestAcked - oldest.number() >= REORDERING_THRESHOLD;
    return oldest.sentNanos() + (farBehind ? 0 : rtt.lossDelayNanos());
  }

  private int probesPerDoubling() {
    return window.isLossHeavy() ? PROBES_PER_DOUBLING_IN_HEAVY_LOSS : 1;
  }

  private long probeDueNanos() {
    int doublings = Math.max(0, probes - PROBES_BEFORE_BACKOFF) / probesPerDoubling();
    long timeoutNanos = rtt.probeTimeoutNanos(ackDelayNanos + 2 * window.gapNanos(), doublings);
    return inFlight.isEmpty()
        ? Clock.NEVER
        : Math.max(deferredUntilNanos, lastSentNanos + timeoutNanos);
  }
}
