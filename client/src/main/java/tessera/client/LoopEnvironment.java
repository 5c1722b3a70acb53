package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The real world, on one Netty event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled.
record LoopEnvironment(EventLoop loop, Transport transport) implements Environment, Session.Owner {
  @Override
  public boolean run(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
      return true;
    }
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException ended) {
      return false;
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    loop.schedule(task, delayMillis, MILLISECONDS);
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
