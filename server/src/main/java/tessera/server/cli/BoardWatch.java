package tessera.server.cli;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.server.backup.ApiUrls;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;

/**
 * Prints one board's events, one per line, until the board is deleted or the connection ends. It
 * pings a quiet server, which keeps proxies from hanging up and tells a dead link from an idle
 * board.
 */
final class BoardWatch implements WebSocket.Listener {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_MILLIS = 100;
  private static final long TICK_SECONDS = 5;

  /** Ticks are counted in place of time, so that a suspended command does not blame the server. */
  private static final int MAX_SILENT_TICKS = 12;

  private final RemoteOptions remote;
  private final String board;
  private final @Nullable Long after;
  private final StringBuilder frame = new StringBuilder();
  private final AtomicInteger silentTicks = new AtomicInteger();

  /** Nothing is received while the output is blocked, as by a pager. */
  private volatile boolean isPrinting;

  /** Completes with the reason why the watch failed, or empty if it ended normally. */
  private final CompletableFuture<Optional<String>> end = new CompletableFuture<>();

  BoardWatch(RemoteOptions remote, String board, @Nullable Long after) {
    this.remote = remote;
    this.board = board;
    this.after = after;
  }

  void run() throws InterruptedException {
    JsonNode hello =
        RemoteOptions.object().put("type", "hello").put("ref", 1).put("token", remote.token());
    JsonNode watch =
        RemoteOptions.object()
            .put("type", "watch")
            .put("ref", 2)
            .put("board", board)
            .put("after", after);
    try {
      WebSocket opened = open().sendText("[" + hello + "," + watch + "]", true).get();
      Optional<String> failure = awaitEnd(opened);
      if (failure.isPresent()) {
        throw new StartupException(failure.get());
      }
    } catch (ExecutionException e) {
      throw new StartupException("no answer from " + remote.url() + " (" + e.getCause() + ")");
    }
  }

  /** Tries again while a proxy says that the server behind it is down. */
  private WebSocket open() throws InterruptedException, ExecutionException {
    URI uri = socketUrl();
    HttpClient http =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT)
            .build();
    for (Instant deadline = Instant.now().plus(CONNECT_TIMEOUT); ; Thread.sleep(RETRY_MILLIS)) {
      try {
        return http.newWebSocketBuilder().buildAsync(uri, this).get();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof WebSocketHandshakeException refusal)) {
          throw e;
        }
        int status = refusal.getResponse().statusCode();
        if (!AdminClient.mayPass(status) || Instant.now().isAfter(deadline)) {
          throw new StartupException(
              "%s answered a WebSocket with HTTP status %d; a proxy must pass on the headers Upgrade and Connection"
                  .formatted(remote.url(), status));
        }
      }
    }
  }

  /** The JDK's WebSocket takes no name with an underscore, so it gets that host's address. */
  private URI socketUrl() {
    URI url = ApiUrls.of(remote.url(), "/v1/ws");
    String authority = url.getRawAuthority();
    if (url.getHost() == null) {
      var address = new InetSocketAddress(ApiUrls.hostOf(url), ApiUrls.portOf(url));
      if (address.isUnresolved()) {
        throw new StartupException("cannot resolve the host in " + remote.url());
      }
      authority =
          NetUtil.toSocketAddressString(
              NetUtil.toAddressString(address.getAddress()), address.getPort());
    }
    return URI.create((ApiUrls.isSecure(url) ? "wss://" : "ws://") + authority + url.getRawPath());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A ping that fails leaves the server silent.
  private Optional<String> awaitEnd(WebSocket socket)
      throws InterruptedException, ExecutionException {
    while (isPrinting || silentTicks.incrementAndGet() <= MAX_SILENT_TICKS) {
      try {
        return end.get(TICK_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException stillWatching) {
        socket.sendText("{\"type\":\"ping\",\"ref\":3}", true);
      }
    }
    return Optional.of(remote.url() + " has not answered for a minute");
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
    isPrinting = true;
    frame.append(text);
    if (last) {
      JsonNode messages = ExactJson.read(frame.toString());
      frame.setLength(0);
      (messages.isArray() ? messages.valueStream() : Stream.of(messages)).forEach(this::onMessage);
    }
    silentTicks.set(0);
    isPrinting = false;
    socket.request(1);
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
    end.complete(Optional.of(remote.url() + " closed the connection " + reason));
    return null;
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    end.completeExceptionally(error);
  }

  private void onMessage(JsonNode message) {
    String type = message.path("type").asString("");
    if (!type.equals("answer")) {
      remote.say(message, describe(type, message));
      if (type.equals("ended")) {
        end.complete(Optional.empty());
      }
    } else if (!message.path("status").asString("").equals("ok")) {
      end.complete(Optional.of(message.path("message").asString("the watch was turned down")));
    }
  }

  private static String describe(String type, JsonNode event) {
    String detail =
        switch (type) {
          case "snapshot" -> event.path("state").toString();
          case "edit" -> event.path("subject").asString() + " " + event.path("ops");
          case "view" -> event.path("view") + " " + TextTable.text(event.path("members"));
          case "pending" -> event.path("pending").size() + " multi-board edits";
          case "ended" ->
              event.has("reason")
                  ? "the board has gone on in another era: watch it afresh"
                  : "the board has been deleted";
          default -> event.path("reason").asString("");
        };
    return "%8s  %-8s  %s".formatted(event.path("seq").asString(""), type, detail).stripTrailing();
  }
}
