package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of TLS handshakes that wait for a thread. Any thread may call it.
 *
 * <p>The newest handshake goes first. If a crowd were served in order, each signature would come
 * after its client had given up, and the retries would keep it so for ever. The later steps of a
 * handshake go before all others, since its signature has been paid for.
 */
final class HandshakeQueue {
  /** Clients wait 10 s for a connection, and the rest of the handshake needs some of that. */
  static final long MAX_WAIT_NANOS = SECONDS.toNanos(5);

  /** The connection that a handshake belongs to. */
  interface Connection {
    boolean isOpen();

    void close();
  }

  private record Step(Connection connection, Runnable work, long sinceNanos) {}

  private final Executor threads;
  private final int maxWaiting;
  private final LongSupplier nanos;
  private final Deque<Step> firstSteps = new ArrayDeque<>();
  private final Deque<Step> laterSteps = new ArrayDeque<>();
  private int idleThreads;

  /** Beyond {@code maxWaiting} steps, the connection of the oldest is closed. */
  HandshakeQueue(Executor threads, int threadCount, int maxWaiting, LongSupplier nanos) {
    this.threads = threads;
    this.idleThreads = threadCount;
    this.maxWaiting = maxWaiting;
    this.nanos = nanos;
  }

  /** Returns the executor for one connection's steps. It runs each, or closes the connection. */
  Executor executorFor(Connection connection) {
    return new Executor() {
      private Deque<Step> queue = firstSteps;

      @Override
      public void execute(Runnable work) {
        add(queue, new Step(connection, work, nanos.getAsLong()));
        queue = laterSteps;
      }
    };
  }

  private void add(Deque<Step> queue, Step step) {
    Step evicted = null;
    boolean startsThread;
    synchronized (this) {
      queue.addLast(step);
      if (firstSteps.size() + laterSteps.size() > maxWaiting
          || (!firstSteps.isEmpty() && isTooOld(firstSteps.getFirst()))) {
        evicted = (firstSteps.isEmpty() ? laterSteps : firstSteps).removeFirst();
      }
      startsThread = idleThreads > 0;
      idleThreads -= startsThread ? 1 : 0;
    }
    if (evicted != null) {
      evicted.connection.close();
    }
    if (startsThread) {
      threads.execute(this::work);
    }
  }

  /** Netty's steps catch what they throw, and fail their own connection with it. */
  private void work() {
    for (Step step = take(); step != null; step = take()) {
      if (step.connection.isOpen() && !isTooOld(step)) {
        step.work.run();
      } else {
        step.connection.close();
      }
    }
  }

  /** Returns the next step, or else counts the calling thread as idle. */
  private synchronized @Nullable Step take() {
    Step next = laterSteps.isEmpty() ? firstSteps.pollLast() : laterSteps.pollFirst();
    idleThreads += next == null ? 1 : 0;
    return next;
  }

  private boolean isTooOld(Step step) {
    return nanos.getAsLong() - step.sinceNanos > MAX_WAIT_NANOS;
  }
}
