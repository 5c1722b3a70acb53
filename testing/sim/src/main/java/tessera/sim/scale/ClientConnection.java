package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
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
 * <p>Nothing is lost while the machine is unreachable or its link is full. As in TCP, it is
 * retransmitted with exponential backoff, so it arrives late and all at once. A restarted machine
 * resets the connection.
 */
final class ClientConnection implements InProcessClient.Socket {
  private static final long FIRST_RETRANSMISSION_NANOS = 200 * MILLIS;
  private static final long MAX_RETRANSMISSION_NANOS = 8 * SECONDS;
  private static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
  private static final int NOT_ESTABLISHED = -1;

  private record Message(int bytes, Runnable delivery) {}

  /** One direction of the connection. It is used only between ticks. */
  private final class ByteStream {
    private final ArrayDeque<Message> undelivered = new ArrayDeque<>(2);
    private final Function<AccessLink, AccessLink.Way> way;

    /** The deliveries that are in a narrow link's queue. They keep their order if it widens. */
    private final ArrayDeque<Runnable> queued = new ArrayDeque<>(2);

    ByteStream(Function<AccessLink, AccessLink.Way> way) {
      this.way = way;
    }

    void add(int bytes, Runnable delivery) {
      undelivered.add(new Message(bytes, delivery));
      if (undelivered.size() == 1) {
        transmit(FIRST_RETRANSMISSION_NANOS);
      }
    }

    private void transmit(long retryNanos) {
      if (isClosed && restartsWhenOpened == NOT_ESTABLISHED) {
        undelivered.clear();
      } else if (!machine.isReachable()) {
        retransmitAfter(retryNanos);
      } else if (restartsWhenOpened != NOT_ESTABLISHED
          && restartsWhenOpened != machine.restarts()) {
        undelivered.clear();
        reset();
      } else {
        for (long nanos = retryNanos; !undelivered.isEmpty(); nanos = FIRST_RETRANSMISSION_NANOS) {
          Message next = undelivered.remove();
          queued.add(next.delivery);
          if (!way.apply(machine.clientsLink()).pass(next.bytes, () -> queued.remove().run())) {
            queued.removeLast();
            undelivered.addFirst(next);
            retransmitAfter(nanos);
            return;
          }
        }
      }
    }

    private void retransmitAfter(long nanos) {
      timeline.after(nanos, () -> transmit(Math.min(2 * nanos, MAX_RETRANSMISSION_NANOS)));
    }
  }

  private final EventQueue timeline;
  private final SimulatedMachine machine;
  private final Consumer<String> onMessage;
  private final Runnable onReset;
  private final ByteStream toServer = new ByteStream(AccessLink::in);
  private final ByteStream toClient = new ByteStream(AccessLink::out);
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
    sendToServer(0, this::accept);
  }

  @Override
  public void send(String json) {
    JsonNode message = ApiJson.parse(json);
    sendToServer(json.length(), () -> dispatch(message));
  }

  @Override
  public void http(long ref, String method, String path, String body) {
    sendToServer(body.length(), () -> dispatchHttp(ref, method, path, body));
  }

  @Override
  public void close() {
    isClosed = true;
    sendToServer(0, () -> machine.post(service -> watches.values().forEach(Service.Watch::cancel)));
  }

  private void sendToServer(int bytes, Runnable arrival) {
    timeline.after(machine.networkDelayNanos(), () -> toServer.add(bytes, arrival));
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
        json.length(),
        () -> {
          if (!isClosed) {
            onMessage.accept(json);
          }
        });
  }
}
