package tessera.torture.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.WebSocket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A connection for one edit, which waits in a paused server's socket for as long as it takes. */
public abstract class WaitingEdit {
  private final String server;
  private final LongSupplier clock;
  private long sent;

  private WaitingEdit(String server, LongSupplier clock) {
    this.server = server;
    this.clock = clock;
  }

  /**
   * Connects by TCP. The kernel accepts the connection even if the server is paused.
   *
   * @param abandoned whether the client closes the connection as soon as it has sent the edit
   */
  public static WaitingEdit overHttp(
      String server, URI url, String token, LongSupplier clock, boolean abandoned)
      throws IOException {
    return new OverHttp(server, url, token, clock, abandoned);
  }

  /** Opens a WebSocket and says hello, which takes a running server. */
  public static WaitingEdit overWebSocket(
      String server, URI url, String token, LongSupplier clock) {
    return new OverWebSocket(server, url, token, clock);
  }

  /** The time that a server tells in its answer to a hello, in Unix milliseconds. */
  public static long clockOf(String server, URI url, String token) {
    var connection = new OverWebSocket(server, url, token, () -> 0);
    connection.socket.abort();
    return Json.number(connection.greeting.join(), "time");
  }

  public final void send(ObjectNode edit) throws IOException {
    sent = clock.getAsLong();
    write(edit);
  }

  /** Waits for the answer once the server runs again, and closes the connection. */
  public final Exchange answer() {
    try {
      var answer = read();
      return new Exchange(server, sent, clock.getAsLong(), Exchange.NO_HTTP, answer);
    } catch (IOException e) {
      return Exchange.lost(server, sent, clock.getAsLong(), e.toString());
    }
  }

  abstract void write(ObjectNode edit) throws IOException;

  abstract JsonNode read() throws IOException;

  private static final class OverHttp extends WaitingEdit {
    private final java.net.Socket socket;
    private final URI url;
    private final String token;
    private final boolean abandoned;

    OverHttp(String server, URI url, String token, LongSupplier clock, boolean abandoned)
        throws IOException {
      super(server, clock);
      this.url = url;
      this.token = token;
      this.abandoned = abandoned;
      socket = new java.net.Socket(url.getHost(), url.getPort());
      socket.setSoTimeout((int) Http.TIMEOUT.toMillis());
    }

    @Override
    void write(ObjectNode edit) throws IOException {
      String body = edit.toString();
      String request =
          String.join(
              "\r\n",
              "POST /v1/edits HTTP/1.1",
              "Host: " + url.getAuthority(),
              "Authorization: Bearer " + token,
              "Content-Type: application/json",
              "Content-Length: " + body.getBytes(UTF_8).length,
              "Connection: close",
              "",
              body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      if (abandoned) {
        socket.close();
      }
    }

    @Override
    JsonNode read() throws IOException {
      try (socket) {
        String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
        int body = response.indexOf("\r\n\r\n");
        if (body < 0) {
          throw new IOException("the connection ended without an answer");
        }
        return Json.parse(response.substring(body));
      }
    }
  }

  private static final class OverWebSocket extends WaitingEdit {
    private static final int HELLO = 1;
    private static final int EDIT = 2;

    private final CompletableFuture<JsonNode> greeting = new CompletableFuture<>();
    private final CompletableFuture<JsonNode> answer = new CompletableFuture<>();
    private final WebSocket socket;

    OverWebSocket(String server, URI url, String token, LongSupplier clock) {
      super(server, clock);
      socket = new Http(Map.of(server, url), clock).connect(server, new Receiver()).join();
      var hello = Json.object().put("type", "hello").put("ref", HELLO).put("token", token);
      socket.sendText(hello.toString(), true).join();
      greeting.orTimeout(Http.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    @Override
    void write(ObjectNode edit) {
      socket.sendText(edit.deepCopy().put("type", "edit").put("ref", EDIT).toString(), true).join();
    }

    @Override
    JsonNode read() throws IOException {
      var got =
          answer
              .completeOnTimeout(Json.object(), Http.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .join();
      socket.abort();
      if (got.isEmpty()) {
        throw new IOException("the WebSocket brought no answer");
      }
      return got;
    }

    private final class Receiver implements WebSocket.Listener {
      private final StringBuilder text = new StringBuilder();

      @Override
      public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
        text.append(part);
        if (last) {
          var frame = Json.parse(text.toString());
          text.setLength(0);
          for (var message : frame.isArray() ? frame : Json.array().add(frame)) {
            if (message.has("ref")) {
              (Json.number(message, "ref") == HELLO ? greeting : answer).complete(message);
            }
          }
        }
        from.request(1);
        return null;
      }

      @Override
      public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
        answer.complete(Json.object());
        return null;
      }
    }
  }
}
