package tessera.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.link.Outbox.Sent;
import tessera.runtime.Clock;

/** Fills and empties the datagrams between two incarnations. It is never reset. */
final class Session {
  /** Whether the next datagram is to carry a signal. */
  enum Signal {
    NONE,
    /** If one leaves anyway. */
    OFFERED,
    /** Alone, if need be. */
    DUE
  }

  /** With less room than this, a datagram counts as full. */
  private static final int MIN_PIECE_BYTES = 32;

  /** Longer than a round trip between regions, or the turn of a server that is merely busy. */
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(150);

  private final Member peer;
  private final Address address;
  private final int version;
  private final Endpoint endpoint;
  private final Listeners listeners;
  private final Arrivals arrivals;
  private final CongestionWindow window = new CongestionWindow();
  private final Recovery recovery = new Recovery(window);
  private final Inbox inbox;
  private final Outbox outbox;

  private List<SessionCipher> ciphers;
  private long peerCluster;
  private long nextNumber;
  private long highestPrompted;
  private long unansweredSinceNanos = Clock.NEVER;
  private long heldUntilNanos = Clock.NEVER;
  private long sentNanos;
  private long peersGapNanos;
  private long gapEndNanos = Clock.NEVER;
  private Signal signal = Signal.NONE;

  Session(
      Member peer,
      Address address,
      int version,
      long peerCluster,
      Dormant.Marks from,
      List<SessionCipher> ciphers,
      Scheduler scheduler,
      Endpoint endpoint,
      Listeners listeners) {
    this.peer = peer;
    this.address = address;
    this.peerCluster = peerCluster;
    this.version = version;
    this.ciphers = ciphers;
    this.endpoint = endpoint;
    this.listeners = listeners;
    this.nextNumber = from.nextNumber();
    this.highestPrompted = from.highestPrompted();
    this.arrivals = new Arrivals(from.highestArrived());
    this.outbox = new Outbox(from.nextFrame(), peer, scheduler, endpoint.metrics.heldBytes);
    this.inbox =
        new Inbox(
            from.deliveredBelow(),
            message -> listeners.onMessage(peer, message),
            endpoint.metrics.malformedMessages);
  }

  /** One for each secret, each with an id of its own. The first seals. */
  List<SessionCipher> ciphers() {
    return ciphers;
  }

  /** Datagrams go on being numbered as they were, so no key meets a nonce twice if it returns. */
  void rekey(List<SessionCipher> next) {
    ciphers = next;
  }

  /** The wire version that both ends chose, each from the other's hello. */
  int version() {
    return version;
  }

  /** Null while anything is under way. Otherwise these are all that it takes to go on. */
  Dormant.@Nullable Marks marksAtRest() {
    return outbox.isEmpty() && inbox.isEmpty() && dueNanos() == Clock.NEVER
        ? new Dormant.Marks(
            nextNumber,
            arrivals.highest(),
            Math.max(highestPrompted, recovery.highestAcked()),
            outbox.nextFrame(),
            inbox.deliveredBelow())
        : null;
  }

  long peerCluster() {
    return peerCluster;
  }

  Member peer() {
    return peer;
  }

  Address address() {
    return address;
  }

  boolean isForeign() {
    return endpoint.isForeign(peerCluster);
  }

  /** The session is over, and all that it held is let go. */
  void end() {
    endpoint.metrics.heldBytes.add(-outbox.heldBytes());
  }

  /** When the first frame or signal left after the peer was last heard, if any has. */
  long unansweredSinceNanos() {
    return unansweredSinceNanos;
  }

  /** Whether the peer is late in acknowledging, or its path takes less than there is to send. */
  boolean isBehind(long nowNanos) {
    return recovery.oldestSentNanos() <= nowNanos - BEHIND_NANOS
        || window.isCongested()
        || heldUntilNanos != Clock.NEVER;
  }

  /** When {@link #flush} will have something to do by the mere passing of time. */
  long dueNanos() {
    return Math.min(
        Math.min(arrivals.ackDueNanos(), recovery.dueNanos()),
        Math.min(heldUntilNanos, gapEndNanos));
  }

  void ask(Signal wanted) {
    if (wanted.compareTo(signal) > 0) {
      signal = wanted;
    }
  }

  /** Whether a prompt is about a datagram that may really have gone unread, and is no replay. */
  boolean acceptPrompt(long number) {
    if (number <= Math.max(highestPrompted, recovery.highestAcked()) || number >= nextNumber) {
      return false;
    }
    highestPrompted = number;
    return true;
  }

  /** False if the datagram was dropped. */
  boolean onDatagram(byte[] datagram, long nowNanos) {
    long number = Wire.number(datagram);
    if (!arrivals.isNew(number)) {
      return drop(Drop.REPLAYED);
    }
    int length = cipherOf(datagram).open(datagram, endpoint.plaintext);
    if (length < 0) {
      return drop(Drop.UNAUTHENTIC);
    }
    Payload payload;
    try {
      payload = Payload.read(endpoint.plaintext, length);
    } catch (MalformedException e) {
      return drop(Drop.MALFORMED);
    }
    if (payload.cluster() != 0) {
      peerCluster = payload.cluster();
    }
    if (isForeign()) {
      return drop(Drop.FOREIGN);
    }
    if (!isPossible(payload)) {
      return drop(Drop.MALFORMED);
    }
    accept(number, payload, nowNanos);
    return true;
  }

  /**
   * Sends all that the congestion window has room for, and any probe, signal or ack that is due.
   */
  void flush(long nowNanos) {
    gapEndNanos = sentNanos + Math.max(endpoint.thrift.gapNanos(), peersGapNanos);
    if (signal != Signal.DUE && dueNanos() > nowNanos) {
      return; // Nothing is overdue, and what there is can wait for company.
    }
    gapEndNanos = Clock.NEVER;
    recovery.detectLosses(nowNanos);
    heldUntilNanos = Clock.NEVER;
    while (window.hasRoom()) {
      if (recovery.pacedUntilNanos() > nowNanos) {
        heldUntilNanos = recovery.pacedUntilNanos();
        break;
      }
      List<Sent> frames = fill(nowNanos);
      if (frames.isEmpty()) {
        break;
      }
      // A sender that must now wait for the ack does not want it delayed.
      send(frames, window.wouldFill(endpoint.writer.size() + Wire.MIN_DATAGRAM_BYTES), nowNanos);
    }
    if (recovery.isProbeDue(nowNanos)) {
      probe(nowNanos);
    }
    if (signal == Signal.DUE || arrivals.ackDueNanos() <= nowNanos) {
      if (signal == Signal.NONE) {
        endpoint.metrics.acksSent.increment();
      }
      begin(nowNanos);
      send(List.of(), false, nowNanos);
    }
  }

  private SessionCipher cipherOf(byte[] datagram) {
    int index = ciphers.size() - 1;
    while (index > 0 && ciphers.get(index).id() != Wire.session(datagram)) {
      index--;
    }
    return ciphers.get(index);
  }

  private boolean isPossible(Payload payload) {
    for (Frame frame : payload.frames()) {
      if (!inbox.hasRoomFor(frame)) {
        return false;
      }
    }
    Ack ack = payload.ack();
    return ack.highest() < nextNumber && outbox.hasSentFramesBelow(ack.framesBelow());
  }

  private void accept(long number, Payload payload, long nowNanos) {
    unansweredSinceNanos = Clock.NEVER;
    peersGapNanos = Math.min(MICROSECONDS.toNanos(payload.gapMicros()), Thrift.MAX_GAP_NANOS);
    arrivals.add(number, payload.callsForAck(), payload.ackNow(), nowNanos);
    recovery.onAck(payload.ack(), nowNanos);
    outbox.release(payload.ack().framesBelow());
    if (payload.signal() != null) {
      listeners.onSignal(peer, payload.signal());
    }
    for (Frame frame : payload.frames()) {
      inbox.onFrame(frame);
    }
  }

  /** Writes repairs, and then new frames, for as long as there are any and they fit. */
  private List<Sent> fill(long nowNanos) {
    PayloadWriter writer = begin(nowNanos);
    var frames = new ArrayList<Sent>();
    while (writer.room() >= MIN_PIECE_BYTES) {
      boolean repairing = recovery.hasRepairs();
      Sent sent = repairing ? recovery.nextRepair(writer.room()) : outbox.next(writer.room());
      if (sent == null) {
        break;
      }
      if (repairing) {
        endpoint.metrics.resentBytes.add(sent.frame.length());
      }
      writer.frame(sent.frame);
      frames.add(sent);
    }
    return frames;
  }

  private void probe(long nowNanos) {
    PayloadWriter writer = begin(nowNanos);
    var frames = new ArrayList<Sent>();
    for (Sent sent : recovery.probe(nowNanos)) {
      if (!sent.acked && sent.frame.length() <= writer.room()) {
        endpoint.metrics.resentBytes.add(sent.frame.length());
        writer.frame(sent.frame);
        frames.add(sent);
      }
    }
    endpoint.metrics.probesSent.increment();
    send(frames, true, nowNanos);
  }

  private PayloadWriter begin(long nowNanos) {
    endpoint.writer.begin(endpoint.cluster(), arrivals.ack(inbox.deliveredBelow(), nowNanos));
    return endpoint.writer;
  }

  private void send(List<Sent> frames, boolean ackNow, long nowNanos) {
    PayloadWriter writer = endpoint.writer;
    if (ackNow || signal != Signal.NONE || !frames.isEmpty()) {
      unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
    }
    if (signal != Signal.NONE) {
      signal = Signal.NONE;
      writer.signal(listeners.composeSignal(peer));
    }
    if (ackNow) {
      writer.ackNow();
    }
    if (endpoint.thrift.gapNanos() > 0) {
      writer.gap(endpoint.thrift.gapNanos());
    }
    sentNanos = nowNanos;
    long number = nextNumber++;
    byte[] datagram = writer.seal(ciphers.get(0), number);
    if (!frames.isEmpty()) {
      recovery.onSent(number, datagram.length, frames, ackNow, nowNanos);
    }
    arrivals.onAckSent();
    endpoint.send(address, datagram);
  }

  private boolean drop(Drop reason) {
    endpoint.metrics.count(reason);
    return false;
  }
}
