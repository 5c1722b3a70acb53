package tessera.jsondoc;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import tessera.app.StateHash;

/**
 * An immutable sequence of a container's entries, stored as a weight-balanced tree. Each node
 * caches the count, size, depth and hash of its subtree, and none of these depends on the tree's
 * shape.
 */
final class EntryTree {
  static final EntryTree EMPTY = new EntryTree();

  /** The only pair of integers that keeps such a tree balanced (Hirai and Yamamoto, 2011). */
  private static final int DELTA = 3;

  private static final int GAMMA = 2;

  private final EntryTree left;
  private final Entry entry;
  private final EntryTree right;

  final int count;
  final int values;
  final int depth;
  final long size;

  /** The sum of the members' hashes, or the product of the elements' {@link Matrices}. */
  private final long[] summary;

  /** Creates the empty sentinel, whose entry is never used. */
  private EntryTree() {
    left = right = this;
    entry = Entry.element(Scalar.NULL);
    count = values = depth = 0;
    size = 0;
    summary = new long[2];
  }

  private EntryTree(EntryTree left, Entry entry, EntryTree right) {
    this.left = left;
    this.entry = entry;
    this.right = right;
    count = left.count + 1 + right.count;
    values = left.values + entry.value().values() + right.values;
    depth = Math.max(entry.value().depth(), Math.max(left.depth, right.depth));
    size = left.size + entry.size() + right.size;
    StateHash term = entry.term();
    if (entry.name() != null) {
      summary =
          new long[] {
            left.summary[0] + term.high() + right.summary[0],
            left.summary[1] + term.low() + right.summary[1]
          };
    } else {
      long[] own = Matrices.ofElement(term);
      long[] withLeft = left.count == 0 ? own : Matrices.multiply(left.summary, own);
      summary = right.count == 0 ? withLeft : Matrices.multiply(withLeft, right.summary);
    }
  }

  long[] summary(boolean isArray) {
    return isArray && count == 0 ? Matrices.identity() : summary;
  }

  static EntryTree of(List<Entry> entries) {
    if (entries.isEmpty()) {
      return EMPTY;
    }
    int middle = entries.size() / 2;
    return new EntryTree(
        of(entries.subList(0, middle)),
        entries.get(middle),
        of(entries.subList(middle + 1, entries.size())));
  }

  /**
   * Searches members that are sorted by name. Returns the index, or the bitwise complement of the
   * insertion point.
   */
  int search(String name) {
    int before = 0;
    for (EntryTree run = this; run.count > 0; ) {
      int order = name.compareTo(requireNonNull(run.entry.name()));
      if (order == 0) {
        return before + run.left.count;
      }
      before += order < 0 ? 0 : run.left.count + 1;
      run = order < 0 ? run.left : run.right;
    }
    return ~before;
  }

  Entry get(int index) {
    if (index == left.count) {
      return entry;
    }
    return index < left.count ? left.get(index) : right.get(index - left.count - 1);
  }

  EntryTree set(int index, Entry next) {
    if (index == left.count) {
      return new EntryTree(left, next, right);
    }
    return index < left.count
        ? new EntryTree(left.set(index, next), entry, right)
        : new EntryTree(left, entry, right.set(index - left.count - 1, next));
  }

  EntryTree insert(int index, Entry added) {
    if (count == 0) {
      return new EntryTree(EMPTY, added, EMPTY);
    }
    return index <= left.count
        ? balance(left.insert(index, added), entry, right)
        : balance(left, entry, right.insert(index - left.count - 1, added));
  }

  EntryTree remove(int index) {
    if (index == left.count) {
      return right.count == 0 ? left : balance(left, right.get(0), right.remove(0));
    }
    return index < left.count
        ? balance(left.remove(index), entry, right)
        : balance(left, entry, right.remove(index - left.count - 1));
  }

  void forEach(Consumer<Entry> action) {
    if (count > 0) {
      left.forEach(action);
      action.accept(entry);
      right.forEach(action);
    }
  }

  /**
   * Returns the height, which is the most nodes that an update copies apart from rotations. It
   * walks the whole tree.
   */
  int height() {
    return count == 0 ? 0 : 1 + Math.max(left.height(), right.height());
  }

  private static EntryTree balance(EntryTree left, Entry entry, EntryTree right) {
    if (right.weight() > DELTA * left.weight()) {
      EntryTree inner = right.left;
      return inner.weight() < GAMMA * right.right.weight()
          ? new EntryTree(new EntryTree(left, entry, inner), right.entry, right.right)
          : new EntryTree(
              new EntryTree(left, entry, inner.left),
              inner.entry,
              new EntryTree(inner.right, right.entry, right.right));
    }
    if (left.weight() > DELTA * right.weight()) {
      EntryTree inner = left.right;
      return inner.weight() < GAMMA * left.left.weight()
          ? new EntryTree(left.left, left.entry, new EntryTree(inner, entry, right))
          : new EntryTree(
              new EntryTree(left.left, left.entry, inner.left),
              inner.entry,
              new EntryTree(inner.right, entry, right));
    }
    return new EntryTree(left, entry, right);
  }

  private int weight() {
    return count + 1;
  }
}
