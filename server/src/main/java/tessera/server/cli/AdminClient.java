package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.server.audit.AdminAction;
import tessera.server.backup.ApiUrls;
import tessera.server.runtime.StartupException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The HTTP client of the operator's commands. All of their requests are idempotent, so it retries
 * each until it has a result or the deadline passes.
 */
public final class AdminClient {
  private static final int ATTEMPT_MILLIS = 10_000;
  private static final int RETRY_AFTER_MILLIS = 100;

  private final URI url;
  private final String token;
  private final Instant deadline;
  private final Consumer<String> onWait;
  private RescueRecords.@Nullable Kept command;
  private IntPredicate isAllowed = status -> false;
  private boolean keepsNumbers;

  public record Response(int status, JsonNode body) {
    String message() {
      return body.path("message").asString("HTTP status " + status);
    }
  }

  /** Before each retry, {@code onWait} is called with the reason. */
  public AdminClient(URI url, String token, Duration patience, Consumer<String> onWait) {
    this.url = url;
    this.token = token;
    this.deadline = Instant.now().plus(patience);
    this.onWait = onWait;
  }

  /** Has the server's audit records name one of the {@link RescueRecords}. */
  AdminClient recordedAs(RescueRecords.@Nullable Kept record) {
    command = record;
    return this;
  }

  AdminClient allowing(int status) {
    isAllowed = given -> given == status;
    return this;
  }

  AdminClient allowingAllFinal() {
    isAllowed = status -> !mayPass(status);
    return this;
  }

  /** Has answers read as {@link ExactJson}, since they hold users' data. */
  AdminClient keepingNumbers() {
    keepsNumbers = true;
    return this;
  }

  /** Returns a success, or throws. */
  public Response send(String method, String path, String body) throws InterruptedException {
    return send(method, path, body, Duration.ZERO);
  }

  /** Like the other form, but gives the server that long for each attempt, unless it is zero. */
  Response send(String method, String path, String body, Duration timeout)
      throws InterruptedException {
    return send(method, () -> path, body, timeout);
  }

  /** Like the other forms, for a path that is made anew for each attempt. */
  Response send(String method, Supplier<String> paths, String body, Duration timeout)
      throws InterruptedException {
    for (boolean isFirst = true; ; isFirst = false) {
      String path = paths.get();
      String obstacle;
      try {
        Response response = attempt(method, path, body, timeout);
        if (response.status() < 300 || isAllowed.test(response.status())) {
          return response;
        } else if (!mayPass(response.status())) {
          if (command != null
              && isFirst
              && (response.status() == 401 || response.status() == 403)) {
            command.onForbidden().run();
          }
          throw new StartupException(
              url
                  + " turned down "
                  + path.replaceFirst("[?&]revision=\\d+", "")
                  + ": "
                  + response.message());
        }
        obstacle = response.message();
      } catch (IOException e) {
        if (e.getCause() instanceof CertificateException) {
          throw new StartupException(
              "cannot trust %s (%s); --ca-file names an authority".formatted(url, e.getMessage()));
        }
        obstacle = "no answer from " + url + " (" + e.getMessage() + ")";
      }
      if (Instant.now().isAfter(deadline)) {
        throw new StartupException("gave up waiting: " + obstacle);
      }
      onWait.accept(obstacle);
      Thread.sleep(RETRY_AFTER_MILLIS);
    }
  }

  /** A proxy also answers 408 if a request is slow to arrive, and 429 at its limit. */
  static boolean mayPass(int status) {
    return status >= 500 || status == 408 || status == 429;
  }

  private Response attempt(String method, String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    String query =
        timeout.isZero()
            ? ""
            : (path.contains("?") ? "&" : "?") + "timeoutMs=" + timeout.toMillis();
    if (method.equals("PATCH")) {
      return patch(ApiUrls.of(url, path + query), body);
    }
    var http =
        (HttpURLConnection) ApiUrls.of(url, path + query).toURL().openConnection(Proxy.NO_PROXY);
    http.setRequestMethod(method);
    http.setRequestProperty("Authorization", "Bearer " + token);
    if (command != null) {
      http.setRequestProperty(AdminAction.COMMAND_HEADER, command.id());
    }
    http.setConnectTimeout(ATTEMPT_MILLIS);
    http.setReadTimeout(ATTEMPT_MILLIS + (int) timeout.toMillis());
    if (!method.equals("GET")) {
      http.setDoOutput(true);
      http.getOutputStream().write(body.getBytes(UTF_8));
    }
    int status = http.getResponseCode();
    if (status == 200 && String.valueOf(http.getContentType()).startsWith("text/csv")) {
      try (InputStream table = http.getInputStream()) {
        return new Response(
            status, JsonNodeFactory.instance.stringNode(new String(table.readAllBytes(), UTF_8)));
      }
    }
    if (status >= 300 && status < 400) {
      throw new StartupException(
          "%s redirects to %s; give the address that --url should have"
              .formatted(url, http.getHeaderField("Location")));
    }
    return responseOf(status, status < 400 ? http.getInputStream() : http.getErrorStream());
  }

  /** The JDK's older client, which starts much sooner, lacks this method. */
  private Response patch(URI target, String body) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(target)
            .method("PATCH", HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .timeout(Duration.ofMillis(ATTEMPT_MILLIS));
    HttpResponse<InputStream> response =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()
            .send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    return responseOf(response.statusCode(), response.body());
  }

  private Response responseOf(int status, @Nullable InputStream body) throws IOException {
    try (InputStream in = body) {
      byte[] json = in == null ? new byte[0] : in.readAllBytes();
      return new Response(
          status,
          keepsNumbers ? ExactJson.read(new String(json, UTF_8)) : ExactJson.MAPPER.readTree(json));
    } catch (JacksonException e) {
      if (mayPass(status)) {
        // A proxy answers with a page of its own while the server behind it restarts.
        return new Response(status, ExactJson.MAPPER.missingNode());
      }
      throw new StartupException(
          url
              + " does not answer as a Tessera server does (HTTP status "
              + status
              + "): "
              + e.getOriginalMessage());
    }
  }
}
