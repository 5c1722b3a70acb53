package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster, which holds the threads, the token and the routing table. Create one,
 * and open a {@link Session} for each user.
 *
 * <pre>{@code
 * try (var client = TesseraClient.builder(List.of(url), () -> token).build()) {
 *   Session ines = client.openSession();
 *   Outcome outcome = ines.edit(Edit.on("north", "[{\"op\":\"cancel\",\"id\":\"c17\"}]")).join();
 * }
 * }</pre>
 */
public final class TesseraClient implements AutoCloseable {
  private static final int USUAL_MAX_CONNECTIONS = 64;

  /** A client's settings. */
  public static final class Builder {
    private final List<URI> seeds;
    private final Supplier<String> token;
    private Duration patience = Duration.ofSeconds(30);
    private @Nullable SSLContext trust;
    private @Nullable EventLoopGroup loops;
    private Class<? extends SocketChannel> channelType = NioSocketChannel.class;

    private Builder(List<URI> seeds, Supplier<String> token) {
      String scheme = seeds.isEmpty() ? "" : String.valueOf(seeds.get(0).getScheme());
      if (!scheme.matches("https?")
          || !seeds.stream().allMatch(url -> scheme.equals(url.getScheme()) && url.getPort() > 0)) {
        throw new IllegalArgumentException(
            "give one or more servers, all as http://HOST:PORT or all as https://HOST:PORT");
      }
      this.seeds = seeds.stream().map(url -> Transport.withScheme(scheme, url)).toList();
      this.token = token;
    }

    /**
     * Sets which certificates to trust for {@code https} servers. The default is the JVM's trust
     * store.
     */
    public Builder tls(SSLContext trust) {
      this.trust = trust;
      return this;
    }

    /** How long to keep trying a request that has had no effect so far; 30 s by default. */
    public Builder patience(Duration patience) {
      this.patience = patience;
      return this;
    }

    /**
     * Uses the caller's event loops instead of creating its own. The caller must shut them down.
     *
     * <p>That spreads sessions over several threads, and lets calls from a session's loop run
     * without queueing. It is off by default, so that a program needs no Netty of its own. Turn it
     * on if the client's one thread is not enough, as in the load generator. The gain was not
     * measured. No journal entry covers it, and no other document does.
     */
    public Builder eventLoops(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
      this.loops = loops;
      this.channelType = channelType;
      return this;
    }

    /** Builds the client. It opens no connection until a session makes a request. */
    public TesseraClient build() {
      return new TesseraClient(this);
    }
  }

  private final RoutingTable routingTable;
  private final Counters counters = new Counters();
  private final Duration patience;
  private final EventLoopGroup loops;
  private final boolean ownsLoops;
  private final Transport transport;
  private final Map<EventLoop, LoopEnvironment> environments = new ConcurrentHashMap<>();
  private final SecureRandom ids = new SecureRandom();
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

  private TesseraClient(Builder settings) {
    this.routingTable = new RoutingTable(settings.seeds, System.nanoTime());
    this.patience = settings.patience;
    this.ownsLoops = settings.loops == null;
    this.loops =
        settings.loops != null
            ? settings.loops
            : new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("tessera-client", true), NioIoHandler.newFactory());
    boolean isSecure = settings.seeds.get(0).getScheme().equals("https");
    this.transport = Transport.of(settings.channelType, settings.token, isSecure, settings.trust);
  }

  /**
   * Returns a builder for a client.
   *
   * @param seeds some of the cluster's servers, from which the client learns the rest
   * @param token called for each connection and HTTP request, and again in the last quarter of a
   *     token's lifetime to renew it on open connections; it must not block
   */
  public static Builder builder(List<URI> seeds, Supplier<String> token) {
    return new Builder(seeds, token);
  }

  public Session openSession() {
    return openSession(loops.next(), USUAL_MAX_CONNECTIONS);
  }

  /**
   * Opens a session on one of the given {@link Builder#eventLoops}. Calls from that loop run
   * without queueing.
   *
   * @param maxConnections at least two, so that the session can fail over; servers forward requests
   *     for boards that they do not hold
   */
  public Session openSession(EventLoop loop, int maxConnections) {
    if (maxConnections < 2) {
      throw new IllegalArgumentException("a session needs two connections to fail over");
    }
    LoopEnvironment environment =
        environments.computeIfAbsent(loop, unused -> new LoopEnvironment(loop, transport));
    // Seventy-two random bits, which need only differ among the sessions of one token's subject.
    var id = new byte[9];
    ids.nextBytes(id);
    var session =
        new Session(
            Base64.getUrlEncoder().encodeToString(id),
            environment,
            new ConnectionPool(environment, routingTable, counters, patience, maxConnections),
            sessions::remove);
    sessions.add(session);
    return session;
  }

  /** Returns the server to which a new session would send a board's first edit. */
  public URI route(String board) {
    return new SessionRoutes(routingTable, 0).serverFor(board, System.nanoTime()).url();
  }

  public Counters counters() {
    return counters;
  }

  /** Closes every session. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // It first runs the tasks that it has been given.
  public void close() {
    sessions.forEach(Session::close);
    if (ownsLoops) {
      loops.shutdownGracefully(0, 1, SECONDS);
    }
  }
}
