package tessera.board.machine;

import static java.util.concurrent.TimeUnit.DAYS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import tessera.api.DedupWatermarks.Tombstone;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A bounded summary of the edits that a board must never apply although it has no outcome for them:
 * those of clients that it has dropped, and those that it has answered as expired. It may cover
 * other edits too, but it never omits one of these.
 *
 * <p>A single lower bound on {@code at} would be such a summary, but after the clocks had run ahead
 * it would cover every new edit. The latest entries therefore name their client, and block no other
 * client. A board cannot tell that its clocks are ahead, so it keeps days of them if its servers
 * have the memory. Older entries lose the name and keep only their interval of {@code at}. With
 * correct clocks, all these intervals lie more than five minutes in the past, where edits have
 * expired anyway.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class ForgottenEdits {
  /** At least this many tombstones keep their client's name. They take about 50 KiB. */
  public static final int NAMED = 1 << 10;

  /**
   * Up to this many keep it while their times have not passed, or only recently, because they could
   * otherwise block new edits.
   */
  static final int MAX_NAMED = 1 << 16;

  /** Clocks that are ahead for less than this are harmless, up to {@link #MAX_NAMED} clients. */
  public static final int NAMED_DAYS = 7;

  /** The same while memory is plentiful. It takes two bytes in a message. */
  public static final int MOST_NAMED_DAYS = 3_650;

  private static final int TOMBSTONE_BYTES = 56;

  /** In ascending order of {@code toMillis}. */
  private final ArrayList<Tombstone> named = new ArrayList<>(0);

  private final IntervalSet anonymous = new IntervalSet();
  private boolean coversAllUndated;

  /**
   * For each client, an {@code n} that none of its tombstones exceeds, so that a new edit without
   * {@code at} needs no search. It is in memory only, and is made for the first such edit.
   */
  private @Nullable Long2LongHashMap bounds;

  /**
   * Returns whether a tombstone of this client covers the edit at any time. One for a single
   * instant says only that its own {@code n} has expired, perhaps by a slow clock's stamp.
   */
  boolean coversUndated(EditId id) {
    if (named.isEmpty()) {
      return false;
    }
    if (bounds == null) {
      bounds = new Long2LongHashMap(Long.MIN_VALUE);
      named.forEach(this::raiseBound);
    }
    long client = keyOf(id);
    return id.n() <= bounds.get(client)
        && named.stream()
            .filter(it -> it.client() == client)
            .anyMatch(it -> it.fromMillis() == it.toMillis() ? id.n() == it.n() : id.n() <= it.n());
  }

  private void raiseBound(Tombstone tombstone) {
    if (bounds != null && tombstone.n() > bounds.get(tombstone.client())) {
      bounds.put(tombstone.client(), tombstone.n());
    }
  }

  private static long keyOf(EditId id) {
    return Tombstone.keyOf(ClientName.of(id).text());
  }

  boolean coversAllUndated() {
    return coversAllUndated;
  }

  void setCoversAllUndated(boolean covers) {
    coversAllUndated = covers;
  }

  boolean coversByName(EditId id, long atMillis) {
    int first = firstEndingAfter(atMillis - 1);
    if (first < named.size()) {
      long client = keyOf(id);
      for (Tombstone tombstone : named.subList(first, named.size())) {
        if (tombstone.client() == client && id.n() <= tombstone.n()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether an edit of any client with this {@code at} may be a forgotten one. */
  boolean coversAllAt(long atMillis) {
    return anonymous.contains(atMillis);
  }

  void add(Tombstone tombstone) {
    if (tombstone.client() == Tombstone.ANY_CLIENT) {
      anonymous.add(tombstone.fromMillis(), tombstone.toMillis());
    } else if (tombstone.equals(Tombstone.OF_UNDATED_EDITS)) {
      coversAllUndated = true;
    } else {
      named.add(firstEndingAfter(tombstone.toMillis()), tombstone);
      raiseBound(tombstone);
    }
  }

  /** Has the effect of adding each in turn, in a time that does not depend on their order. */
  void addAll(List<Tombstone> tombstones) {
    int sorted =
        firstEndingAfter(
            tombstones.stream().mapToLong(Tombstone::toMillis).min().orElse(Long.MAX_VALUE));
    for (Tombstone tombstone : tombstones) {
      if (tombstone.client() == Tombstone.ANY_CLIENT
          || tombstone.equals(Tombstone.OF_UNDATED_EDITS)) {
        add(tombstone);
      } else {
        named.add(tombstone);
        raiseBound(tombstone);
      }
    }
    // The sort is stable.
    named.subList(sorted, named.size()).sort(Comparator.comparingLong(Tombstone::toMillis));
  }

  long bytes() {
    return (long) TOMBSTONE_BYTES * named.size()
        + (bounds == null ? 0 : 2L * Long.BYTES * bounds.capacity());
  }

  /** Removes the names from the earliest tombstones, if there are too many. */
  void compact(Timestamps timestamps) {
    if (named.size() <= NAMED) {
      return;
    }
    long floorMillis = timestamps.floorMillis();
    long namedFromMillis = floorMillis - DAYS.toMillis(timestamps.namedDays());
    int past = Math.min(named.size() - NAMED, firstEndingAfter(namedFromMillis - 1));
    List<Tombstone> earliest = named.subList(0, Math.max(past, named.size() - MAX_NAMED));
    earliest.forEach(it -> anonymous.add(it.fromMillis(), it.toMillis(), floorMillis));
    boolean halves = earliest.size() > named.size() / 2;
    earliest.clear();
    if (halves) {
      named.trimToSize();
    }
    if (bounds != null && bounds.size() > 2 * named.size()) {
      bounds = null;
    }
  }

  /** A new list, from which {@link #add} builds an equal summary. */
  List<Tombstone> tombstones() {
    var all = new ArrayList<>(named);
    for (int i = 0; i < anonymous.size(); i++) {
      all.add(Tombstone.ofAnyClient(anonymous.from(i), anonymous.to(i)));
    }
    if (coversAllUndated) {
      all.add(Tombstone.OF_UNDATED_EDITS);
    }
    return all;
  }

  void write(Encoder out) {
    out.list(tombstones(), Tombstone::write);
  }

  void read(Decoder in) {
    in.list(Tombstone::read).forEach(this::add);
  }

  private int firstEndingAfter(long millis) {
    int low = 0;
    int high = named.size();
    if (high == 0 || named.get(high - 1).toMillis() <= millis) {
      return high;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (named.get(middle).toMillis() <= millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
