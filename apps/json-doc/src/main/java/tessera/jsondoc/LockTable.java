package tessera.jsondoc;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The locks of a document's holds. Two locks conflict if at least one is a write lock and one's
 * path equals or contains the other's. Patches whose locks do not conflict commute.
 */
final class LockTable {
  /**
   * The number of locks on each path. The maps are sorted, so that the descendants of a path are
   * adjacent.
   */
  private final TreeMap<String, Integer> read = new TreeMap<>();

  private final TreeMap<String, Integer> written = new TreeMap<>();

  void add(Lock lock) {
    count(lock, 1);
  }

  void remove(Lock lock) {
    count(lock, -1);
  }

  boolean collidesWith(Lock lock) {
    String place = lock.place();
    return overlaps(written, place) || (lock.writes() && overlaps(read, place));
  }

  private void count(Lock lock, int change) {
    (lock.writes() ? written : read)
        .merge(lock.place(), change, (old, more) -> old + more == 0 ? null : old + more);
  }

  private static boolean overlaps(NavigableMap<String, Integer> places, String place) {
    if (places.isEmpty()) {
      return false;
    }
    for (int end = place.length(); end >= 0; end = place.lastIndexOf('/', end - 1)) {
      if (places.containsKey(place.substring(0, end))) {
        return true;
      }
    }
    String inside = place + "/";
    String first = places.ceilingKey(inside);
    return first != null && first.startsWith(inside);
  }
}
