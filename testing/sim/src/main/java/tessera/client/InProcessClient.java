package tessera.client;

import static tessera.sim.world.EventQueue.MILLIS;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.sim.world.EventQueue;

/**
 * Runs the production Java client in simulated time, with its sockets replaced. It takes the place
 * of {@link TesseraClient}, and lives in that package because {@link Environment} is not public.
 */
public final class InProcessClient {
  /** The {@code ref} under which a new connection must answer the hello. */
  public static final long HELLO_REF = ServerLink.HELLO_REF;

  private static final int MAX_CONNECTIONS = 64;

  /** A request that gave up would hide a backlog, so none does. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  /** A connection that carries the public API's JSON. */
  public interface Socket {
    void send(String json);

    void http(long ref, String method, String path, String body);

    void close();
  }

  /** Opens connections. Neither callback may run before {@code connect} returns. */
  public interface Network {
    Socket connect(URI server, Consumer<String> onMessage, Runnable onReset);
  }

  private final Counters counters = new Counters();
  private final RoutingTable routingTable;
  private final Environment environment;

  public InProcessClient(
      List<URI> seeds, Network network, EventQueue timeline, RandomGenerator random) {
    this.routingTable = new RoutingTable(seeds, timeline.nanos());
    this.environment = new SimulatedEnvironment(network, timeline, random);
  }

  public Session openSession(String id) {
    Session.Owner runAtOnce =
        task -> {
          task.run();
          return true;
        };
    var pool = new ConnectionPool(environment, routingTable, counters, PATIENCE, MAX_CONNECTIONS);
    return new Session(id, runAtOnce, pool, closed -> {});
  }

  public Counters counters() {
    return counters;
  }

  private record SimulatedEnvironment(Network network, EventQueue timeline, RandomGenerator random)
      implements Environment {
    @Override
    public long nanos() {
      return timeline.nanos();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      timeline.after(delayMillis * MILLIS, task);
    }

    @Override
    public Connection connect(URI server, Listener listener) {
      return new SocketAdapter(
          network.connect(
              server,
              json -> ServerMessage.parse(json, listener::onMessage),
              () -> listener.onClosed("connection reset")));
    }
  }

  private record SocketAdapter(Socket socket) implements Environment.Connection {
    @Override
    public void send(String json) {
      socket.send(json);
    }

    @Override
    public void hello() {
      socket.send("{\"type\":\"ping\",\"ref\":" + HELLO_REF + "}");
    }

    @Override
    public void http(long ref, String method, String path, String body) {
      socket.http(ref, method, path, body);
    }

    @Override
    public void close() {
      socket.close();
    }
  }
}
