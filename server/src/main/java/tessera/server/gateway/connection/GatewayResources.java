package tessera.server.gateway.connection;

import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import tessera.api.HeapShare;
import tessera.api.ServerHeap;
import tessera.base.Metrics;
import tessera.server.gateway.timing.ServerEditTimes;

/** The limits and counts that all of a gateway's connections share. */
public final class GatewayResources {
  /** One WebSocket may have this many watches. */
  public static final int MAX_WATCHES = 50_000;

  /** One watch takes about this much memory, in the gateway and the service together. */
  public static final int WATCH_BYTES = 512;

  /** A WebSocket frame may be this long. */
  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** This holds one of the largest frames or bodies, with the growth of its buffer. */
  private static final long LEAST_ARRIVING_BYTES = 25 << 20;

  static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A generous estimate of the memory that a connection uses without being charged for it. */
  static final long CONNECTION_BYTES = 16 << 10;

  private final long connectionsForHeap;
  private volatile long filesForClients = Long.MAX_VALUE;

  public final AtomicInteger connections = new AtomicInteger();

  /** Requests that the service has yet to answer. Without room, new ones are refused. */
  public final ConnectionMemoryBudget inFlight;

  /**
   * The same for {@code /readyz} and {@code /metrics}, which must work when that budget is spent.
   */
  public final ConnectionMemoryBudget probes;

  /** Answers and events that clients have yet to read. Without room, a connection is closed. */
  public final ConnectionMemoryBudget unsent;

  /** Watches, presence and long tokens, by estimates. Without room, new ones are refused. */
  public final ConnectionMemoryBudget watches;

  /**
   * The limit on partly received requests, which are outside the heap. Beyond it, the slowest
   * sender is closed.
   */
  public final long maxArrivingBytesPerLoop;

  public final LongAdder arrivingBytes = new LongAdder();

  public final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  public final ConnectionDrainer drainer = new ConnectionDrainer(channels);
  public final LongAdder overloads = new LongAdder();
  public final AtomicLong slowReaders = new AtomicLong();
  public final LongAdder laggardSnapshots = new LongAdder();
  public final ServerEditTimes editTimes = new ServerEditTimes();
  final LongAdder slowSenders = new LongAdder();
  final StateWorker digester = new StateWorker("tessera-digest");
  final StateWorker differ = new StateWorker("tessera-diff");
  final StateWorker pager = new StateWorker("tessera-pages");

  public GatewayResources(int loops) {
    this(loops, false, new ServerHeap(HEAP_BYTES));
  }

  /** The keys and buffers of TLS are reckoned to double the memory of a connection. */
  public GatewayResources(int loops, boolean hasTls, ServerHeap heap) {
    inFlight = budget(32 << 20, () -> Math.min(512 << 20, heap.limitOf(HeapShare.REQUESTS)));
    probes = budget(32 << 20, () -> heap.limitOf(HeapShare.PROBES));
    unsent = budget(64 << 20, () -> Math.min(1 << 30, heap.limitOf(HeapShare.UNSENT)));
    watches = budget(2L * MAX_WATCHES * WATCH_BYTES, () -> heap.limitOf(HeapShare.WATCHES));
    heap.countClients(() -> inFlight.usedBytes() + unsent.usedBytes() + watches.usedBytes());
    long bytesEach = hasTls ? 2 * CONNECTION_BYTES : CONNECTION_BYTES;
    connectionsForHeap = Math.min(65_536, HEAP_BYTES / bytesEach);
    maxArrivingBytesPerLoop = Math.max(LEAST_ARRIVING_BYTES, HEAP_BYTES / 8 / loops);
  }

  private ConnectionMemoryBudget budget(long maxBytesEach, LongSupplier limit) {
    return new ConnectionMemoryBudget(maxBytesEach, limit, connections::get);
  }

  public long maxConnections() {
    return Math.min(connectionsForHeap, filesForClients);
  }

  /** See {@link DescriptorWatch}. */
  void setFilesForClients(long count) {
    filesForClients = count;
  }

  public void report(Metrics metrics) {
    editTimes.report(metrics);
    metrics.gauge(
        "gateway_connections", "Clients' open connections.", Metrics.Merge.MAX, connections::get);
    metrics.gauge(
        "gateway_max_connections",
        "How many there is room for.",
        Metrics.Merge.MAX,
        this::maxConnections);
    metrics.gauge(
        "gateway_arriving_bytes",
        "Requests that have yet to arrive whole.",
        Metrics.Merge.MAX,
        arrivingBytes::sum);
    metrics.gauge(
        "gateway_watch_bytes",
        "What clients' watches are reckoned to take.",
        Metrics.Merge.MAX,
        watches::usedBytes);
    metrics.gauge(
        "gateway_in_flight_bytes",
        "Requests awaiting an answer.",
        Metrics.Merge.MAX,
        inFlight::usedBytes);
    metrics.gauge(
        "gateway_unsent_bytes",
        "Answers and events not yet read by clients.",
        Metrics.Merge.MAX,
        unsent::usedBytes);
    metrics.gauge(
        "gateway_overloads_total",
        "Requests and connections that the gateway had no room for.",
        Metrics.Merge.MAX,
        overloads::sum);
    metrics.gauge(
        "gateway_slow_readers_total",
        "WebSockets closed because the client read too slowly.",
        Metrics.Merge.MAX,
        slowReaders::get);
    metrics.gauge(
        "gateway_skipped_backlogs_total",
        "Backlogs of watchers in a crowd that were replaced by a snapshot.",
        Metrics.Merge.MAX,
        laggardSnapshots::sum);
    metrics.gauge(
        "gateway_slow_senders_total",
        "Connections closed because a request took too long to arrive.",
        Metrics.Merge.MAX,
        slowSenders::sum);
  }
}
