package tessera.server.gateway.connection;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import tessera.api.Answer;
import tessera.api.Event;

/**
 * Works on whole states, such as for their SHA-256, on a thread of its own. The service's thread or
 * an event loop would keep other boards' clients waiting meanwhile.
 */
final class StateWorker {
  /** An answer up to this size takes less time than a change of threads, and joins no queue. */
  static final int SMALL_BYTES = 8 << 10;

  /** Once this much is waiting, further answers are refused. It is about a second's work. */
  private static final long MAX_QUEUED_BYTES = Math.min(64 << 20, GatewayResources.HEAP_BYTES / 32);

  private static final long IDLE_SECONDS = 10;

  private final AtomicLong queuedBytes = new AtomicLong();
  private final Executor thread;

  StateWorker(String threadName) {
    this.thread =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true));
  }

  /** Queues work on an answer of that size, or returns false if there is no room. */
  boolean offer(long bytes, Runnable work) {
    if (queuedBytes.getAndAdd(bytes) >= MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(-bytes);
      return false;
    }
    thread.execute(
        () -> {
          ServiceBridge.orCrash(work);
          queuedBytes.addAndGet(-bytes);
        });
    return true;
  }

  static Answer withSha256(Answer answer) {
    if (answer instanceof Answer.Found found) {
      return new Answer.Found(found.snapshot().withSha256());
    } else if (answer instanceof Answer.Past past) {
      return past.withSha256();
    }
    return answer instanceof Answer.Cut cut
        ? new Answer.Cut(cut.boards().stream().map(Event.Snapshot::withSha256).toList())
        : answer;
  }
}
