package tessera.server.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tessera.kept.Worker;

/** The thread that replays kept copies. It is given one task at a time. */
public final class WorkerThread implements Worker {
  private final Executor protocolThread;
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), WorkerThread::newThread);

  /** Starts the thread now. Later it would inherit the protocol thread's own core. */
  public WorkerThread(Executor protocolThread) {
    this.protocolThread = protocolThread;
    pool.prestartCoreThread();
  }

  @Override
  public void run(Runnable work, Runnable done) {
    pool.execute(
        () -> {
          work.run();
          protocolThread.execute(done);
        });
  }

  private static Thread newThread(Runnable loop) {
    var thread = new Thread(loop, "copy-reader");
    thread.setDaemon(true);
    return thread;
  }
}
