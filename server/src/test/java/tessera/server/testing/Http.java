package tessera.server.testing;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One bearer's requests to one server. In a body, {@code '} stands for {@code "}. */
public record Http(int port, String token) {
  static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  public record Response(int code, String text) {
    public JsonNode json() {
      return JsonMapper.shared().readTree(text);
    }

    public String field(String name) {
      return json().path(name).asString();
    }
  }

  public static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }

  public Response get(String path) throws IOException, InterruptedException {
    return send("GET", path, "");
  }

  public Response edit(String body) throws IOException, InterruptedException {
    return send("POST", "/v1/edits", body);
  }

  public Response send(String method, String path, String body)
      throws IOException, InterruptedException {
    return send(method, path, body, Await.PATIENCE);
  }

  public Response send(String method, String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    var response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Response(response.statusCode(), response.body());
  }

  /** Tries again while the server is down, refuses, or can't tell. Returns the final outcome. */
  public Response insist(String method, String path, String body) throws Exception {
    var last = new Response[1];
    try {
      Await.until(
          method + " " + path + " has an outcome",
          () -> {
            try {
              last[0] = send(method, path, body);
            } catch (IOException e) {
              last[0] = new Response(503, e.toString());
            }
            return last[0].code() != 503 && last[0].code() != 504;
          });
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; port " + port + " last said " + last[0], e);
    }
    return last[0];
  }

  public long metric(String name) throws IOException, InterruptedException {
    return get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .map(line -> (long) Double.parseDouble(line.substring(name.length() + 1)))
        .findFirst()
        .orElseThrow(() -> new AssertionError("there is no metric " + name));
  }
}
