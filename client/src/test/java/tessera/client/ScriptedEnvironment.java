package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A session with a fake clock and three fake servers, which the test controls. Boards start on s1,
 * s2 and s3.
 */
final class ScriptedEnvironment implements Environment {
  static final long SERVER_EPOCH_MILLIS = 1_800_000_000_000L;
  static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Pattern FIELD = Pattern.compile("\"(\\w+)\":\"?([\\w-]+)");

  private record Timer(long atMillis, long order, Runnable task) {}

  static final class FakeServer {
    final String name;
    final List<Socket> sockets = new ArrayList<>();
    boolean down;
    boolean paused;
    long roundTripMillis = 1;
    String helloAnswer = "'status':'ok'";

    FakeServer(String name) {
      this.name = name;
    }

    void kill() {
      down = true;
      sockets.forEach(socket -> socket.listener.onClosed("reset"));
    }
  }

  final class Socket implements Connection {
    final FakeServer server;
    final Listener listener;
    boolean stuck;
    final List<Long> cancelled = new ArrayList<>();
    int pings;

    Socket(FakeServer server, Listener listener) {
      this.server = server;
      this.listener = listener;
    }

    @Override
    public void send(String json) {
      var request = new Request(this, json);
      if (request.is("ping")) {
        pings++;
        schedule(
            server.roundTripMillis,
            () -> answerUnlessPaused(request.number("ref"), "'status':'ok'"));
      } else if (!request.is("unwatch")) {
        requests.add(request);
      }
    }

    @Override
    public void http(long ref, String method, String path, String body) {
      askForToken();
      if (!path.equals("/v1/cluster") && !path.equals("/v1/placement")) {
        requests.add(
            new Request(this, "{\"type\":\"http\",\"ref\":" + ref + "} " + path + ' ' + body));
      } else {
        surveys += path.equals("/v1/cluster") ? 1 : 0;
        schedule(server.roundTripMillis, () -> answerUnlessPaused(ref, "'status':'invalid'"));
      }
    }

    @Override
    public void hello() {
      askForToken();
      requests.add(new Request(this, "{\"type\":\"hello\",\"ref\":" + ServerLink.HELLO_REF + "}"));
    }

    @Override
    public void cancel(long ref) {
      cancelled.add(ref);
    }

    @Override
    public void close() {}

    void answerUnlessPaused(long ref, String fields) {
      if (!server.paused && !stuck) {
        say(
            "'type':'answer','ref':"
                + ref
                + ",'time':"
                + (SERVER_EPOCH_MILLIS + millis + clockErrorMillis)
                + ','
                + fields);
      }
    }

    void say(String fields) {
      parse(fields, listener::onMessage);
    }
  }

  private static void parse(String fields, Consumer<ServerMessage> receiver) {
    ServerMessage.parse(('{' + fields + '}').replace('\'', '"'), receiver);
  }

  record Request(Socket socket, String text) {
    String server() {
      return socket.server.name;
    }

    boolean is(String type) {
      return field("type").equals(type);
    }

    String field(String name) {
      return FIELD
          .matcher(text)
          .results()
          .filter(found -> found.group(1).equals(name))
          .map(found -> found.group(2))
          .findFirst()
          .orElse("");
    }

    long number(String name) {
      return Long.parseLong(field(name));
    }

    void answer(String fields) {
      parse(
          "'type':'answer','ref':" + field("ref") + ',' + fields,
          is("http") ? socket.listener::onHttpAnswer : socket.listener::onMessage);
    }

    void confirm(String board, long seq) {
      answer("'status':'confirmed','seqs':{'" + board + "':" + seq + '}');
    }

    void fail(String status, String reason) {
      answer("'status':'" + status + "','reason':'" + reason + "','retryAfterMs':100");
    }
  }

  final List<FakeServer> servers = Stream.of("s1", "s2", "s3").map(FakeServer::new).toList();
  final ArrayDeque<Request> requests = new ArrayDeque<>();
  final Session session;
  long millis;

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::atMillis).thenComparingLong(Timer::order));
  private final RandomGenerator random = new SplittableRandom(1);
  long clockErrorMillis;
  private long sleptMillis;
  int surveys;
  int httpDrops;

  /** How often the supplier of tokens will throw. */
  int tokenFailures;

  private long timersSet;
  private final RoutingTable routingTable;
  private final int maxConnections;

  ScriptedEnvironment() {
    this(3);
  }

  ScriptedEnvironment(int maxConnections, long... roundTripsMillis) {
    for (int i = 0; i < roundTripsMillis.length; i++) {
      servers.get(i).roundTripMillis = roundTripsMillis[i];
    }
    var urls = new LinkedHashMap<String, URI>();
    servers.forEach(server -> urls.put(server.name, URI.create("http://" + server.name + ":1")));
    this.maxConnections = maxConnections;
    routingTable = new RoutingTable(List.copyOf(urls.values()), 0);
    routingTable.learn(
        new Placement(
            urls,
            Map.of(
                "east", List.of("s1", "s2", "s3"),
                "moved", List.of("s1", "s2"),
                "north", List.of("s2", "s3", "s1"),
                "south", List.of("s3", "s1", "s2"))));
    session = openSession();
  }

  /** Opens another session of the same client. */
  Session openSession() {
    return openSession(routingTable);
  }

  /** Opens a session of a client that knows only a load balancer's address, which is that of s1. */
  Session openBalancedSession() {
    return openSession(new RoutingTable(List.of(URI.create("http://s1:1")), nanos()));
  }

  /** The same, but the client has learned that "east" is on s2 and s3, which it cannot reach. */
  Session openSessionThatReachesOnlyTheBalancer() {
    var table = new RoutingTable(List.of(URI.create("http://s1:1")), nanos());
    var urls = new LinkedHashMap<String, URI>();
    for (String name : List.of("s2", "s3")) {
      urls.put(name, URI.create("http://" + name + ":1"));
      server(name).kill();
    }
    table.learn(new Placement(urls, Map.of("east", List.of("s2", "s3"))));
    return openSession(table);
  }

  private Session openSession(RoutingTable table) {
    Session.Owner owner =
        task -> {
          task.run();
          return true;
        };
    return new Session(
        "me",
        owner,
        new ConnectionPool(this, table, new Counters(), PATIENCE, maxConnections),
        closed -> {});
  }

  private void askForToken() {
    if (tokenFailures > 0) {
      tokenFailures--;
      throw new IllegalStateException("there is no token for now");
    }
  }

  FakeServer server(String name) {
    return servers.stream().filter(server -> server.name.equals(name)).findFirst().orElseThrow();
  }

  /** Lets time pass until a server has a request. */
  Request next() {
    for (long deadline = millis + 10_000; requests.isEmpty(); pass(1)) {
      assertThat(millis).as("the time without a request").isLessThan(deadline);
    }
    return requests.removeFirst();
  }

  void pass(long moreMillis) {
    long until = millis + moreMillis;
    while (!timers.isEmpty() && timers.element().atMillis() <= until) {
      Timer timer = timers.remove();
      millis = Math.max(millis, timer.atMillis());
      timer.task().run();
    }
    millis = until;
  }

  /** Lets time pass in which this machine's monotonic clock stands still. */
  void sleep(long forMillis) {
    sleptMillis += forMillis;
    clockErrorMillis += forMillis;
  }

  @Override
  public long wallOffsetMillis() {
    return sleptMillis;
  }

  @Override
  public long nanos() {
    return MILLISECONDS.toNanos(millis);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(new Timer(millis + delayMillis, timersSet++, task));
  }

  @Override
  public void dropHttpConnections() {
    httpDrops++;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Connection connect(URI url, Listener listener) {
    var socket = new Socket(server(url.getHost()), listener);
    socket.server.sockets.add(socket);
    schedule(
        3 * socket.server.roundTripMillis - 2,
        socket.server.down
            ? () -> listener.onClosed("connection refused")
            : () -> socket.answerUnlessPaused(ServerLink.HELLO_REF, socket.server.helloAnswer));
    return socket;
  }
}
