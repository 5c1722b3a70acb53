package tessera.server.gateway;

import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;

/**
 * Answers and events on their way to one WebSocket. Each is charged to the connection where it is
 * made, on either thread, so memory is bounded even when the event loop itself is behind.
 *
 * <p>Methods named {@code post...} are for the service's thread, and the rest for the loop.
 */
final class Sender {
  private static final Logger LOG = LoggerFactory.getLogger(Sender.class);

  private final Channel channel;
  private final Desk desk;
  private final Shared shared;
  private final Budget.Account unsent;
  private final Outbox outbox;
  private final Runnable onTooSlow;

  /** Owned by the service's thread. Once one event is dropped no later one may follow it. */
  private boolean overflowed;

  Sender(Channel channel, Desk desk, Shared shared, Runnable onTooSlow) {
    this.channel = channel;
    this.desk = desk;
    this.shared = shared;
    this.unsent = shared.unsent.newAccount();
    this.outbox = new Outbox(channel, unsent, desk.dispatcher());
    this.onTooSlow = onTooSlow;
  }

  Outbox outbox() {
    return outbox;
  }

  boolean isClosed() {
    return outbox.isClosed();
  }

  /** From any thread. A client that asks for more than it reads is refused before it is closed. */
  boolean hasRoomForBoard() {
    return unsent.isHalfEmpty(0);
  }

  Reply backlogged() {
    return desk.overloaded("this connection has too much unread; read it, then ask again");
  }

  void ok(String ref, Consumer<JsonWriter> fields) {
    send(json -> fields.accept(head(json, ref).field("status", "ok")));
  }

  /** A message about the connection itself. */
  void announce(String type) {
    send(json -> json.field("type", type));
  }

  void answer(@Nullable String ref, Reply reply) {
    send(json -> Wire.reply(head(json, ref), reply));
  }

  private void send(Consumer<JsonWriter> fields) {
    if (unsent.hasRoomFor(Wire.ENVELOPE_BYTES)) {
      unsent.charge(Wire.ENVELOPE_BYTES);
      outbox.add(Wire.ENVELOPE_BYTES, desk.encode(fields));
      outbox.flushSoon();
    } else {
      tooSlow();
    }
  }

  void postAnswer(String ref, Ticket ticket, Reply reply) {
    Reply sent =
        reply.answer() instanceof Answer.Found found && !unsent.isHalfEmpty(Wire.bytes(found))
            ? backlogged()
            : reply;
    long charge = Wire.bytes(sent.answer());
    if (tryCharge(charge)) {
      desk.post(
          () -> {
            if (ticket.redeem()) {
              outbox.add(charge, desk.encode(json -> Wire.reply(head(json, ref), sent)));
              outbox.flushSoon();
            } else {
              unsent.release(charge);
            }
          });
    }
  }

  void postEvent(Event event, BooleanSupplier wanted) {
    post(Wire.bytes(event), wanted, () -> desk.encode(event));
  }

  /** For what nobody is waiting for. The loop asks {@code wanted} when it gets there. */
  void post(long charge, BooleanSupplier wanted, Supplier<byte[]> json) {
    if (tryCharge(charge)) {
      desk.post(() -> deliver(charge, wanted, json));
    }
  }

  private void deliver(long charge, BooleanSupplier wanted, Supplier<byte[]> json) {
    if (!wanted.getAsBoolean()) {
      unsent.release(charge);
      return;
    }
    outbox.add(charge, json.get());
    if (desk.thread().beatNanos() > 0) {
      outbox.flushLater();
    } else {
      outbox.flushSoon();
    }
  }

  private boolean tryCharge(long charge) {
    if (!overflowed && !unsent.hasRoomFor(charge)) {
      overflowed = true;
      desk.post(this::tooSlow);
    }
    if (!overflowed) {
      unsent.charge(charge);
    }
    return !overflowed;
  }

  void tooSlow() {
    if (!outbox.isClosed()) {
      long count = shared.slowReaders.incrementAndGet();
      if (Long.bitCount(count) == 1) {
        LOG.warn(
            "Closing the WebSocket from {}, which reads too slowly ({} so far)",
            channel.remoteAddress(),
            count);
      }
      onTooSlow.run();
    }
  }

  private static JsonWriter head(JsonWriter json, @Nullable String ref) {
    return json.field("type", "answer").name("ref").literal(ref == null ? "null" : ref);
  }
}
