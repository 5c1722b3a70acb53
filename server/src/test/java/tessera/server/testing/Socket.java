package tessera.server.testing;

import java.net.URI;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A WebSocket to one server. In a frame that is sent, {@code '} stands for {@code "}. */
public final class Socket implements AutoCloseable {
  private final BlockingQueue<JsonNode> messages = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private final WebSocket socket;
  private volatile boolean reading = true;

  public Socket(int port) {
    var uri = URI.create("ws://127.0.0.1:" + port + "/v1/ws");
    socket = Http.CLIENT.newWebSocketBuilder().buildAsync(uri, new Listener()).join();
  }

  /** Connects, and says hello. */
  public static Socket to(Http server) throws InterruptedException {
    var socket = new Socket(server.port());
    JsonNode answer = socket.ask("{'type':'hello','ref':0,'token':'" + server.token() + "'}");
    if (!answer.path("status").asString().equals("ok")) {
      throw new AssertionError("hello was answered " + answer);
    }
    return socket;
  }

  public void send(String frame) {
    socket.sendText(frame.replace('\'', '"'), true).join();
  }

  public JsonNode next() throws InterruptedException {
    JsonNode message = messages.poll(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    if (message == null) {
      throw new AssertionError("no message came; closed: " + closeReason.getNow("no"));
    }
    return message;
  }

  /** Skips messages of other types. */
  public JsonNode next(String type) throws InterruptedException {
    JsonNode message = next();
    while (!message.path("type").asString().equals(type)) {
      message = next();
    }
    return message;
  }

  public JsonNode ask(String frame) throws InterruptedException {
    send(frame);
    return next();
  }

  public void stopReading() {
    reading = false;
  }

  /** Reads to the end, and returns the reason that the server gave. */
  public String awaitClose() throws Exception {
    reading = true;
    socket.request(1);
    return closeReason.get(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  public boolean hasMore() {
    return !messages.isEmpty();
  }

  @Override
  public void close() {
    socket.abort();
  }

  private final class Listener implements WebSocket.Listener {
    private final StringBuilder text = new StringBuilder();

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        JsonNode frame = JsonMapper.shared().readTree(text.toString());
        text.setLength(0);
        if (frame.isArray()) {
          frame.forEach(messages::add);
        } else {
          messages.add(frame);
        }
      }
      if (reading) {
        from.request(1);
      }
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      closeReason.complete(reason);
      return null;
    }

    @Override
    public void onError(WebSocket from, Throwable error) {
      closeReason.complete(error.toString());
    }
  }
}
