package tessera.backup;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs an asynchronous task for each item, with bounded concurrency. */
final class BoundedTaskRunner<T> {
  private final Iterator<T> rest;
  private final BiConsumer<T, Runnable> task;
  private final Runnable then;
  private int room;
  private int unfinished;
  private boolean isStarting;

  private BoundedTaskRunner(List<T> items, int width, BiConsumer<T, Runnable> task, Runnable then) {
    this.rest = items.iterator();
    this.room = width;
    this.unfinished = items.size();
    this.task = task;
    this.then = then;
  }

  /** A task runs its second argument when it is done, which may be at once. */
  static <T> void run(Collection<T> items, int width, BiConsumer<T, Runnable> task, Runnable then) {
    new BoundedTaskRunner<>(List.copyOf(items), width, task, then).start();
  }

  private void start() {
    isStarting = true;
    while (room > 0 && rest.hasNext()) {
      room--;
      task.accept(rest.next(), this::onDone);
    }
    isStarting = false;
    if (unfinished == 0) {
      then.run();
    }
  }

  private void onDone() {
    room++;
    unfinished--;
    if (!isStarting) {
      start();
    }
  }
}
