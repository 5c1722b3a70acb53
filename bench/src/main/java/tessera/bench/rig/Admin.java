package tessera.bench.rig;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An HTTP client for the endpoints that inspect one particular server, which the client library
 * does not use.
 */
public final class Admin {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String token;

  public Admin(String token) {
    this.token = token;
  }

  /** Returns the body of a successful response, or empty, since a server may be down on purpose. */
  public CompletableFuture<Optional<String>> get(URI server, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(server.resolve(path))
            .header("Authorization", "Bearer " + token)
            .timeout(TIMEOUT)
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) ->
                failure == null && response.statusCode() == 200
                    ? Optional.of(response.body())
                    : Optional.empty());
  }
}
