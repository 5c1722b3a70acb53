package tessera.server.cli.dev;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One simulated planner, which repeatedly points at a ship and drags it by an hour or two. It is an
 * ordinary client, and sends presence in the same format as the page.
 */
final class DemoPlanner implements Runnable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long HOUR_SECONDS = 3600;
  private static final int STEPS_PER_GESTURE = 24;
  private static final int STEP_MILLIS = 60;

  private final List<String> urls;
  private final String token;
  private final String board;
  private final BooleanSupplier atWork;
  private final Random random = new Random();
  private final String client = UUID.randomUUID().toString();
  private long lastRef;
  private double time = (double) Instant.now().getEpochSecond();
  private double row;

  DemoPlanner(List<String> urls, String token, String board, BooleanSupplier atWork) {
    this.urls = urls;
    this.token = token;
    this.board = board;
    this.atWork = atWork;
  }

  @Override
  public void run() {
    try {
      while (true) {
        if (atWork.getAsBoolean()) {
          workThrough(urls.get(random.nextInt(urls.size())));
        }
        Thread.sleep(500);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void workThrough(String url) throws InterruptedException {
    WebSocket socket = null;
    try {
      socket =
          HTTP.newWebSocketBuilder()
              .connectTimeout(PATIENCE)
              .buildAsync(
                  URI.create(url.replaceFirst("http", "ws") + "/v1/ws"), new DiscardingListener())
              .get();
      send(socket, Map.of("type", "hello", "ref", ++lastRef, "token", token));
      send(socket, Map.of("type", "watch", "ref", ++lastRef, "board", board));
      while (atWork.getAsBoolean()) {
        nudgeOneShip(socket, read(url));
        Thread.sleep(1000 + random.nextInt(3000));
      }
    } catch (IOException | ExecutionException | TimeoutException failed) {
      // Servers of this cluster are expected to fail. The next attempt picks one at random.
    } finally {
      if (socket != null) {
        socket.abort();
      }
    }
  }

  private JsonNode read(String url) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url + "/v1/boards/" + board))
            .header("Authorization", "Bearer " + token)
            .timeout(PATIENCE);
    var response = HTTP.send(request.build(), BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(response.body());
    }
    return JsonMapper.shared().readTree(response.body()).path("state");
  }

  private void nudgeOneShip(WebSocket socket, JsonNode plan)
      throws InterruptedException, ExecutionException, TimeoutException {
    long now = Instant.now().getEpochSecond();
    List<JsonNode> due =
        plan.path("calls")
            .valueStream()
            .filter(call -> !call.path("vessel").asString().isEmpty())
            .filter(call -> call.path("start").asLong() > now + 3 * HOUR_SECONDS)
            .filter(call -> call.path("start").asLong() < now + 54 * HOUR_SECONDS)
            .toList();
    if (due.isEmpty()) {
      return;
    }
    JsonNode call = due.get(random.nextInt(due.size()));
    long start = call.path("start").asLong();
    long end = call.path("end").asLong();
    long shift = HOUR_SECONDS * (random.nextBoolean() ? 1 : -1) * (1 + random.nextInt(2));
    double lane = plan.path("berths").valueStream().toList().indexOf(call.path("berth")) + 0.7;

    glide(socket, end - (end - start) / 4.0, lane, null);
    glide(socket, time + shift, lane, call);
    var set = Map.of("start", start + shift, "end", end + shift);
    var op =
        Map.of("op", "amend", "id", call.path("id"), "ifVersion", call.path("version"), "set", set);
    var boards = Map.of(board, List.of(op));
    long n = ++lastRef;
    send(socket, Map.of("type", "edit", "ref", n, "client", client, "n", n, "boards", boards));
    announce(socket, Map.of("cursor", Map.of("time", time, "row", row)));
  }

  private void glide(WebSocket socket, double toTime, double toRow, @Nullable JsonNode dragged)
      throws InterruptedException, ExecutionException, TimeoutException {
    double fromTime = time;
    double fromRow = row;
    for (int step = 1; step <= STEPS_PER_GESTURE; step++) {
      double eased = (1 - Math.cos(Math.PI * step / STEPS_PER_GESTURE)) / 2;
      time = fromTime + (toTime - fromTime) * eased;
      row = fromRow + (toRow - fromRow) * eased;
      Map<String, Object> data = new HashMap<>(Map.of("cursor", Map.of("time", time, "row", row)));
      if (dragged != null) {
        long shift = Math.round(time - fromTime);
        data.put(
            "drag",
            Map.of(
                "berth", dragged.path("berth"),
                "start", dragged.path("start").asLong() + shift,
                "end", dragged.path("end").asLong() + shift));
      }
      announce(socket, data);
      Thread.sleep(STEP_MILLIS);
    }
  }

  private void announce(WebSocket socket, Map<String, Object> data)
      throws InterruptedException, ExecutionException, TimeoutException {
    send(
        socket,
        Map.of(
            "type", "presence", "ref", ++lastRef, "board", board, "client", client, "data", data));
  }

  private static void send(WebSocket socket, Map<String, Object> message)
      throws InterruptedException, ExecutionException, TimeoutException {
    socket
        .sendText(JsonMapper.shared().writeValueAsString(message), true)
        .get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Discards every incoming message, so a rejected edit is simply ignored. */
  private static final class DiscardingListener implements WebSocket.Listener {}
}
