package tessera.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.runtime.Clock;

/** Does long work a little in each turn, so that edits are served in between. */
public final class Slices {
  /** This is about three times what a small step should take. */
  private static final long NANOS_PER_STEP = MICROSECONDS.toNanos(500);

  private static final int MAX_STEPS_PER_TURN = 8;

  private Slices() {}

  /**
   * Takes small steps until one says that it was the last. An edit waits for several turns, so a
   * short turn gets one step. A busy lane's long turn gets more, or the work would take seconds.
   */
  public static void takeSteps(BooleanSupplier hasMoreAfterStep, Clock clock, Runnable done) {
    takeSteps(hasMoreAfterStep, clock.nanos(), clock, done);
  }

  private static void takeSteps(BooleanSupplier step, long sinceNanos, Clock clock, Runnable done) {
    long nowNanos = clock.nanos();
    long steps = Math.min(1 + (nowNanos - sinceNanos) / NANOS_PER_STEP, MAX_STEPS_PER_TURN);
    for (; steps > 0; steps--) {
      if (!step.getAsBoolean()) {
        done.run();
        return;
      }
    }
    clock.timer(() -> takeSteps(step, nowNanos, clock, done)).setAfter(1);
  }

  /** Builds a list, one slice in a turn. There must be at least one slice. */
  public static <T> void collect(Iterator<List<T>> slices, Clock clock, Consumer<List<T>> done) {
    addTo(new ArrayList<>(), slices, clock, done);
  }

  private static <T> void addTo(
      List<T> all, Iterator<List<T>> slices, Clock clock, Consumer<List<T>> done) {
    all.addAll(slices.next());
    if (slices.hasNext()) {
      clock.timer(() -> addTo(all, slices, clock, done)).setAfter(1);
    } else {
      done.accept(all);
    }
  }
}
