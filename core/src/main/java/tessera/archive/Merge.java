package tessera.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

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
   * are merged, so on a busy server an entry is compressed at most twice in its life.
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
    Input rival = inputs.peek();
    long bytes = mayKeepBlock(input, rival) ? copyBlock(input) : copyEntries(input, rival);
    offer(input);
    return bytes;
  }

  /** Whether the run fills a block that is not small, and all of it comes next. */
  private boolean mayKeepBlock(Input input, @Nullable Input rival) {
    Run run = input.run();
    return writer.isWorthKeeping(run)
        && input.next == run.after() + 1
        && !isWritten(input)
        && input.outdated.isEmpty()
        && (rival == null || rival.run().stream() != run.stream() || rival.next > run.last());
  }

  private long copyBlock(Input input) throws IOException {
    Run run = input.run();
    Optional<byte[]> stored = input.pack.storedFormOf(run.block());
    if (stored.isPresent()) {
      writer.addBlock(run, stored.get());
      lastStream = run.stream();
      lastOrdinal = run.last();
    }
    input.next = run.last() + 1;
    return stored.map(BlockCodec::contentBytesOf).orElse(0);
  }

  private long copyEntries(Input input, @Nullable Input rival) throws IOException {
    Run run = input.run();
    if (input.entries.isEmpty()) {
      input.entries = input.cursor.entriesOf(run);
    }
    if (input.entries.isEmpty()) { // The block is damaged.
      input.next = run.last() + 1;
      return run.block().length();
    }
    long bytes = 0;
    do {
      Entry entry = input.entries.get((int) (input.next - run.after() - 1));
      if (!isWritten(input) && (input.outdated.isEmpty() || !input.outdated.contains(input.next))) {
        writer.add(run.stream(), entry);
        lastStream = run.stream();
        lastOrdinal = input.next;
      }
      bytes += entry.length();
    } while (++input.next <= run.last() && (rival == null || input.compareTo(rival) < 0));
    return bytes;
  }

  private boolean isWritten(Input input) {
    return input.run().stream() == lastStream && input.next == lastOrdinal;
  }

  /** Queues the input at its next wanted entry, if it has one. */
  private void offer(Input input) throws IOException {
    while (input.run == null || input.next > input.run.last()) {
      Run run = input.cursor.nextOfAll();
      if (run == null) {
        return;
      }
      input.run = run;
      input.next =
          Math.min(Math.max(run.after(), floors.applyAsLong(run.stream())), run.last()) + 1;
      input.outdated = store.successorsOf(run.stream()).outdatedIn(input.pack);
      input.entries = List.of();
    }
    inputs.add(input);
  }

  private static final class Input implements Comparable<Input> {
    final Pack pack;
    final PackCursor cursor;
    final int age;
    @Nullable Run run;
    long next;
    Ranges outdated = Ranges.NONE;

    /** Those of the run, once they are needed. */
    List<Entry> entries = List.of();

    Input(Pack pack, int age) {
      this.pack = pack;
      this.cursor = new PackCursor(pack);
      this.age = age;
    }

    Run run() {
      return requireNonNull(run);
    }

    @Override
    public int compareTo(Input other) {
      int order = Long.compare(run().stream(), other.run().stream());
      order = order != 0 ? order : Long.compare(next, other.next);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }
}
