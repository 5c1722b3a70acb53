package tessera.server.runtime;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.node.Node;
import tessera.runtime.Network;
import tessera.runtime.Workers;

/**
 * The one thread that owns a {@link Node}. It reads the peers' socket itself, so that an arriving
 * datagram is never handed from thread to thread.
 *
 * <p>It works in turns: tell the time, feed in what has arrived, let the node finish, and send.
 * With nothing to do it sleeps until something arrives or the node's next timer is due. Under load
 * it keeps to a {@link Beat} instead, and beyond that turns get longer and batches grow by
 * themselves.
 */
public final class ProtocolThread implements ServiceThread {
  private static final int MAX_WAITING_CALLS = 1 << 15;

  /** Clients get a bounded share of each turn, so that they can't keep peers waiting. */
  private static final int MAX_CALLS_PER_TURN = 512;

  private static final long MAX_CALL_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_TASKS_PER_TURN = 4096;
  private static final int MAX_DATAGRAMS_PER_TURN = 256;
  private static final int MAX_DATAGRAMS_AFTER_PAUSE = 1 << 14;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The gateway's. Admitted edits wait far longer anyway, and refusals share system calls. */
  private static final long OVERLOADED_BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_SLEEP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Queue<Consumer<Service>> calls = new MpscArrayQueue<>(MAX_WAITING_CALLS);
  private final long bornNanos = System.nanoTime();
  private final Intake intake = new Intake(() -> System.nanoTime() - bornNanos);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> afterTurn = new ArrayList<>();
  private final Traffic traffic = new Traffic();
  private final Beat beat = new Beat();
  private final boolean hasSpareCore =
      Runtime.getRuntime().availableProcessors() > 2 && !Boolean.getBoolean("tessera.oneThread");
  private final WorkerThread worker =
      new WorkerThread(() -> hasSpareCore && traffic.isStrained(), this::wake);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final UdpSocket socket;
  private volatile @Nullable Metrics metrics;
  private long startNanos;

  /** Binds the peers' socket, and makes the calling thread the protocol's. */
  public ProtocolThread(InetSocketAddress address) {
    Thread.currentThread().setName("protocol");
    socket = new UdpSocket(address, this::execute);
  }

  public Workers workers() {
    return worker;
  }

  public Network network() {
    return socket;
  }

  /** Takes turns for ever. Whatever the node throws comes out of here. */
  public void run(Node node) {
    socket.report(node.metrics());
    intake.report(node.metrics());
    metrics = node.metrics();
    startNanos = System.nanoTime();
    long nanos = 0;
    while (true) {
      long lastTurnNanos = nanos;
      nanos = System.nanoTime() - startNanos;
      // The process may have been stopped since it last read the socket. Its timers would then find
      // every peer silent, though their heartbeats are waiting in the kernel.
      boolean paused = nanos - lastTurnNanos > PAUSE_NANOS;
      long dueNanos =
          turn(node, nanos, paused ? MAX_DATAGRAMS_AFTER_PAUSE : MAX_DATAGRAMS_PER_TURN);
      if (traffic.beatNanos() > 0 && !intake.wasCutShort()) {
        beat.await(traffic.beatNanos());
      } else {
        sleep(dueNanos - (System.nanoTime() - startNanos));
      }
    }
  }

  /** Returns when the next turn is due. */
  private long turn(Node node, long nanos, int maxDatagrams) {
    node.advance(nanos, System.currentTimeMillis());
    worker.collect();
    int datagrams = socket.receive(maxDatagrams, node::onDatagram);
    runTasks();
    int requests = runCalls(node.service());
    requests +=
        intake.run(node.service(), datagrams == maxDatagrams, node.isOutrunningANeighbour());
    long dueNanos = node.endTurn();
    socket.flush();
    worker.flush();
    afterTurn.forEach(Runnable::run);
    afterTurn.clear();
    long endNanos = System.nanoTime() - startNanos;
    traffic.count(datagrams + requests, endNanos - nanos, endNanos);
    return dueNanos;
  }

  private void runTasks() {
    Runnable task;
    for (int i = 0; i < MAX_TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
      task.run();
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

  /** Says so before it looks at the queues, so whoever adds to one after that will wake it. */
  private void sleep(long nanos) {
    asleep.set(true);
    long idleNanos = Math.min(nanos, intake.idleNanos());
    if (idleNanos > 0 && calls.isEmpty() && tasks.isEmpty() && !worker.hasNews()) {
      socket.await(Math.min(idleNanos, MAX_SLEEP_NANOS));
    }
    asleep.set(false);
  }

  private void wake() {
    if (asleep.get() && asleep.getAndSet(false)) {
      socket.wake();
    }
  }

  @Override
  public long beatNanos() {
    return intake.isOverloaded() ? OVERLOADED_BEAT_NANOS : traffic.beatNanos();
  }

  @Override
  public boolean hasStarted() {
    return metrics != null;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    boolean taken = calls.offer(call);
    wake();
    return taken;
  }

  @Override
  public boolean offer(Request.Edit edit, Consumer<Service> call) {
    boolean taken = intake.offer(edit, call);
    if (taken) {
      wake();
    }
    return taken;
  }

  @Override
  public Intake intake() {
    return intake;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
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
