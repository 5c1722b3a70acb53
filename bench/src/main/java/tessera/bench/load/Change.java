package tessera.bench.load;

import java.util.List;
import java.util.stream.Collectors;

/** One operation that is under way, and what to do to the {@link BoardModel} on either outcome. */
abstract class Change {
  private final String op;

  Change(String op) {
    this.op = op;
  }

  /** Several operations of one edit, in this order. */
  static Change all(List<Change> changes) {
    return new Change(changes.stream().map(Change::op).collect(Collectors.joining(","))) {
      @Override
      void onApplied(long seq) {
        changes.forEach(change -> change.onApplied(seq));
      }

      @Override
      void onNotApplied() {
        changes.forEach(Change::onNotApplied);
      }
    };
  }

  String op() {
    return op;
  }

  abstract void onApplied(long seq);

  abstract void onNotApplied();
}
