package tessera.board;

import java.util.ArrayDeque;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import tessera.runtime.Workers;

/**
 * Workers that defer every job until it is reclaimed or its completion is reported, and then run it
 * on a real thread. Code that fails to wait for a job therefore sees a board that is too old.
 */
final class ScriptedWorkers implements Workers {
  private final ArrayDeque<Runnable> reports = new ArrayDeque<>();

  @Override
  public boolean areWilling() {
    return true;
  }

  @Override
  public Job start(Runnable work, Runnable done) {
    var task = new FutureTask<>(work, true);
    Job job = () -> finish(task);
    reports.add(
        () -> {
          job.finish();
          done.run();
        });
    return job;
  }

  void reportAll() {
    while (!reports.isEmpty()) {
      reports.remove().run();
    }
  }

  private static void finish(FutureTask<?> task) {
    var thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    try {
      task.get(10, TimeUnit.SECONDS);
    } catch (Exception e) {
      throw new AssertionError("the job failed, or waits for itself", e);
    }
  }
}
