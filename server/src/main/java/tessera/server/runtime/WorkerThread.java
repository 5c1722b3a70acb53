package tessera.server.runtime;

import java.lang.invoke.VarHandle;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jctools.queues.SpscArrayQueue;
import tessera.runtime.Workers;

/**
 * A thread that takes over work from the protocol thread while that is heavily loaded. It is woken
 * once per turn. One worker is enough, because less than half of the work can be handed over.
 */
final class WorkerThread implements Workers {
  /**
   * With this many jobs in progress it accepts no more, and the protocol thread does the rest
   * itself.
   */
  private static final int MAX_JOBS = 1024;

  private static final int SPINS_BEFORE_YIELD = 1_000;

  private final Queue<Task> waiting = new SpscArrayQueue<>(MAX_JOBS);
  private final Queue<Task> ended = new SpscArrayQueue<>(MAX_JOBS);

  private final Thread thread = new Thread(this::work, "worker");
  private final BooleanSupplier isWanted;
  private final Runnable onResults;

  /** Owned by the protocol's thread. */
  private int jobs;

  WorkerThread(BooleanSupplier isWanted, Runnable onResults) {
    this.onResults = onResults;
    this.isWanted = isWanted;
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public boolean areWilling() {
    return jobs < MAX_JOBS && isWanted.getAsBoolean();
  }

  @Override
  public Job start(Runnable work, Runnable done) {
    var task = new Task(work, done);
    jobs++;
    waiting.add(task);
    return task;
  }

  /** Runs the callbacks of the finished jobs. It is called at the start of a turn. */
  void collect() {
    for (int left = ended.size(); left > 0; left--) {
      jobs--;
      ended.remove().done.run();
    }
  }

  /** Wakes the worker if it has jobs. It is called at the end of a turn. */
  void flush() {
    if (!waiting.isEmpty()) {
      LockSupport.unpark(thread);
    }
  }

  boolean hasResults() {
    return !ended.isEmpty();
  }

  private void work() {
    while (true) {
      LockSupport.park();
      for (Task task = waiting.poll(); task != null; task = waiting.poll()) {
        task.runUnlessTaken();
        ended.add(task);
      }
      VarHandle.fullFence(); // Or a thread going to sleep could miss the results.
      onResults.run();
    }
  }

  private static final class Task implements Job {
    private final Runnable work;
    private final Runnable done;
    private final AtomicBoolean taken = new AtomicBoolean();
    private volatile boolean isFinished;

    Task(Runnable work, Runnable done) {
      this.work = work;
      this.done = done;
    }

    void runUnlessTaken() {
      if (!taken.getAndSet(true)) {
        work.run();
        isFinished = true;
      }
    }

    @Override
    public void finish() {
      if (!isFinished) {
        runUnlessTaken();
      }
      for (int spins = 0; !isFinished; spins++) {
        if (spins < SPINS_BEFORE_YIELD) {
          Thread.onSpinWait();
        } else {
          LockSupport.parkNanos(1);
        }
      }
    }
  }
}
