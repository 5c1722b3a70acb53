package tessera.torture.load;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;

/** Timed HTTP requests. Each ends in an {@link Exchange}, whatever happens. Safe for any thread. */
public final class Http {
  /** Well beyond the promised 5 s, so that a late answer is seen to be late. */
  static final Duration TIMEOUT = Duration.ofSeconds(12);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(Duration.ofSeconds(2))
          .build();
  private final Map<String, URI> urls;
  private final LongSupplier clock;

  public Http(Map<String, URI> urls, LongSupplier clock) {
    this.urls = urls;
    this.clock = clock;
  }

  public CompletableFuture<Exchange> get(String server, String token, String path) {
    return send(server, token, "GET", path, "");
  }

  /** Sends a request; an empty token or body is left out. */
  public CompletableFuture<Exchange> send(
      String server, String token, String method, String path, String body) {
    var request = HttpRequest.newBuilder(url(server).resolve(path)).timeout(TIMEOUT);
    if (body.isEmpty()) {
      request.method(method, BodyPublishers.noBody());
    } else {
      request
          .method(method, BodyPublishers.ofString(body))
          .header("Content-Type", "application/json");
    }
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    long sent = clock.getAsLong();
    return client
        .sendAsync(request.build(), BodyHandlers.ofString())
        // The request's own timeout ends with the headers, and a server may stop in mid-body.
        .orTimeout(TIMEOUT.toSeconds() + 1, TimeUnit.SECONDS)
        .handle(
            (response, error) -> {
              long got = clock.getAsLong();
              return error != null
                  ? Exchange.lost(server, sent, got, error.toString())
                  : new Exchange(
                      server, sent, got, response.statusCode(), Json.parse(response.body()));
            });
  }

  CompletableFuture<WebSocket> connect(String server, WebSocket.Listener listener) {
    var url = URI.create(url(server).resolve("/v1/ws").toString().replaceFirst("http", "ws"));
    return client.newWebSocketBuilder().connectTimeout(TIMEOUT).buildAsync(url, listener);
  }

  private URI url(String server) {
    return Objects.requireNonNull(urls.get(server), server);
  }
}
