package tessera.torture.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** What all the clients share: their event loop, recorder, random generator and known boards. */
final class Clients {
  /** Each request needs its own connection, and a paused server would accumulate thousands. */
  private static final int MAX_HTTP_PER_SERVER = 48;

  final Target target;
  final List<String> servers;
  final Recorder recorder;
  final Loop loop;
  final Http http;
  final Random random;

  /** The boards that are known to exist, busiest first. */
  final List<Board> boards = new ArrayList<>();

  private final Map<String, Integer> httpInFlight = new HashMap<>();
  private long clockAheadMs;
  private long bestRoundTrip = Long.MAX_VALUE;
  private long lastWatchId;

  Clients(Target target, Recorder recorder, long seed) {
    this.target = target;
    this.recorder = recorder;
    servers = List.copyOf(target.urls().keySet());
    loop = new Loop(recorder);
    http = new Http(target.urls(), recorder::now);
    random = new Random(seed);
    clockAheadMs = System.currentTimeMillis() - recorder.now() / Time.MILLISECOND;
  }

  /** Returns the servers' time, estimated from the {@code hello} with the shortest round trip. */
  long serverClockMs() {
    return recorder.now() / Time.MILLISECOND + clockAheadMs;
  }

  void onHello(Exchange hello) {
    if (hello.is("ok")
        && hello.answer().has("time")
        && hello.got() - hello.sent() < bestRoundTrip) {
      bestRoundTrip = hello.got() - hello.sent();
      clockAheadMs =
          Json.number(hello.answer(), "time") - (hello.sent() + hello.got()) / 2 / Time.MILLISECOND;
    }
  }

  boolean hasRoom(String server) {
    return httpInFlight.getOrDefault(server, 0) < MAX_HTTP_PER_SERVER;
  }

  void request(
      String server,
      String token,
      String method,
      String path,
      String body,
      Consumer<Exchange> reply) {
    httpInFlight.merge(server, 1, Integer::sum);
    var unused =
        http.send(server, token, method, path, body)
            .thenAccept(
                exchange ->
                    loop.execute(
                        () -> {
                          httpInFlight.merge(server, -1, Integer::sum);
                          reply.accept(exchange);
                        }));
  }

  void record(Board board, Entry entry) {
    if (!board.dropped) {
      recorder.write(board.id, entry);
    }
  }

  long nextWatchId() {
    return ++lastWatchId;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A board, with the first few much busier than the last. */
  Board anyBoard() {
    return boards.get((int) (boards.size() * Math.pow(random.nextDouble(), 1.8)));
  }

  /** Distinct boards, as many as asked if there are so many. */
  List<Board> someBoards(int count) {
    var some = new ArrayList<Board>();

    while (some.size() < Math.min(count, boards.size())) {
      var board = anyBoard();
      if (!some.contains(board)) {
        some.add(board);
      }
    }
    return some;
  }
}
