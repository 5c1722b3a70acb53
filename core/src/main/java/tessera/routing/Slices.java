package tessera.routing;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import tessera.runtime.Clock;

/** Builds a long list one slice in a turn, so that edits are served in between. */
public final class Slices {
  private Slices() {}

  /** There must be at least one slice. */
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
