package tessera.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;

/**
 * Replaces consecutive packs, or a single one, by a new pack. It leaves out entries that are
 * damaged, that a newer pack has too, or that are no longer wanted. If anything else cannot be
 * read, it ends without any effect.
 */
final class Merge implements Task {
  private final PackStore store;
  private final List<Pack> packs;
  private final LongUnaryOperator floors;
  private final PackWriter writer;
  private final PriorityQueue<Input> inputs = new PriorityQueue<>();
  private boolean hasBegun;
  private long lastStream;
  private long lastOrdinal;

  /**
   * Prepares a merge.
   *
   * @param floors gives for each stream the ordinal up to which its entries are dropped
   */
  Merge(PackStore store, List<Pack> packs, LongUnaryOperator floors) {
    this.store = store;
    this.packs = List.copyOf(packs);
    this.floors = floors;
    long lastBatch = packs.get(packs.size() - 1).name().lastBatch();
    this.writer =
        store.writer(new PackName(packs.get(0).name().firstBatch(), lastBatch), BlockCodec.LEVEL);
  }

  /**
   * Returns the next merge, or the rewriting of a damaged pack. Only small packs of one generation
   * are merged, so on a busy server an entry is compressed twice in its life.
   */
  static Optional<Merge> due(PackStore store, ArchiveSettings settings, Room room)
      throws IOException {
    long maxBytes = maxBytes(settings, room);
    var alike = new ArrayList<Pack>();
    long bytes = 0;
    int generation = 0;
    for (Pack pack : store.packs()) {
      if (pack.isDamaged() && !pack.isPartlyUnreadable() && room.affordsCopyOf(pack.bytes())) {
        return Optional.of(new Merge(store, List.of(pack), stream -> 0));
      }
      boolean isTaken =
          takes(pack.bytes(), settings, room)
              && !pack.isPartlyUnreadable()
              && !store.overlapsAnother(pack);
      if (!isTaken || pack.name().generation(settings.fanIn()) != generation) {
        alike.clear();
        bytes = 0;
        generation = pack.name().generation(settings.fanIn());
      }
      if (isTaken) {
        alike.add(pack);
        bytes += pack.bytes();
      }
      if ((alike.size() == settings.fanIn() || bytes > maxBytes * 3 / 4)
          && room.affordsCopyOf(bytes)) {
        return Optional.of(new Merge(store, alike, stream -> 0));
      }
    }
    return Optional.empty();
  }

  /** Returns whether a pack of this size is small enough to be merged. */
  static boolean takes(long packBytes, ArchiveSettings settings, Room room) {
    return packBytes < maxBytes(settings, room) / 4;
  }

  private static long maxBytes(ArchiveSettings settings, Room room) {
    return Math.min(settings.packBytes(), room.mergeBytes());
  }

  @Override
  public boolean step() throws IOException {
    try {
      if (!hasBegun) {
        hasBegun = true;
        for (int age = 0; age < packs.size(); age++) {
          offer(new Input(packs.get(packs.size() - 1 - age), age));
        }
      }
      for (long bytes = 0; bytes < STEP_BYTES && !inputs.isEmpty(); ) {
        bytes += copyFrom(inputs.remove());
      }
      if (inputs.isEmpty()) {
        store.replace(packs, writer.finish());
      }
      return inputs.isEmpty();
    } catch (Pack.UnreadableException e) {
      writer.abandon();
      return true;
    } catch (IOException e) {
      writer.abandon();
      if (packs.size() == 1) {
        store.reopen(packs.get(0)); // The new file may have taken its name before the failure.
      }
      throw e;
    }
  }

  /** Copies from the input's run until another input is ahead of it, and counts the bytes. */
  private long copyFrom(Input input) throws IOException {
    long bytes = 0;
    Input rival = inputs.peek();
    do {
      Entry entry = input.entries.get(input.index++);
      if ((input.stream != lastStream || entry.ordinal() != lastOrdinal)
          && (input.outdated.isEmpty() || !input.outdated.contains(entry.ordinal()))) {
        writer.add(input.stream, entry);
        lastStream = input.stream;
        lastOrdinal = entry.ordinal();
      }
      bytes += entry.length();
    } while (input.index < input.entries.size() && (rival == null || input.compareTo(rival) < 0));
    offer(input);
    return bytes;
  }

  /** Queues the input at its next wanted entry, if it has one. */
  private void offer(Input input) throws IOException {
    while (input.index >= input.entries.size()) {
      Run run = input.cursor.nextOfAll();
      if (run == null) {
        return;
      }
      long floor = floors.applyAsLong(run.stream());
      if (run.last() > floor) {
        input.stream = run.stream();
        input.outdated = store.successorsOf(run.stream()).outdatedIn(input.pack);
        input.entries = input.cursor.entriesOf(run);
        input.index = (int) Math.max(0, floor - run.after());
      }
    }
    inputs.add(input);
  }

  private static final class Input implements Comparable<Input> {
    final Pack pack;
    final PackCursor cursor;
    final int age;
    long stream;
    Ranges outdated = Ranges.NONE;
    List<Entry> entries = List.of();
    int index;

    Input(Pack pack, int age) {
      this.pack = pack;
      this.cursor = new PackCursor(pack);
      this.age = age;
    }

    @Override
    public int compareTo(Input other) {
      int order = Long.compare(stream, other.stream);
      if (order == 0) {
        order =
            Long.compare(entries.get(index).ordinal(), other.entries.get(other.index).ordinal());
      }
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }
}
