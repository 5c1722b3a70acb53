package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.client.InProcessClient;
import tessera.sim.world.EventQueue;
import tools.jackson.databind.JsonNode;

/**
 * One TCP connection from a client to a machine, and the gateway's handling of its messages.
 *
 * <p>Nothing is lost while the machine is unreachable. As in TCP, it is retransmitted with
 * exponential backoff, so it arrives late and all at once. A restarted machine resets the
 * connection.
 */
final class ClientConnection implements InProcessClient.Socket {
  private static final long FIRST_RETRANSMISSION_NANOS = 200 * MILLIS;
  private static final long MAX_RETRANSMISSION_NANOS = 8 * SECONDS;
  private static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
  private static final int NOT_ESTABLISHED = -1;

  /** One direction of the connection. It is used only between ticks. */
  private final class ByteStream {
    private final ArrayDeque<Runnable> undelivered = new ArrayDeque<>(2);

    void add(Runnable delivery) {
      undelivered.add(delivery);
      if (undelivered.size() == 1) {
        transmit(FIRST_RETRANSMISSION_NANOS);
      }
    }

    private void transmit(long retryNanos) {
      if (isClosed && restartsWhenOpened == NOT_ESTABLISHED) {
        undelivered.clear();
      } else if (!machine.isReachable()) {
        timeline.after(
            retryNanos, () -> transmit(Math.min(2 * retryNanos, MAX_RETRANSMISSION_NANOS)));
      } else if (restartsWhenOpened != NOT_ESTABLISHED
          && restartsWhenOpened != machine.restarts()) {
        undelivered.clear();
        reset();
      } else {
        while (!undelivered.isEmpty()) {
          undelivered.remove().run();
        }
      }
    }
  }

  private final EventQueue timeline;
  private final SimulatedMachine machine;
  private final Consumer<String> onMessage;
  private final Runnable onReset;
  private final ByteStream toServer = new ByteStream();
  private final ByteStream toClient = new ByteStream();
  private final CostedEventLoop.Connection sendBuffer = new CostedEventLoop.Connection();

  /** The server's watches by board. They are used only in the machine's turns. */
  private final Map<String, Service.Watch> watches = new HashMap<>();

  private int restartsWhenOpened = NOT_ESTABLISHED;
  private boolean isClosed;

  ClientConnection(
      EventQueue timeline, SimulatedMachine machine, Consumer<String> onMessage, Runnable onReset) {
    this.timeline = timeline;
    this.machine = machine;
    this.onMessage = onMessage;
    this.onReset = onReset;
    sendToServer(this::accept);
  }

  @Override
  public void send(String json) {
    JsonNode message = ApiJson.parse(json);
    sendToServer(() -> dispatch(message));
  }

  @Override
  public void http(long ref, String method, String path, String body) {
    sendToServer(() -> dispatchHttp(ref, method, path, body));
  }

  @Override
  public void close() {
    isClosed = true;
    sendToServer(() -> machine.post(service -> watches.values().forEach(Service.Watch::cancel)));
  }

  private void sendToServer(Runnable arrival) {
    timeline.after(machine.networkDelayNanos(), () -> toServer.add(arrival));
  }

  private void accept() {
    restartsWhenOpened = machine.restarts();
    machine.acceptConnection(() -> deliver(pong(InProcessClient.HELLO_REF)));
  }

  private void reset() {
    if (!isClosed) {
      isClosed = true;
      onReset.run();
    }
  }

  private void dispatch(JsonNode message) {
    long ref = message.get("ref").asLong();
    long timeoutMillis = message.path("timeoutMs").asLong(DEFAULT_TIMEOUT_MILLIS);
    switch (message.get("type").asString()) {
      case "ping" -> machine.answerPing(() -> deliver(pong(ref)));
      case "edit" -> submit(ref, ApiJson.toEdit(message), timeoutMillis);
      case "read" -> submit(ref, ApiJson.toRead(message), timeoutMillis);
      case "watch" -> machine.post(service -> watch(service, ref, message));
      case "unwatch" -> machine.post(service -> unwatch(message.get("board").asString()));
      default -> throw new IllegalArgumentException("the gateway model lacks " + message);
    }
  }

  private void dispatchHttp(long ref, String method, String path, String body) {
    Consumer<Answer> failed = answer -> write(ApiJson.of(ref, new Reply(answer, null)));
    if (path.equals("/v1/cluster")) {
      machine.post(service -> service.servers(all -> write(ApiJson.ofServers(ref, all)), failed));
    } else if (path.equals("/v1/placement")) {
      machine.post(service -> service.placement(all -> write(ApiJson.ofRosters(ref, all)), failed));
    } else if (method.equals("PUT")) {
      String board = path.substring(path.lastIndexOf('/') + 1);
      submit(ref, ApiJson.toCreateBoard(board, ApiJson.parse(body)), DEFAULT_TIMEOUT_MILLIS);
    } else {
      throw new IllegalArgumentException("the gateway model lacks " + List.of(method, path));
    }
  }

  private void submit(long ref, Request request, long timeoutMillis) {
    machine.submitInTurn(request, timeoutMillis, reply -> write(ApiJson.of(ref, reply)));
  }

  private void watch(Service service, long ref, JsonNode message) {
    String board = message.get("board").asString();
    unwatch(board);
    watches.put(
        board,
        service.watch(
            board,
            message.has("after")
                ? OptionalLong.of(message.get("after").asLong())
                : OptionalLong.empty(),
            false,
            reply -> write(ApiJson.of(ref, reply)),
            event -> write(ApiJson.of(event))));
  }

  private void unwatch(String board) {
    Service.Watch watch = watches.remove(board);
    if (watch != null) {
      watch.cancel();
    }
  }

  private String pong(long ref) {
    return ApiJson.ofPong(ref, timeline.nanos());
  }

  /** Sends a message from within one of the machine's turns. */
  private void write(String json) {
    machine.writeToClient(sendBuffer, () -> deliver(json));
  }

  private void deliver(String json) {
    toClient.add(
        () -> {
          if (!isClosed) {
            onMessage.accept(json);
          }
        });
  }
}
