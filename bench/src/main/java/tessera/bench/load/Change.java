package tessera.bench.load;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** One operation that is under way, and what to do to the {@link BoardModel} on either outcome. */
record Change(String op, LongConsumer onApplied, Runnable onNotApplied) {
  /** Several operations of one edit, in this order. */
  static Change all(List<Change> changes) {
    return new Change(
        changes.stream().map(Change::op).collect(Collectors.joining(",")),
        seq -> changes.forEach(change -> change.onApplied.accept(seq)),
        () -> changes.forEach(change -> change.onNotApplied.run()));
  }
}
