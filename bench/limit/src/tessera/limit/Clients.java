package tessera.limit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tessera.limit.Linux.Call;

/**
 * The connections of one generator thread. A <em>lane</em> is one planner's edits of one board. As
 * in Tessera's generator it has one edit in flight, and the time spent behind that one counts.
 */
final class Clients {
  /** Receives the times at which edits were due. */
  interface Listener {
    void onAnswer(long dueNanos, long nowNanos);

    void onEvent(long dueNanos, long nowNanos);
  }

  // The client knows where these servers put their fields, which a real one may not assume.
  private static final int TYPE_AT = "{\"type\":\"".length();
  private static final int REFERENCE_AT = "{\"type\":\"answer\",\"ref\":".length();
  private static final int STATUS_AFTER_REFERENCE = ",\"status\":\"".length();
  private static final long CLOCK_ORIGIN_MILLIS = 1_799_000_000_000L;

  private static final class Connection extends WebSocket {
    long name;
    int lastNumber;
    int firstLane;
    int endLane;

    Connection(int socket, Buffers buffers) {
      super(socket, buffers);
    }
  }

  final Poller poller = new Poller();
  final double[] laneShares;
  final long[] confirmedByBoard;
  long rejected;
  long events;

  private final Layout layout;
  private final Listener listener;
  private final List<Connection> connections = new ArrayList<>();
  private final Connection[] laneConnections;
  private final int[] laneBoards;

  /** The number of each lane's edit in flight, or 0, and when that edit was due. */
  private final int[] laneNumbers;

  private final long[] laneDueNanos;
  private final Map<Integer, ArrayDeque<Long>> queuedByLane = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom();
  private final WebSocket.Buffers buffers = new WebSocket.Buffers();
  private final WebSocket.Handler onMessage = this::onMessage;
  private final JsonScanner scanner = new JsonScanner();
  private final Bytes json = new Bytes(0);
  private long unanswered;

  /** Returns once every planner has connected, and its watches have begun. */
  Clients(Layout layout, List<Planner> planners, List<ServerProcess> servers, Listener listener) {
    this.layout = layout;
    this.listener = listener;
    confirmedByBoard = new long[layout.boards];
    int lanes = planners.stream().mapToInt(planner -> planner.shares().size()).sum();
    laneShares = new double[lanes];
    laneConnections = new Connection[lanes];
    laneBoards = new int[lanes];
    laneNumbers = new int[lanes];
    laneDueNanos = new long[lanes];
    int lane = 0;
    for (Planner planner : planners) {
      Connection connection = connect(planner, servers.get(planner.server()).tcpPort());
      connection.firstLane = lane;
      for (Map.Entry<Integer, Double> share : planner.shares().entrySet()) {
        laneConnections[lane] = connection;
        laneBoards[lane] = share.getKey();
        laneShares[lane++] = share.getValue();
      }
      connection.endLane = lane;
    }
    awaitAnswers();
  }

  boolean isIdle() {
    return unanswered == 0;
  }

  void submit(int lane, long dueNanos) {
    unanswered++;
    if (laneNumbers[lane] == 0) {
      sendEdit(lane, dueNanos);
    } else {
      queuedByLane.computeIfAbsent(lane, unused -> new ArrayDeque<>()).add(dueNanos);
    }
  }

  /** Forgets the edits that have not been sent, and returns their number. */
  long dropQueued() {
    long dropped = queuedByLane.values().stream().mapToLong(ArrayDeque::size).sum();
    queuedByLane.clear();
    unanswered -= dropped;
    return dropped;
  }

  void awaitAnswers() {
    while (!isIdle()) {
      receive(EventLoop.LONGEST_SLEEP_NANOS);
    }
  }

  void receive(long timeoutNanos) {
    int ready = poller.poll(timeoutNanos);
    for (int i = 0; i < ready; i++) {
      if (!connections.get(poller.tag(i)).read(onMessage)) {
        throw new IllegalStateException("a server has ended");
      }
    }
  }

  private Connection connect(Planner planner, int port) {
    var connection = new Connection(Linux.socket(Linux.SOCK_STREAM), buffers);
    connection.name = planner.id() * Hash.GOLDEN_RATIO;
    long address = Linux.address(planner.server(), port).address();
    Linux.setOption(connection.socket, Linux.Option.TCP_NODELAY, 1);
    Linux.call(Call.CONNECT, connection.socket, address, Linux.ADDRESS_BYTES, 0);
    connection.requestUpgrade();
    poller.add(connection.socket, connections.size());
    connections.add(connection);
    for (int board : planner.watched()) {
      json.clear().put("{\"type\":\"watch\",\"ref\":0,\"after\":0,\"board\":\"");
      send(connection, json.put(layout.name(board)).put("\"}"));
      unanswered++;
    }
    return connection;
  }

  private void sendEdit(int lane, long dueNanos) {
    Connection connection = laneConnections[lane];
    int board = laneBoards[lane];
    int number = ++connection.lastNumber;
    laneNumbers[lane] = number;
    laneDueNanos[lane] = dueNanos;
    int oldestInFlight = number;
    for (int other = connection.firstLane; other < connection.endLane; other++) {
      if (laneNumbers[other] != 0) {
        oldestInFlight = Math.min(oldestInFlight, laneNumbers[other]);
      }
    }
    json.clear().put("{\"type\":\"edit\",\"ref\":").putDecimal(lane);
    json.put(",\"client\":\"").putHex(connection.name).put("\",\"n\":").putDecimal(number);
    json.put(",\"at\":").putDecimal(CLOCK_ORIGIN_MILLIS + dueNanos / 1_000_000);
    json.put(",\"settled\":").putDecimal(oldestInFlight - 1);
    json.put(",\"boards\":{\"").put(layout.name(board)).put("\":");
    Operations.putAmendment(
        json, random.nextInt(layout.calls(board)), random.nextInt() >>> 1, dueNanos);
    send(connection, json.put("}}"));
  }

  private void send(Connection connection, Bytes message) {
    connection.queue(message.array, 0, message.length, random.nextInt() | 1);
    if (!connection.flush()) {
      throw new IllegalStateException("a server has ended");
    }
  }

  private void onMessage(WebSocket from, byte[] bytes, int at, int end) {
    if (bytes[at + TYPE_AT] == 'e') { // The type is "edit", and not "answer".
      events++;
      listener.onEvent(Operations.dueNanos(bytes, end - 1), System.nanoTime());
      return;
    }
    unanswered--;
    int lane = (int) scanner.start(bytes, at + REFERENCE_AT).number();
    byte status = bytes[scanner.position + STATUS_AFTER_REFERENCE];
    if (status == 'o') { // Only a watch is answered with "ok".
      return;
    } else if (status == 'c') {
      confirmedByBoard[laneBoards[lane]]++;
    } else {
      rejected++;
    }
    listener.onAnswer(laneDueNanos[lane], System.nanoTime());
    laneNumbers[lane] = 0;
    ArrayDeque<Long> queued = queuedByLane.isEmpty() ? null : queuedByLane.get(lane);
    if (queued != null) {
      sendEdit(lane, queued.remove());
      if (queued.isEmpty()) {
        queuedByLane.remove(lane);
      }
    }
  }
}
