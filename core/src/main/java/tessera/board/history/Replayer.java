package tessera.board.history;

import java.util.List;
import tessera.app.App;
import tessera.runtime.Clock;

/**
 * Where a lane replays past states and kept copies, and examines pages of history for readers. That
 * holds up neither edits nor the writing of history.
 *
 * <p>A user's app need not be safe for several threads, so the worker has its own copy of each.
 * Work that is given to {@link #run} may use only those of {@link #apps}, and nothing else may.
 */
public final class Replayer {
  private Worker worker;
  private List<App> apps;

  /** Begins without a thread, and so with the lane's own apps. */
  public Replayer(List<App> apps, Clock clock) {
    this.worker = Worker.onTimersOf(clock);
    this.apps = apps;
  }

  /** Moves to a thread and the apps that it has loaded. Call it before the lane's first turn. */
  public void moveTo(Worker thread, List<App> appsOfThread) {
    worker = thread;
    apps = appsOfThread;
  }

  public List<App> apps() {
    return apps;
  }

  /** Returns the worker's copy of one of the lane's apps. */
  App named(String name) {
    return apps.stream().filter(app -> app.name().equals(name)).findAny().orElseThrow();
  }

  /** See {@link Worker#run}. */
  public void run(Runnable work, Runnable done) {
    worker.run(work, done);
  }
}
