package tessera.archive;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Reads the index of every pack, to find for each stream which entries are missing, which have
 * expired, and which must give way for lack of room. It changes no file.
 *
 * <p>When room is short, all streams get the same limit on their size, which is as high as the room
 * allows. So the largest lose their oldest entries, and the others lose none.
 */
final class Survey implements Task {
  /** Entries differ in size, so a cut by their number may have to be repeated. */
  private static final int MAX_CUTS = 8;

  /** What the survey is told of one stream, and what it finds. */
  static final class Item {
    final long stream;
    private final long expiredBeforeMillis;

    /** The entries that should be in packs, and have not been found. */
    Ranges unseen;

    /** The ordinal up to which no entry is wanted. */
    long floor;

    private long bytes;
    private long count;
    private long lowestAfter;

    Item(long stream, long floor, Ranges expected, long expiredBeforeMillis) {
      this.stream = stream;
      this.floor = floor;
      this.unseen = expected;
      this.expiredBeforeMillis = expiredBeforeMillis;
    }
  }

  /** A pack, and the share of it that is not wanted. */
  record Waste(Pack pack, double share) {}

  private final PackStore store;
  private final Map<Long, Item> items = new LinkedHashMap<>();
  private final long lastKnownBatch;
  private final long targetBytes;
  private final Queue<Pack> unread = new ArrayDeque<>();
  private final List<Waste> waste = new ArrayList<>();
  private boolean hasFloorRisen = true;
  private int cuts;
  private long entriesCut;

  /**
   * Prepares a survey.
   *
   * @param lastKnownBatch a batch that was written before the items were made. Later ones may have
   *     streams that are newer than the items
   * @param targetBytes the most that the wanted entries may take
   */
  Survey(PackStore store, Collection<Item> items, long lastKnownBatch, long targetBytes) {
    this.store = store;
    items.forEach(item -> this.items.put(item.stream, item));
    this.lastKnownBatch = lastKnownBatch;
    this.targetBytes = targetBytes;
  }

  /** The sizes are right only after a pass over all packs in which no floor has risen. */
  @Override
  public boolean step() throws IOException {
    if (!unread.isEmpty()) {
      read(unread.remove());
    } else if (hasFloorRisen || (cuts++ < MAX_CUTS && cutLargest())) {
      hasFloorRisen = false;
      waste.clear();
      for (Item item : items.values()) {
        item.bytes = 0;
        item.count = 0;
        item.lowestAfter = Long.MAX_VALUE;
      }
      unread.addAll(store.packs());
    } else {
      return true;
    }
    return false;
  }

  private void read(Pack pack) throws IOException {
    long allBytes = 0;
    long wantedBytes = 0;
    var cursor = new PackCursor(pack);
    for (Run run = cursor.next(); run != null; run = cursor.next()) {
      Item item = items.get(run.stream());
      allBytes += run.storedBytes();
      wantedBytes += item == null ? 0 : count(run, item);
    }
    if (wantedBytes < allBytes && pack.name().lastBatch() <= lastKnownBatch) {
      waste.add(new Waste(pack, 1 - (double) wantedBytes / allBytes));
    }
  }

  /** Returns how many of the run's bytes are wanted. */
  private long count(Run run, Item item) {
    item.unseen = item.unseen.minus(run.ordinals());
    long wanted = Math.min(run.count(), run.last() - item.floor);
    if (wanted <= 0) {
      return 0;
    }
    if (run.lastMillis() != 0 && run.lastMillis() < item.expiredBeforeMillis) {
      item.floor = run.last();
      hasFloorRisen = true;
      return 0;
    }
    long bytes = run.storedBytes() * wanted / run.count();
    item.bytes += bytes;
    item.count += wanted;
    item.lowestAfter = Math.min(item.lowestAfter, run.last() - wanted);
    return bytes;
  }

  /** Returns whether any stream had to be cut. */
  private boolean cutLargest() {
    long limit = limitOfEach();
    for (Item item : items.values()) {
      if (item.bytes > limit) {
        long cut = (long) Math.ceil(item.count * (1 - (double) limit / item.bytes));
        item.floor = item.lowestAfter + cut;
        entriesCut += cut;
      }
    }
    return limit != Long.MAX_VALUE;
  }

  private long limitOfEach() {
    long[] ascending = items.values().stream().mapToLong(item -> item.bytes).sorted().toArray();
    long left = targetBytes;
    for (int i = 0; i < ascending.length; i++) {
      long equalPart = left / (ascending.length - i);
      if (ascending[i] > equalPart) {
        return equalPart;
      }
      left -= ascending[i];
    }
    return Long.MAX_VALUE;
  }

  long entriesCut() {
    return entriesCut;
  }

  /** Nothing is wanted of a stream that has been erased. */
  long floorOf(long stream) {
    Item item = items.get(stream);
    return item == null ? Long.MAX_VALUE : item.floor;
  }

  /** Returns the packs that have unwanted entries, with the highest share first. */
  List<Waste> waste() {
    return waste.stream().sorted(comparingDouble(Waste::share).reversed()).toList();
  }
}
