package tessera.server.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.Metrics;
import tessera.io.GroupServer;
import tessera.io.SharedPort;
import tessera.log.LogSettings;
import tessera.node.Lane;
import tessera.node.Lanes;
import tessera.server.audit.AuditLog;

/** Runs a server's lanes, each on a {@link ProtocolThread}, and connects them to each other. */
public final class LaneThreads implements ServiceThread, Lanes {
  /** One lane's part in a step of the server's start. */
  public interface Step<T> {
    T take(int lane, GroupServer server) throws IOException;
  }

  private final List<ProtocolThread> lanes = new ArrayList<>();
  private final List<Executor> threads = new ArrayList<>();
  private final int processors = Runtime.getRuntime().availableProcessors();
  private final BoardLanes boards;
  private volatile List<Lane> nodes = List.of();
  private @Nullable AuditLog auditLog;

  private static final class LaneThread extends Thread {
    final int lane;

    LaneThread(int lane, Runnable work) {
      super(work, lane == 0 ? "protocol" : "protocol-" + lane);
      this.lane = lane;
      setDaemon(true);
    }
  }

  /**
   * Binds the lanes' sockets.
   *
   * @param otherCores those of all other threads, if each lane will have a core to itself
   */
  public LaneThreads(
      InetSocketAddress listen, Address advertised, int count, @Nullable CpuList otherCores) {
    boolean haveOwnCores = otherCores != null;
    boards = new BoardLanes(count);
    // A pinned thread would count only its own core.
    var turns =
        new TurnLimiter(
            count,
            haveOwnCores || count == 1 ? () -> count : Runtime.getRuntime()::availableProcessors);
    var port = new SharedPort(listen, advertised, count);
    for (int each = 0; each < count; each++) {
      int lane = each;
      try {
        LongSupplier processorNanos =
            otherCores != null ? new SharedCoreLoad(otherCores) : ProcessorTime.ofThisServer();
        lanes.add(new ProtocolThread(new GroupServer(port), haveOwnCores, processorNanos, turns));
      } catch (IOException e) {
        throw NettyTransport.cannotListen("UDP", listen, e);
      }
      threads.add(Executors.newSingleThreadExecutor(work -> new LaneThread(lane, work)));
    }
    if (count > 1) {
      PortSteering.attachTo(listen);
    }
  }

  /** Returns the settings of a log that suit the lanes' pacing. */
  public LogSettings logSettings() {
    return LogSettings.DEFAULT.forProcessors(processors, count());
  }

  /**
   * Has all lanes take a step at once, each on its own thread, and lists their results. It throws
   * what the first lane to fail has thrown, without waiting for the others.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The failure is passed on.
  public <T> List<T> onEach(Step<T> step) {
    var results = new ArrayList<CompletableFuture<T>>();
    for (int each = 0; each < count(); each++) {
      int lane = each;
      results.add(CompletableFuture.supplyAsync(() -> take(step, lane), threads.get(lane)));
    }
    var all = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<T> result : results) {
      result.whenComplete(
          (unused, failure) -> {
            if (failure != null) {
              all.completeExceptionally(failure);
            }
          });
    }
    try {
      all.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private <T> T take(Step<T> step, int lane) {
    try {
      return step.take(lane, lanes.get(lane).server());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Runs the event loops for ever. Any exception that a node throws propagates to the caller. */
  public void run(List<Lane> nodes, AuditLog auditLog) {
    this.auditLog = auditLog;
    nodes.forEach(node -> boards.follow(node.self().server().lane(), node.boards()));
    nodes.forEach(
        node ->
            node.metrics()
                .gauge("lanes", "Threads that serve boards.", Metrics.Merge.SUM, () -> 1));
    this.nodes = nodes;
    onEach(
        (lane, server) -> {
          lanes.get(lane).run(nodes.get(lane));
          return lane;
        });
  }

  @Override
  public int count() {
    return lanes.size();
  }

  @Override
  public void post(int lane, Consumer<Lane> task) {
    lanes.get(lane).execute(() -> task.accept(nodes.get(lane)));
  }

  @Override
  public List<? extends ServiceLane> lanes() {
    return lanes;
  }

  @Override
  public ServiceLane laneFor(String board) {
    return lanes.get(boards.laneFor(board));
  }

  @Override
  public ServiceLane laneFor(Request request) {
    return lanes.get(boards.laneFor(request));
  }

  @Override
  public boolean hasStarted() {
    return !nodes.isEmpty();
  }

  @Override
  public long pacingNanos() {
    long longest = 0;
    for (int lane = 0; lane < count(); lane++) {
      longest = Math.max(longest, lanes.get(lane).pacingNanos());
    }
    return longest;
  }

  @Override
  public long eventDelayNanos() {
    long longest = 0;
    for (int lane = 0; lane < count(); lane++) {
      longest = Math.max(longest, lanes.get(lane).eventDelayNanos());
    }
    return longest;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    return lanes.get(0).offer(call);
  }

  @Override
  public void execute(Runnable task) {
    lanes.get(0).execute(task);
  }

  @Override
  public void afterTurn(Runnable task) {
    lanes.get(((LaneThread) Thread.currentThread()).lane).afterTurn(task);
  }

  @Override
  public Metrics metrics() {
    return nodes.get(0).metrics();
  }

  @Override
  public AuditLog auditLog() {
    return requireNonNull(auditLog);
  }
}
