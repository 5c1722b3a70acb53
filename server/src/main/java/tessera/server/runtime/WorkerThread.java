package tessera.server.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tessera.board.history.Worker;

/** A thread that does slow work for a protocol thread, in the order in which it was given. */
public final class WorkerThread implements Worker {
  private final Executor protocolThread;
  private final ThreadPoolExecutor pool;

  /** Starts the thread now. Later it would inherit the protocol thread's own core. */
  public WorkerThread(String name, Executor protocolThread) {
    this.protocolThread = protocolThread;
    this.pool =
        new ThreadPoolExecutor(
            1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), loop -> newThread(loop, name));
    pool.prestartCoreThread();
  }

  /** Makes something on this thread, and waits for it. */
  public <T> T make(Supplier<T> maker) {
    return CompletableFuture.supplyAsync(maker, pool).join();
  }

  @Override
  public void run(Runnable work, Runnable done) {
    pool.execute(
        () -> {
          work.run();
          protocolThread.execute(done);
        });
  }

  private static Thread newThread(Runnable loop, String name) {
    var thread = new Thread(loop, name);
    thread.setDaemon(true);
    return thread;
  }
}
