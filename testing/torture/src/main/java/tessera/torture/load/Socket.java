package tessera.torture.load;

import java.net.http.WebSocket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A WebSocket to one server that reconnects for ever. Every request gets exactly one answer. */
final class Socket {
  private static final long RECONNECT_MS = 200;
  private static final long PING_MS = 1_000;
  private static final int MAX_FRAME_CHARS = 16 * 1024;

  /** Receives the messages that are not answers. */
  interface Listener {
    default void onEvent(JsonNode event, long at) {}

    default void onClosed() {}
  }

  private record Request(long sent, Consumer<Exchange> reply) {}

  private final Clients clients;
  private final String server;
  private final Supplier<String> token;
  private final Listener listener;
  private @Nullable Connection connection;

  Socket(Clients clients, String server, Supplier<String> token, Listener listener) {
    this.clients = clients;
    this.server = server;
    this.token = token;
    this.listener = listener;
  }

  void start() {
    connect();
    clients.loop.every(PING_MS, this::ping);
  }

  boolean isOpen() {
    return connection != null;
  }

  void send(String type, ObjectNode fields, Consumer<Exchange> reply) {
    if (connection == null) {
      throw new IllegalStateException("not connected to " + server);
    }
    connection.send(type, fields, reply);
  }

  private void connect() {
    var attempt = new Connection();
    var unused =
        clients
            .http
            .connect(server, attempt)
            .whenComplete(
                (socket, error) -> {
                  if (error != null) {
                    clients.loop.execute(() -> attempt.close(error.toString()));
                  }
                });
  }

  /** A machine that lost power does not close its connections, so pings must detect the silence. */
  private void ping() {
    if (connection == null) {
      return;
    }
    long limit = clients.recorder.now() - Http.TIMEOUT.toMillis() * Time.MILLISECOND;
    if (connection.open.values().stream().limit(1).anyMatch(oldest -> oldest.sent < limit)) {
      connection.close("a request went unanswered");
    } else if (!connection.shown.equals(token.get())) {
      connection.sayHello();
    } else {
      connection.send("ping", Json.object(), pong -> {});
    }
  }

  private final class Connection implements WebSocket.Listener {
    private final Map<Long, Request> open = new LinkedHashMap<>();
    private final Queue<String> unsent = new ConcurrentLinkedQueue<>();
    private final StringBuilder frame = new StringBuilder();
    private @Nullable WebSocket socket;
    private long lastRef;
    private final AtomicBoolean sending = new AtomicBoolean();
    private boolean closed;
    private String shown = "";

    void sayHello() {
      shown = token.get();
      send("hello", Json.object().put("token", shown), clients::onHello);
    }

    void send(String type, ObjectNode fields, Consumer<Exchange> reply) {
      open.put(++lastRef, new Request(clients.recorder.now(), reply));
      unsent.add(Json.object().put("type", type).put("ref", lastRef).setAll(fields).toString());
      flush();
    }

    private void flush() {
      if (!closed && socket != null && !sending.getAndSet(true)) {
        sendFrame(socket);
      }
    }

    /**
     * Sends frames back to back without returning to the event loop. Otherwise, when the loop is
     * busy, requests would wait here for seconds and the delay would be blamed on the server.
     */
    private void sendFrame(WebSocket to) {
      if (unsent.isEmpty()) {
        sending.set(false);
        // A request may have come just before that.
        if (!unsent.isEmpty() && !sending.getAndSet(true)) {
          sendFrame(to);
        }
        return;
      }
      var text = new StringBuilder(unsent.remove());
      if (!unsent.isEmpty()) {
        while (!unsent.isEmpty() && text.length() < MAX_FRAME_CHARS) {
          text.append(',').append(unsent.remove());
        }
        text.insert(0, '[').append(']');
      }
      var unused =
          to.sendText(text, true)
              .whenCompleteAsync(
                  (same, error) -> {
                    if (error == null) {
                      sendFrame(to);
                    } else {
                      clients.loop.execute(() -> close(error.toString()));
                    }
                  });
    }

    private void onMessage(JsonNode message, long at) {
      if (closed) {
        return;
      }
      if (!Json.text(message, "type").equals("answer")) {
        listener.onEvent(message, at);
        return;
      }
      var request = open.remove(Json.number(message, "ref"));
      if (request != null) {
        request.reply.accept(new Exchange(server, request.sent, at, Exchange.NO_HTTP, message));
      }
    }

    void close(String why) {
      if (closed) {
        return;
      }
      closed = true;
      connection = null;
      if (socket != null) {
        socket.abort();
      }
      long now = clients.recorder.now();
      open.values()
          .forEach(request -> request.reply.accept(Exchange.lost(server, request.sent, now, why)));
      listener.onClosed();
      clients.loop.after(RECONNECT_MS, Socket.this::connect);
    }

    // The rest is called by the HTTP client's threads.

    @Override
    public void onOpen(WebSocket opened) {
      clients.loop.execute(
          () -> {
            if (!closed) {
              socket = opened;
              connection = this;
              sayHello();
            }
          });
      opened.request(Long.MAX_VALUE);
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      frame.append(part);
      if (last) {
        long at = clients.recorder.now();
        var parsed = Json.parse(frame.toString());
        frame.setLength(0);
        Iterable<JsonNode> messages = parsed.isArray() ? parsed : List.of(parsed);
        clients.loop.execute(() -> messages.forEach(message -> onMessage(message, at)));
      }
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      clients.loop.execute(() -> close("closed with " + code + " " + reason));
      return null;
    }

    @Override
    public void onError(WebSocket from, Throwable error) {
      clients.loop.execute(() -> close(error.toString()));
    }
  }
}
