package tessera.server.gateway.websocket;

import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.ResponseJson;

/**
 * Sends answers and presence to one WebSocket. Each is charged to the connection's memory budget by
 * the thread that produces it, so memory is bounded even when the event loop itself is behind.
 *
 * <p>Methods named {@code post...} are for the service's thread, and the rest for the loop.
 */
final class WebSocketSender {
  private static final Logger LOG = LoggerFactory.getLogger(WebSocketSender.class);

  private static final byte[] ANSWER = JsonWriter.constantField("type", "answer");
  private static final JsonWriter.Name REF = new JsonWriter.Name("ref");

  private final Channel channel;
  private final ServiceBridge bridge;
  private final GatewayResources resources;
  private final ConnectionMemoryBudget.Account unsent;
  private final WebSocketWriteBuffer writeBuffer;
  private final Runnable onTooSlow;

  /** Set by any lane. Once one message is dropped no later one may follow it. */
  private volatile boolean overflowed;

  private boolean isAuthenticated;

  WebSocketSender(Channel channel, WebSocketLoop loop, Runnable onTooSlow) {
    this.channel = channel;
    this.bridge = loop.bridge;
    this.resources = loop.resources;
    this.unsent = resources.unsent.newAccount();
    this.writeBuffer = new WebSocketWriteBuffer(channel, unsent, loop);
    this.onTooSlow = onTooSlow;
  }

  WebSocketWriteBuffer writeBuffer() {
    return writeBuffer;
  }

  ConnectionMemoryBudget.Account unsent() {
    return unsent;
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
    long charge = MessageSource.chargeFor(json);
    if (!hasRoomFor(charge)) {
      writeBuffer.flush(); // The backlog may be all from one frame of requests.
    }
    if (hasRoomFor(charge)) {
      writeBuffer.add(json);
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
            unsent.release(charge);
            if (pendingCall.claimAnswer()) {
              writeBuffer.add(encodeAnswer(ref, sent));
              writeBuffer.flushSoon();
            }
          });
    }
  }

  /**
   * Posts a message that is not an answer. The loop checks {@code wanted} just before sending it.
   */
  void post(long charge, BooleanSupplier wanted, Supplier<byte[]> json) {
    if (tryCharge(charge)) {
      bridge.post(
          () -> {
            unsent.release(charge);
            if (wanted.getAsBoolean()) {
              writeBuffer.add(json.get());
              writeBuffer.flushEvents();
            }
          });
    }
  }

  private boolean tryCharge(long charge) {
    if (overflowed) {
      return false;
    } else if (!unsent.tryCharge(charge)) {
      overflowed = true;
      bridge.post(this::tooSlow);
      return false;
    }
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
    JsonWriter json = bridge.writer().begin().raw(ANSWER);
    return json.name(REF).literal(ref == null ? "null" : ref);
  }
}
