package tessera.archive;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the index of every pack, to find for each stream which entries are missing, which have
 * expired, and which must give way because the {@link SharedRoom} is short. It changes no file.
 */
final class Survey implements Task {
  /** What the survey is told of one stream, and what it finds. */
  static final class Item {
    final long stream;
    private final long formerFloor;
    final long last;
    private final Ranges replaced;
    private final boolean wasWhole;
    private final Retention retention;
    private final long outlivedThrough;

    /** The entries that should be in packs, and have not been found. */
    Ranges unseen;

    /** The ordinal up to which no entry is wanted. */
    long floor;

    /** The ordinal up to which this survey has found the entries too old, or 0. */
    long expiredThrough;

    /** The entries that this pass has met. One that was written twice is counted once. */
    Ranges counted = Ranges.NONE;

    private Successors successors = Successors.NONE;
    private long bytes;
    private long entriesCut;
    private @Nullable Cut cut;

    /**
     * Describes a stream.
     *
     * @param replaced the entries whose copies count only if all newer packs can be read
     * @param wasWhole whether the stream wants no entries from packs but the expected ones
     * @param outlivedThrough no later entry expires, whatever its time is. See {@link Ages}
     */
    Item(
        long stream,
        long floor,
        long last,
        Ranges expected,
        Ranges replaced,
        boolean wasWhole,
        Retention retention,
        long outlivedThrough) {
      this.stream = stream;
      this.formerFloor = floor;
      this.floor = floor;
      this.last = last;
      this.unseen = expected;
      this.replaced = replaced.within(expected);
      this.wasWhole = wasWhole;
      this.retention = retention;
      this.outlivedThrough = outlivedThrough;
    }

    /** Returns false if the owner has come to want more than when the survey began. */
    boolean holdsUnder(Retention present) {
      return (present.givesWay() || !retention.givesWay())
          && present.keepMillis() <= retention.keepMillis();
    }

    /** Returns the entries that had to give way. */
    Ranges cut() {
      return entriesCut > 0 ? Ranges.of(Math.max(formerFloor, expiredThrough), floor) : Ranges.NONE;
    }

    /** Takes back what the survey has let go. */
    void keepAll() {
      floor = formerFloor;
      entriesCut = 0;
      expiredThrough = 0;
    }
  }

  /** A pack, and the share of it that is not wanted. */
  record Waste(Pack pack, double share) {}

  private final PackStore store;
  private final SharedRoom room;
  private final Map<Long, Item> items = new LinkedHashMap<>();
  private final LongPredicate mayReturn;
  private final long lastKnownBatch;
  private final long targetBytes;
  private final Queue<Pack> unread = new ArrayDeque<>();
  private final List<Waste> waste = new ArrayList<>();

  /** The packs that cannot be read whole, and of which nothing that can be read is wanted. */
  private final List<Pack> opaque = new ArrayList<>();

  private boolean needsAnotherPass = true;
  private boolean areCutsPlanned;
  private long unreadablePacks;
  private long ownerlessBytes;

  /**
   * Prepares a survey.
   *
   * @param mayReturn whether a stream without an item must keep its entries
   * @param lastKnownBatch a batch that was written before the items were made. Later ones may have
   *     streams that are newer than the items
   * @param targetBytes the most that the wanted entries of all archives in the room may take
   */
  Survey(
      PackStore store,
      SharedRoom room,
      Collection<Item> items,
      LongPredicate mayReturn,
      long lastKnownBatch,
      long targetBytes) {
    this.store = store;
    this.room = room;
    for (Item item : items) {
      this.items.put(item.stream, item);
      item.successors = store.successorsOf(item.stream);
    }
    this.mayReturn = mayReturn;
    this.lastKnownBatch = lastKnownBatch;
    this.targetBytes = targetBytes;
  }

  /** The sizes are right only after a pass over all packs in which no floor has risen. */
  @Override
  public boolean step() throws IOException {
    if (!unread.isEmpty()) {
      read(unread.remove());
      return false;
    }
    items.values().forEach(this::advanceCut);
    if (!needsAnotherPass && !areCutsPlanned) {
      planCuts();
    }
    if (!needsAnotherPass) {
      return true;
    }
    needsAnotherPass = false;
    unreadablePacks = 0;
    ownerlessBytes = 0;
    waste.clear();
    opaque.clear();
    for (Item item : items.values()) {
      item.bytes = 0;
      item.counted = Ranges.NONE;
    }
    unread.addAll(store.packs());
    return false;
  }

  private void read(Pack pack) throws IOException {
    long allBytes = 0;
    long wantedBytes = 0;
    var shown = new HashMap<Item, Ranges>();
    var cursor = new PackCursor(pack);
    for (Run run = cursor.next(); run != null; run = cursor.next()) {
      Item item = items.get(run.stream());
      allBytes += run.storedBytes();
      wantedBytes += item == null ? countOwnerless(run) : count(pack, run, item);
      if (item != null && !item.replaced.isEmpty()) {
        shown.merge(item, run.ordinals(), Ranges::plus);
      }
    }
    if (pack.isPartlyUnreadable()) {
      unreadablePacks++;
      for (Item item : items.values()) {
        item.unseen = item.unseen.plus(item.replaced.minus(shown.getOrDefault(item, Ranges.NONE)));
      }
      if (wantedBytes == 0) {
        opaque.add(pack);
      }
    }
    if (wantedBytes < allBytes && pack.name().lastBatch() <= lastKnownBatch) {
      waste.add(new Waste(pack, 1 - (double) wantedBytes / allBytes));
    }
  }

  private long countOwnerless(Run run) {
    long bytes = mayReturn.test(run.stream()) ? run.storedBytes() : 0;
    ownerlessBytes += bytes;
    return bytes;
  }

  /** Returns how many of the run's bytes are wanted. */
  private long count(Pack pack, Run run, Item item) {
    item.unseen = item.unseen.minus(run.ordinals().minus(item.successors.outdatedIn(pack)));
    long outlived = Math.min(run.last(), item.outlivedThrough);
    if (outlived > item.floor
        && run.lastMillis() != 0
        && run.lastMillis() < item.retention.expiredBeforeMillis()) {
      item.floor = outlived;
      item.expiredThrough = outlived;
      needsAnotherPass = true;
    }
    long after = Math.min(Math.max(run.after(), item.floor), run.last());
    Ranges uncounted = Ranges.of(after, run.last()).minus(item.counted);
    item.counted = item.counted.plus(uncounted);
    for (Ranges.Range range : uncounted.ranges()) {
      long bytes = run.storedBytes() * (range.last() - range.after()) / run.count();
      item.bytes += bytes;
      if (item.cut != null) {
        item.cut.add(range.last(), bytes);
      }
    }
    return run.storedBytes() * (run.last() - after) / run.count();
  }

  private void planCuts() {
    areCutsPlanned = true;
    List<Item> yielding = items.values().stream().filter(it -> it.retention.givesWay()).toList();
    long[] sizes = yielding.stream().mapToLong(item -> item.bytes).toArray();
    long allBytes = ownerlessBytes + items.values().stream().mapToLong(item -> item.bytes).sum();
    long limit = room.limitOfEach(sizes, allBytes - Arrays.stream(sizes).sum(), targetBytes);
    for (Item item : yielding) {
      if (item.bytes > limit) {
        item.cut = new Cut(item.floor, item.last, item.bytes, limit);
        needsAnotherPass = true;
      }
    }
  }

  private void advanceCut(Item item) {
    Cut cut = item.cut;
    if (cut != null) {
      item.cut = cut.endPass() ? null : cut;
      item.entriesCut += Math.max(0, cut.floor() - item.floor);
      item.floor = Math.max(item.floor, cut.floor());
      needsAnotherPass = true;
    }
  }

  long unreadablePacks() {
    return unreadablePacks;
  }

  long entriesCut() {
    return items.values().stream().mapToLong(item -> item.entriesCut).sum();
  }

  /** Nothing is wanted of a stream that has been erased. */
  long floorOf(long stream) {
    Item item = items.get(stream);
    return item != null ? item.floor : mayReturn.test(stream) ? 0 : Long.MAX_VALUE;
  }

  /**
   * Returns the unreadable packs that can have nothing of use, because every stream has all its
   * entries elsewhere. Each stays as a further copy until the entries of a newer pack begin to go.
   */
  List<Pack> superfluous() {
    long lastWasted = waste.stream().mapToLong(it -> it.pack.name().lastBatch()).max().orElse(0);
    return !mayReturn.test(ArchiveStream.NO_ID)
            && items.values().stream().allMatch(item -> item.wasWhole && item.unseen.isEmpty())
        ? opaque.stream().filter(pack -> pack.name().lastBatch() < lastWasted).toList()
        : List.of();
  }

  /** Returns the packs that have unwanted entries, with the highest share first. */
  List<Waste> waste() {
    return waste.stream().sorted(comparingDouble(Waste::share).reversed()).toList();
  }
}
