package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** The production {@link Environment}, which runs on one Netty event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled.
final class LoopEnvironment implements Environment, Session.Owner {
  private final EventLoop loop;
  private final Transport transport;

  /**
   * The timers, grouped by millisecond. Every link has one, and thousands of separate timers would
   * each wake the thread.
   */
  private final LongObjectHashMap<List<Runnable>> timers = new LongObjectHashMap<>();

  /** How many tasks {@link #run} has queued that have not begun. */
  private final AtomicInteger queued = new AtomicInteger();

  LoopEnvironment(EventLoop loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  EventLoop loop() {
    return loop;
  }

  Transport transport() {
    return transport;
  }

  @Override
  public boolean run(Runnable task) {
    // A call from a callback must not overtake the calls that other threads have made before it.
    if (loop.inEventLoop() && queued.get() == 0) {
      task.run();
      return true;
    }
    queued.incrementAndGet();
    try {
      loop.execute(
          () -> {
            queued.decrementAndGet();
            task.run();
          });
      return true;
    } catch (RejectedExecutionException ended) {
      queued.decrementAndGet();
      return false;
    }
  }

  @Override
  public long wallOffsetMillis() {
    return System.currentTimeMillis() - NANOSECONDS.toMillis(nanos());
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    long dueMillis = NANOSECONDS.toMillis(nanos()) + delayMillis;
    List<Runnable> due = timers.get(dueMillis);
    if (due == null) {
      due = new ArrayList<>();
      timers.put(dueMillis, due);
      loop.schedule(() -> fire(dueMillis), delayMillis, MILLISECONDS);
    }
    due.add(task);
  }

  private void fire(long dueMillis) {
    for (Runnable task : timers.remove(dueMillis)) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(LoopEnvironment.class).error("A session's timer failed", e);
      }
    }
  }

  @Override
  public void dropHttpConnections() {
    transport.http().drop(nanos());
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Connection connect(URI server, Listener listener) {
    return new SocketConnection(this, server, listener);
  }
}
