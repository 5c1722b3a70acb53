package tessera.server.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.io.EventLoopHooks;
import tessera.io.GroupServer;
import tessera.node.Node;
import tessera.runtime.Workers;

/**
 * The one thread that owns a {@link Node}. It runs the event loop of a {@link GroupServer}, and
 * adds the clients' requests to each turn.
 *
 * <p>An idle server sleeps until something arrives or a timer is due. A busy one starts its turns
 * at the intervals of a {@link ThreadPacer}. Beyond that load, turns get longer and batches grow.
 */
public final class ProtocolThread implements ServiceThread {
  private static final int MAX_WAITING_CALLS = 1 << 15;

  /** Clients get a bounded share of each turn, so that they can't keep peers waiting. */
  private static final int MAX_CALLS_PER_TURN = 512;

  private static final long MAX_CALL_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * The gateway's pacing interval during overload. Admitted edits wait far longer anyway, and it
   * batches the refusals' system calls.
   */
  private static final long OVERLOADED_PACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Queue<Consumer<Service>> calls = new MpscArrayQueue<>(MAX_WAITING_CALLS);
  private final long startNanos = System.nanoTime();
  private final AdmissionQueue admissionQueue =
      new AdmissionQueue(() -> System.nanoTime() - startNanos);
  private final List<Runnable> afterTurn = new ArrayList<>();
  private final LoadMonitor loadMonitor = new LoadMonitor();
  private final ThreadPacer pacer = new ThreadPacer();
  private final boolean hasSpareCore =
      Runtime.getRuntime().availableProcessors() > 2 && !Boolean.getBoolean("tessera.oneThread");
  private final WorkerThread worker;
  private final GroupServer server;
  private volatile @Nullable Metrics metrics;

  /** Makes the calling thread the protocol thread. */
  public ProtocolThread(GroupServer server) {
    Thread.currentThread().setName("protocol");
    this.server = server;
    this.worker = new WorkerThread(() -> hasSpareCore && loadMonitor.isStrained(), server::wake);
  }

  public Workers workers() {
    return worker;
  }

  /** Runs the event loop for ever. Any exception that the node throws propagates to the caller. */
  public void run(Node node) {
    admissionQueue.report(node.metrics());
    metrics = node.metrics();
    server.run(new ClientWork(node));
  }

  /** Adds the requests of clients, and the results of the worker thread, to each turn. */
  private final class ClientWork implements EventLoopHooks {
    private final Node node;
    private int inputs;

    ClientWork(Node node) {
      this.node = node;
    }

    @Override
    public void beforeInput() {
      worker.collect();
    }

    @Override
    public void afterInput(int datagrams, boolean isBacklogged) {
      inputs = datagrams + runCalls(node.service());
      inputs += admissionQueue.run(node.service(), isBacklogged, node.isOutrunningANeighbour());
    }

    @Override
    public void afterOutput(long turnStartNanos, long turnEndNanos) {
      long beganNanos = System.nanoTime();
      worker.flush();
      afterTurn.forEach(Runnable::run);
      afterTurn.clear();
      long endNanos = turnEndNanos + System.nanoTime() - beganNanos;
      loadMonitor.count(inputs, endNanos - turnStartNanos, endNanos);
    }

    @Override
    public boolean awaitNextTurn() {
      boolean isPaced = loadMonitor.pacingNanos() > 0 && !admissionQueue.wasCutShort();
      if (isPaced) {
        pacer.await(loadMonitor.pacingNanos());
      }
      return isPaced;
    }

    @Override
    public long maxSleepNanos() {
      return calls.isEmpty() && !worker.hasResults() ? admissionQueue.idleNanos() : 0;
    }
  }

  private int runCalls(Service service) {
    long endNanos = System.nanoTime() + MAX_CALL_NANOS_PER_TURN;
    int count = 0;
    Consumer<Service> call;
    while (count < MAX_CALLS_PER_TURN && (call = calls.poll()) != null) {
      call.accept(service);
      count++;
      if (System.nanoTime() - endNanos > 0) {
        break;
      }
    }
    return count;
  }

  @Override
  public long pacingNanos() {
    return admissionQueue.isOverloaded() ? OVERLOADED_PACING_NANOS : loadMonitor.pacingNanos();
  }

  @Override
  public boolean hasStarted() {
    return metrics != null;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    boolean taken = calls.offer(call);
    server.wake();
    return taken;
  }

  @Override
  public boolean offer(Request.Edit edit, Consumer<Service> call) {
    boolean taken = admissionQueue.offer(edit, call);
    if (taken) {
      server.wake();
    }
    return taken;
  }

  @Override
  public AdmissionQueue admissionQueue() {
    return admissionQueue;
  }

  @Override
  public void execute(Runnable task) {
    server.execute(task);
  }

  @Override
  public void afterTurn(Runnable task) {
    afterTurn.add(task);
  }

  @Override
  public Metrics metrics() {
    return requireNonNull(metrics);
  }
}
