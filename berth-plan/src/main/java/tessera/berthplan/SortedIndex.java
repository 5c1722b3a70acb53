package tessera.berthplan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted list cut into short leaves: a B-tree of two levels, which is enough for 10,000 items.
 * Every call is in several indexes, and here an entry takes about 6 bytes to a tree map's 40.
 *
 * <p>A place is named by a predicate, {@code reached}, that is false of every item before it and
 * true of every item from there on.
 */
final class SortedIndex<T> {
  private static final int MAX_LEAF = 64;

  /** None is empty. */
  private final List<List<T>> leaves = new ArrayList<>(1);

  private long visits;

  /** The item at that place, or null if it is the end. */
  @Nullable T first(Predicate<T> reached) {
    if (leaves.isEmpty()) {
      return null;
    }
    List<T> leaf = leaves.get(leafOf(reached));
    int slot = slotIn(leaf, reached);
    return slot < leaf.size() ? leaf.get(slot) : null;
  }

  void insert(Predicate<T> reached, T item) {
    if (leaves.isEmpty()) {
      leaves.add(new ArrayList<>(4));
    }
    int index = leafOf(reached);
    List<T> leaf = leaves.get(index);
    leaf.add(slotIn(leaf, reached), item);
    if (leaf.size() > MAX_LEAF) {
      leaves.set(index, new ArrayList<>(leaf.subList(0, MAX_LEAF / 2)));
      leaves.add(index + 1, new ArrayList<>(leaf.subList(MAX_LEAF / 2, leaf.size())));
    }
  }

  /** Removes the item at that place, which is not the end. */
  void remove(Predicate<T> reached) {
    int index = leafOf(reached);
    List<T> leaf = leaves.get(index);
    leaf.remove(slotIn(leaf, reached));
    if (leaf.isEmpty()) {
      leaves.remove(index);
    } else if (index > 0 && leaves.get(index - 1).size() + leaf.size() <= MAX_LEAF / 2) {
      leaves.get(index - 1).addAll(leaves.remove(index));
    }
  }

  void forEach(Consumer<T> action) {
    for (List<T> leaf : leaves) {
      visits += leaf.size();
      leaf.forEach(action);
    }
  }

  /** How many items have been looked at: a measure of work that does not depend on the machine. */
  long visits() {
    return visits;
  }

  /** The first leaf whose last item is reached, or else the last leaf. */
  private int leafOf(Predicate<T> reached) {
    int low = 0;
    for (int high = leaves.size() - 1; low < high; visits++) {
      int middle = (low + high) >>> 1;
      List<T> leaf = leaves.get(middle);
      if (reached.test(leaf.get(leaf.size() - 1))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int slotIn(List<T> leaf, Predicate<T> reached) {
    int low = 0;
    for (int high = leaf.size(); low < high; visits++) {
      int middle = (low + high) >>> 1;
      if (reached.test(leaf.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
