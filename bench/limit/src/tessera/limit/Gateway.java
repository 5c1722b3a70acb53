package tessera.limit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import tessera.limit.Linux.Call;

/** Owns a server's connections. In each turn it makes one write to each that has output. */
final class Gateway extends EventLoop {
  private static final int MAX_DESCRIPTORS = 20_000;
  private static final int LISTEN_BACKLOG = 4096;

  private static final class Connection extends WebSocket {
    boolean due;
    boolean delayed;
    long delayedUntilNanos;

    Connection(int socket, Buffers buffers) {
      super(socket, buffers);
    }
  }

  final int port;
  private final int listener = Linux.socket(Linux.SOCK_STREAM | Linux.O_NONBLOCK);
  private final Connection[] connections = new Connection[MAX_DESCRIPTORS];
  private final Connection[][] watchers;
  private final AtomicIntegerArray watcherCounts;
  private final ArrayDeque<Connection> due = new ArrayDeque<>();
  private final ArrayDeque<Connection> delayed = new ArrayDeque<>();
  private final WebSocket.Buffers buffers = new WebSocket.Buffers();
  private final WebSocket.Handler onRequest = this::onRequest;
  private final Request request;
  private final Bytes submissions = new Bytes(0);
  private final Consumer<Bytes> toSequencer;

  Gateway(int server, Layout layout, Consumer<Bytes> toSequencer) {
    this.toSequencer = toSequencer;
    request = new Request(layout);
    watchers = new Connection[layout.boards][0];
    watcherCounts = new AtomicIntegerArray(layout.boards);
    Linux.setOption(listener, Linux.Option.TCP_NODELAY, 1);
    port = Linux.bind(listener, server);
    Linux.call(Call.LISTEN, listener, LISTEN_BACKLOG, 0, 0);
    poller.add(listener, listener);
  }

  /** Any thread may ask. */
  boolean isWatched(int board) {
    return watcherCounts.get(board) > 0;
  }

  @Override
  void onReadable(int descriptor) {
    if (descriptor != listener) {
      connections[descriptor].read(onRequest);
      return;
    }
    int socket;
    while ((socket = Linux.attempt(Call.ACCEPT4, listener, 0, 0, Linux.O_NONBLOCK)) >= 0) {
      connections[socket] = new Connection(socket, buffers);
      poller.add(socket, socket);
    }
  }

  private void onRequest(WebSocket from, byte[] bytes, int at, int end) {
    request.parse(bytes, at);
    if (request.isEdit()) {
      request.putSubmission(submissions, from.socket);
      return;
    }
    Connection connection = connections[from.socket];
    if (request.isWatch()) {
      int count = watcherCounts.incrementAndGet(request.board);
      watchers[request.board] = Arrays.copyOf(watchers[request.board], count);
      watchers[request.board][count - 1] = connection;
    }
    Bytes answer = new Bytes(0).put("{\"type\":\"answer\",\"ref\":").putDecimal(request.reference);
    answer.put(",\"status\":\"ok\"}");
    connection.queue(answer.array, 0, answer.length, WebSocket.UNMASKED);
    flushInThisTurn(connection);
  }

  @Override
  void onMail(byte[] bytes, int at) {
    int length = Records.length(bytes, at) - Records.JSON;
    if (Records.type(bytes, at) == Records.ANSWER) {
      Connection connection = connections[Bytes.getInt(bytes, at + Records.CONNECTION)];
      connection.queue(bytes, at + Records.JSON, length, WebSocket.UNMASKED);
      flushInThisTurn(connection);
      return;
    }
    long delayNanos = pacing.eventDelayNanos();
    for (Connection watcher : watchers[Bytes.getInt(bytes, at + Records.BOARD)]) {
      watcher.queue(bytes, at + Records.JSON, length, WebSocket.UNMASKED);
      if (delayNanos == 0) {
        flushInThisTurn(watcher);
      } else if (!watcher.delayed) {
        watcher.delayed = true;
        watcher.delayedUntilNanos = nowNanos + delayNanos;
        delayed.add(watcher);
      }
    }
  }

  @Override
  void finishTurn() {
    toSequencer.accept(submissions);
    while (!delayed.isEmpty() && delayed.peek().delayedUntilNanos <= nowNanos) {
      Connection watcher = delayed.remove();
      watcher.delayed = false;
      flushInThisTurn(watcher);
    }
    for (int left = due.size(); left > 0; left--) {
      Connection connection = due.remove();
      connection.due = !connection.flush();
      if (connection.due) {
        due.add(connection);
      }
    }
  }

  @Override
  long idleNanos() {
    return due.isEmpty() && delayed.isEmpty() ? LONGEST_SLEEP_NANOS : 0;
  }

  private void flushInThisTurn(Connection connection) {
    if (!connection.due) {
      connection.due = true;
      due.add(connection);
    }
  }
}
