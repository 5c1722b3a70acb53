package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.runtime.Clock;

/**
 * Carries one request to whichever server is at an address, and its answer back, without a session.
 * It is the only way in which servers of different clusters exchange more than hellos, so nothing
 * that is meant for a replica can cross between them. It is for rare calls, and is not fast.
 *
 * <p>The caller opens a call with a random id, and the callee answers with a random ticket. Only
 * then does the request travel, encrypted with keys that depend on both ({@link CallEnd}). A ticket
 * is good for one request, so a recorded call cannot be played again. The caller repeats its latest
 * datagram until it gets further, and the callee only ever answers.
 */
public final class SessionlessCalls {
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  /** Serves requests. */
  public interface Handler {
    /**
     * Answers at most once, at any time.
     *
     * @throws MalformedException if the request cannot be read, which leaves it unanswered
     */
    void serve(byte[] request, Consumer<byte[]> answer);
  }

  private record Offer(long ticket, Address caller) {}

  private static final long RESEND_NANOS = MILLISECONDS.toNanos(200);

  /** A callee forgets a call when its caller has been silent for this long. */
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  /** Anyone can replay an opening, so the oldest offer makes room, and harms no call under way. */
  private static final int MAX_OFFERS = 1_024;

  /** Further callers get no answer until one of these has been forgotten. */
  private static final int MAX_SERVED = 256;

  private final LocalEndpoint endpoint;
  private final Keyring keys;
  private final Clock clock;
  private final RandomGenerator random;
  private final Map<Long, Outgoing> outgoing = new HashMap<>();
  private final Map<Long, Offer> offers = new LinkedHashMap<>();
  private final Map<Long, Served> served = new HashMap<>();
  private @Nullable Handler handler;

  SessionlessCalls(LocalEndpoint endpoint, Keyring keys, Clock clock, RandomGenerator random) {
    this.endpoint = endpoint;
    this.keys = keys;
    this.clock = clock;
    this.random = random;
  }

  public void serveWith(Handler handler) {
    this.handler = handler;
  }

  /**
   * Calls back exactly once, after this call and by the deadline. If there is no answer, the
   * request may still have been served.
   */
  public void call(
      Address to, byte[] request, long deadlineNanos, Consumer<Optional<byte[]>> answer) {
    invariant(request.length <= MAX_MESSAGE_BYTES, "a request fits in a call");
    var call = new Outgoing(to, request, deadlineNanos, answer);
    outgoing.put(call.id, call);
    call.send();
  }

  void onDatagram(byte[] datagram) {
    if (!keys.isSigned(datagram)) {
      endpoint.metrics.count(DropReason.UNAUTHENTIC);
      return;
    }
    long id = DatagramHeader.session(datagram);
    long ticket = DatagramHeader.number(datagram);
    byte[] body =
        Arrays.copyOfRange(
            datagram, DatagramHeader.HEADER_BYTES, datagram.length - DatagramHeader.TAG_BYTES);
    try {
      if (datagram[1] == DatagramHeader.RETURN) {
        onReturn(id, ticket, body);
      } else if (ticket == 0) {
        onOpening(id, Address.read(new Decoder(body)));
      } else {
        onRequestPiece(id, ticket, body);
      }
    } catch (MalformedException e) {
      endpoint.metrics.count(DropReason.MALFORMED);
    }
  }

  private void onReturn(long id, long ticket, byte[] piece) {
    Outgoing call = outgoing.get(id);
    if (call == null || !call.takes(ticket, piece)) {
      endpoint.metrics.count(DropReason.REPLAYED);
    }
  }

  private void onOpening(long id, Address caller) {
    if (handler == null || served.containsKey(id)) {
      return;
    }
    Offer offer = offers.computeIfAbsent(id, unused -> new Offer(random.nextLong() | 1, caller));
    if (offers.size() > MAX_OFFERS) {
      offers.remove(offers.keySet().iterator().next());
    }
    transmit(offer.caller(), DatagramHeader.RETURN, id, offer.ticket(), new byte[0]);
  }

  private void onRequestPiece(long id, long ticket, byte[] piece) {
    Offer offer = offers.get(id);
    if (offer != null && offer.ticket() == ticket && served.size() < MAX_SERVED) {
      offers.remove(id);
      served.put(id, new Served(id, offer));
    }
    Served call = served.get(id);
    if (call == null || call.end.ticket() != ticket || !call.end.isNew(piece)) {
      endpoint.metrics.count(DropReason.REPLAYED);
    } else {
      call.onPiece(piece);
    }
  }

  private void transmit(Address to, byte kind, long id, long ticket, byte[] body) {
    endpoint.send(to, keys.sign(datagram(kind, id, ticket, body)));
  }

  /** Returns a datagram that has yet to be signed. */
  static byte[] datagram(byte kind, long id, long ticket, byte[] body) {
    byte[] datagram = DatagramHeader.allocate(kind, id, ticket, body.length);
    System.arraycopy(body, 0, datagram, DatagramHeader.HEADER_BYTES, body.length);
    return datagram;
  }

  private final class Outgoing {
    private final long id = random.nextLong();
    private final Address to;
    private final byte[] request;
    private final long deadlineNanos;
    private final Consumer<Optional<byte[]>> answer;
    private final Clock.Timer timer = clock.timer(this::onSilence);
    private @Nullable CallEnd end;

    Outgoing(Address to, byte[] request, long deadlineNanos, Consumer<Optional<byte[]>> answer) {
      this.to = to;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.answer = answer;
    }

    void send() {
      timer.setAfter(Math.min(RESEND_NANOS, deadlineNanos - clock.nanos()));
      if (end != null) {
        transmit(to, DatagramHeader.CALL, id, end.ticket(), end.nextPiece());
      } else if (endpoint.admitsProbe(SessionlessCalls.this)) {
        var opening = new Encoder();
        endpoint.advertised.write(opening);
        transmit(to, DatagramHeader.CALL, id, 0, opening.toBytes());
      }
    }

    boolean takes(long ticket, byte[] piece) {
      if (end == null) {
        end = CallEnd.ofCaller(keys, id, ticket);
        end.send(request);
        send();
        return true;
      } else if (end.ticket() != ticket || !end.isNew(piece)) {
        return false;
      }
      if (end.onPiece(piece)) {
        byte[] whole = end.received();
        if (whole == null) {
          send();
        } else {
          finish(Optional.of(whole));
        }
      }
      return true;
    }

    private void onSilence() {
      if (clock.nanos() < deadlineNanos) {
        send();
      } else {
        finish(Optional.empty());
      }
    }

    private void finish(Optional<byte[]> outcome) {
      timer.cancel();
      outgoing.remove(id);
      answer.accept(outcome);
    }
  }

  private final class Served {
    private final long id;
    private final Address caller;
    private final CallEnd end;
    private final Clock.Timer expiry;
    private boolean isBegun;

    Served(long id, Offer offer) {
      this.id = id;
      this.caller = offer.caller();
      this.end = CallEnd.ofCallee(keys, id, offer.ticket());
      this.expiry = clock.timer(() -> served.remove(id));
      expiry.setAfter(IDLE_NANOS);
    }

    void onPiece(byte[] piece) {
      end.onPiece(piece);
      expiry.setAfter(IDLE_NANOS);
      byte[] request = isBegun ? null : end.received();
      if (request == null || handler == null) {
        reply();
      } else {
        isBegun = true;
        handler.serve(request, this::onAnswer);
      }
    }

    private void onAnswer(byte[] answer) {
      invariant(answer.length <= MAX_MESSAGE_BYTES, "an answer fits in a call");
      end.send(answer);
      reply();
    }

    private void reply() {
      transmit(caller, DatagramHeader.RETURN, id, end.ticket(), end.nextPiece());
    }
  }
}
