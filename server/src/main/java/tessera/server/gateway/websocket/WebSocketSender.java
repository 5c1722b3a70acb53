package tessera.server.gateway.websocket;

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
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.connection.WebSocketWriteBuffer;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.ResponseJson;

/**
 * Sends answers and events to one WebSocket. Each is charged to the connection's memory budget by
 * the thread that produces it, so memory is bounded even when the event loop itself is behind.
 *
 * <p>Methods named {@code post...} are for the service's thread, and the rest for the loop.
 */
final class WebSocketSender {
  private static final Logger LOG = LoggerFactory.getLogger(WebSocketSender.class);

  private final Channel channel;
  private final ServiceBridge bridge;
  private final GatewayResources resources;
  private final ConnectionMemoryBudget.Account unsent;
  private final WebSocketWriteBuffer writeBuffer;
  private final Runnable onTooSlow;

  /** Set by any lane. Once one event is dropped no later one may follow it. */
  private volatile boolean overflowed;

  private boolean isAuthenticated;

  WebSocketSender(
      Channel channel, ServiceBridge bridge, GatewayResources resources, Runnable onTooSlow) {
    this.channel = channel;
    this.bridge = bridge;
    this.resources = resources;
    this.unsent = resources.unsent.newAccount();
    this.writeBuffer = new WebSocketWriteBuffer(channel, unsent, bridge.flusher());
    this.onTooSlow = onTooSlow;
  }

  WebSocketWriteBuffer writeBuffer() {
    return writeBuffer;
  }

  boolean isClosed() {
    return writeBuffer.isClosed();
  }

  /**
   * May be called from any thread. A client that requests more than it reads gets refusals before
   * its connection is closed.
   */
  boolean hasRoomForBoard() {
    return unsent.isHalfEmpty(0);
  }

  Reply backlogged() {
    return bridge.overloaded("this connection has too much unread; read it, then ask again");
  }

  void ok(String ref, Consumer<JsonWriter> fields) {
    JsonWriter json = beginAnswer(ref);
    fields.accept(json.field("status", "ok"));
    send(json.finish());
  }

  /** A message about the connection itself. */
  void announce(String type) {
    send(bridge.writer().begin().field("type", type).finish());
  }

  void answer(@Nullable String ref, Reply reply) {
    send(encodeAnswer(ref, reply));
  }

  /** Lets the connection use more than its allowance, now that it has shown a good token. */
  void onAuthenticated() {
    isAuthenticated = true;
  }

  private void send(byte[] json) {
    long charge = WebSocketWriteBuffer.chargeFor(json);
    if (!hasRoomFor(charge)) {
      writeBuffer.flush(); // The backlog may be all from one frame of requests.
    }
    if (hasRoomFor(charge)) {
      unsent.charge(charge);
      writeBuffer.add(charge, json);
      writeBuffer.flushSoon();
    } else {
      tooSlow();
    }
  }

  private boolean hasRoomFor(long charge) {
    return isAuthenticated ? unsent.hasRoomFor(charge) : unsent.isWithinAllowance(charge);
  }

  /** Replaces a board with a refusal if the client has too much to read already. */
  Reply unlessBacklogged(Reply reply) {
    return reply.answer() instanceof Answer.Found found
            && !unsent.isHalfEmpty(ResponseJson.bytes(found))
        ? backlogged()
        : reply;
  }

  void postAnswer(String ref, PendingCall pendingCall, Reply reply) {
    Reply sent = unlessBacklogged(reply);
    long charge = ResponseJson.bytes(sent.answer()) + ref.length();
    if (tryCharge(charge)) {
      bridge.post(
          () -> {
            if (pendingCall.claimAnswer()) {
              writeBuffer.add(charge, encodeAnswer(ref, sent));
              writeBuffer.flushSoon();
            } else {
              unsent.release(charge);
            }
          });
    }
  }

  void postEvent(Event event, BooleanSupplier wanted) {
    post(ResponseJson.bytes(event), wanted, new EventJson(bridge, event));
  }

  /**
   * Posts a message that is not an answer. The loop checks {@code wanted} just before sending it.
   */
  void post(long charge, BooleanSupplier wanted, Supplier<byte[]> json) {
    if (tryCharge(charge)) {
      bridge.post(new Delivery(this, charge, wanted, json));
    }
  }

  // These two are not lambdas, because those are slow to create. See journal/collector.md.

  private record EventJson(ServiceBridge bridge, Event event) implements Supplier<byte[]> {
    @Override
    public byte[] get() {
      return bridge.encode(event);
    }
  }

  private record Delivery(
      WebSocketSender sender, long charge, BooleanSupplier wanted, Supplier<byte[]> json)
      implements Runnable {
    @Override
    public void run() {
      sender.deliver(charge, wanted, json);
    }
  }

  private void deliver(long charge, BooleanSupplier wanted, Supplier<byte[]> json) {
    if (!wanted.getAsBoolean()) {
      unsent.release(charge);
      return;
    }
    writeBuffer.add(charge, json.get());
    if (bridge.thread().batchesEvents()) {
      writeBuffer.flushLater();
    } else {
      writeBuffer.flushSoon();
    }
  }

  private boolean tryCharge(long charge) {
    if (overflowed) {
      return false;
    } else if (!unsent.hasRoomFor(charge)) {
      overflowed = true;
      bridge.post(this::tooSlow);
      return false;
    }
    unsent.charge(charge);
    return true;
  }

  void tooSlow() {
    if (!writeBuffer.isClosed()) {
      long count = resources.slowReaders.incrementAndGet();
      if (Long.bitCount(count) == 1) {
        LOG.warn(
            "Closing the WebSocket from {}, which reads too slowly ({} so far)",
            channel.remoteAddress(),
            count);
      }
      onTooSlow.run();
    }
  }

  private byte[] encodeAnswer(@Nullable String ref, Reply reply) {
    JsonWriter json = beginAnswer(ref);
    ResponseJson.reply(json, reply);
    return json.finish();
  }

  private JsonWriter beginAnswer(@Nullable String ref) {
    JsonWriter json = bridge.writer().begin().field("type", "answer");
    return json.name("ref").literal(ref == null ? "null" : ref);
  }
}
