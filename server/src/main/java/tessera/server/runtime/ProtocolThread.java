package tessera.server.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ManualIoEventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.node.Node;
import tessera.runtime.Network;

/**
 * The one thread that owns a {@link Node}, and is also its socket's event loop, so that a datagram
 * is never handed from thread to thread.
 *
 * <p>It works in turns: tell the time, feed in what has arrived, let the node finish, and send.
 * Nothing waits to fill a batch. Under load a turn takes longer, so more arrives for the next one,
 * and batches grow by themselves. With nothing to do it sleeps until the node's next timer.
 */
public final class ProtocolThread implements ServiceThread {
  private static final int MAX_WAITING_CALLS = 1 << 15;

  /** Clients get a bounded share of each turn, so that they can't keep peers waiting. */
  private static final int MAX_CALLS_PER_TURN = 512;

  private static final long MAX_CALL_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_TASKS_PER_TURN = 4096;
  private static final int MAX_DATAGRAMS_AFTER_PAUSE = 1 << 14;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_SLEEP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Queue<Consumer<Service>> calls = new MpscArrayQueue<>(MAX_WAITING_CALLS);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> afterTurn = new ArrayList<>();
  private final ManualIoEventLoop loop;
  private final UdpSocket socket;
  private volatile @Nullable Metrics metrics;

  /** Binds the peers' socket, and makes the calling thread the protocol's. */
  public ProtocolThread(InetSocketAddress address) {
    Thread.currentThread().setName("protocol");
    loop =
        new ManualIoEventLoop(Thread.currentThread(), Transport.ioHandlers()) {
          @Override
          protected boolean canBlock() {
            return calls.isEmpty() && tasks.isEmpty();
          }
        };
    socket = new UdpSocket(address, loop, this::execute);
  }

  public Network network() {
    return socket;
  }

  /** Takes turns for ever. Whatever the node throws comes out of here. */
  public void run(Node node) {
    socket.report(node.metrics());
    metrics = node.metrics();
    long startNanos = System.nanoTime();
    long nanos = 0;
    while (true) {
      long lastTurnNanos = nanos;
      nanos = System.nanoTime() - startNanos;
      if (nanos - lastTurnNanos > PAUSE_NANOS) {
        emptySocket();
      }
      long sleepNanos = turn(node, nanos) - (System.nanoTime() - startNanos);
      if (sleepNanos > 0) {
        loop.run(Math.min(sleepNanos, MAX_SLEEP_NANOS));
      } else {
        loop.runNow();
      }
    }
  }

  /**
   * The process may have been stopped after it last read the socket. Its timers would then find
   * every peer silent, though their heartbeats are waiting in the kernel.
   */
  private void emptySocket() {
    int before;
    do {
      before = socket.arrived();
      loop.runNow();
    } while (socket.arrived() > before && socket.arrived() < MAX_DATAGRAMS_AFTER_PAUSE);
  }

  /** Returns when the next turn is due. */
  private long turn(Node node, long nanos) {
    node.advance(nanos, System.currentTimeMillis());
    socket.drainTo(node::onDatagram);
    runTasks();
    runCalls(node.service());
    long dueNanos = node.endTurn();
    socket.flush();
    afterTurn.forEach(Runnable::run);
    afterTurn.clear();
    return dueNanos;
  }

  private void runTasks() {
    Runnable task;
    for (int i = 0; i < MAX_TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }

  private void runCalls(Service service) {
    long endNanos = System.nanoTime() + MAX_CALL_NANOS_PER_TURN;
    Consumer<Service> call;
    for (int i = 0; i < MAX_CALLS_PER_TURN && (call = calls.poll()) != null; i++) {
      call.accept(service);
      if (System.nanoTime() - endNanos > 0) {
        return;
      }
    }
  }

  @Override
  public boolean hasStarted() {
    return metrics != null;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    boolean taken = calls.offer(call);
    loop.wakeup();
    return taken;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    loop.wakeup();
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
