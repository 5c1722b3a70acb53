package tessera.server.runtime;

import java.lang.invoke.VarHandle;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jctools.queues.SpscArrayQueue;
import tessera.runtime.Workers;

/**
 * One thread that works for the protocol's while that is strained. It is woken once a turn. One is
 * enough: what can be handed over is less than what cannot.
 */
final class WorkerThread implements Workers {
  /**
   * With so many jobs under way it is unwilling, and the protocol's thread does the rest itself.
   */
  private static final int MAX_JOBS = 1024;

  private static final int SPINS_BEFORE_YIELD = 1_000;

  private final Queue<Task> waiting = new SpscArrayQueue<>(MAX_JOBS);
  private final Queue<Task> ended = new SpscArrayQueue<>(MAX_JOBS);

  private final Thread thread = new Thread(this::work, "worker");
  private final BooleanSupplier isWanted;
  private final Runnable onNews;

  /** Owned by the protocol's thread. */
  private int jobs;

  WorkerThread(BooleanSupplier isWanted, Runnable onNews) {
    this.onNews = onNews;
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

  /** At the start of a turn: tells of the jobs that have ended. */
  void collect() {
    for (int left = ended.size(); left > 0; left--) {
      jobs--;
      ended.remove().done.run();
    }
  }

  /** At its end. */
  void flush() {
    if (!waiting.isEmpty()) {
      LockSupport.unpark(thread);
    }
  }

  boolean hasNews() {
    return !ended.isEmpty();
  }

  private void work() {
    while (true) {
      LockSupport.park();
      for (Task task = waiting.poll(); task != null; task = waiting.poll()) {
        task.runUnlessTaken();
        ended.add(task);
      }
      VarHandle.fullFence(); // Or the news could pass a thread that is going to sleep.
      onNews.run();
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
