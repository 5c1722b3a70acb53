package tessera.jsondoc;

import static tessera.jsondoc.Value.areEqual;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * Pairs the elements of two arrays, in linear time. It replaces in place unless that takes more.
 */
final class Alignment {
  /**
   * A replacement, or else a removal or an insertion.
   *
   * @param index its place once the earlier differences are made
   * @param following the element before which an insertion goes, if there is one
   */
  record Difference(
      int index, @Nullable Value old, @Nullable Value wanted, @Nullable Value following) {}

  private final List<Value> was;
  private final List<Value> is;
  private final List<Difference> differences;

  Alignment(List<Value> was, List<Value> is) {
    this.was = was;
    this.is = is;
    int start = commonPrefix(was, is);
    int suffix = Math.min(commonSuffix(was, is), Math.min(was.size(), is.size()) - start);
    List<Difference> shifting = shifting(start, was.size() - suffix, is.size() - suffix);
    List<Difference> inPlace =
        was.size() == is.size() ? inPlace(start, was.size() - suffix) : shifting;
    this.differences = inPlace.size() <= shifting.size() ? inPlace : shifting;
  }

  static int commonPrefix(List<Value> one, List<Value> other) {
    int most = Math.min(one.size(), other.size());
    int length = 0;
    while (length < most && areEqual(one.get(length), other.get(length))) {
      length++;
    }
    return length;
  }

  static int commonSuffix(List<Value> one, List<Value> other) {
    int most = Math.min(one.size(), other.size());
    int length = 0;
    while (length < most
        && areEqual(one.get(one.size() - 1 - length), other.get(other.size() - 1 - length))) {
      length++;
    }
    return length;
  }

  List<Difference> differences() {
    return differences;
  }

  /**
   * Returns whether tests of single elements are too weak: if a value that they name is there
   * twice, or if a removal and an insertion shift the elements between them.
   */
  boolean needsWholeTest() {
    Map<StateHash, Integer> counts = countsOf(was);
    boolean removes = false;
    boolean inserts = false;
    for (Difference it : differences) {
      Value named = it.old() != null ? it.old() : it.following();
      removes |= it.wanted() == null;
      inserts |= it.old() == null;
      if (named != null && counts.getOrDefault(named.hash(), 0) > 1) {
        return true;
      }
    }
    return removes && inserts;
  }

  private List<Difference> inPlace(int start, int end) {
    var found = new ArrayList<Difference>();
    for (int index = start; index < end; index++) {
      if (!areEqual(was.get(index), is.get(index))) {
        found.add(new Difference(index, was.get(index), is.get(index), null));
      }
    }
    return found;
  }

  /** Keeps each element that is in turn, and inserts or removes those that only one side has. */
  private List<Difference> shifting(int start, int oldEnd, int newEnd) {
    var found = new ArrayList<Difference>();
    Map<StateHash, Integer> oldLeft = countsOf(was.subList(start, oldEnd));
    Map<StateHash, Integer> newLeft = countsOf(is.subList(start, newEnd));
    int index = start;
    for (int next = start; next < oldEnd || index < newEnd; ) {
      Value old = next < oldEnd ? was.get(next) : null;
      Value wanted = index < newEnd ? is.get(index) : null;
      boolean staysLater = old != null && newLeft.getOrDefault(old.hash(), 0) > 0;
      boolean comesLater = wanted != null && oldLeft.getOrDefault(wanted.hash(), 0) > 0;
      if (wanted != null && (old == null || (staysLater && !comesLater))) {
        found.add(new Difference(index, null, wanted, next < was.size() ? was.get(next) : null));
        old = null;
      } else if (old != null && (wanted == null || (comesLater && !staysLater))) {
        found.add(new Difference(index, old, null, null));
        wanted = null;
      } else if (!areEqual(old, wanted)) {
        found.add(new Difference(index, old, wanted, null));
      }
      if (old != null) {
        oldLeft.merge(old.hash(), -1, Integer::sum);
        next++;
      }
      if (wanted != null) {
        newLeft.merge(wanted.hash(), -1, Integer::sum);
        index++;
      }
    }
    return found;
  }

  private static Map<StateHash, Integer> countsOf(List<Value> values) {
    var counts = new HashMap<StateHash, Integer>();
    values.forEach(value -> counts.merge(value.hash(), 1, Integer::sum));
    return counts;
  }
}
