package tessera.archive;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The packs of one archive. The folder's list of files is their only catalogue, and is first read
 * when a pack is needed.
 */
final class PackStore {
  /** Work on the packs. */
  interface Job<T> {
    T run() throws IOException;
  }

  /** A part of a run that no newer pack has. */
  private record Piece(Pack pack, Run run, Ranges.Range ordinals) {}

  /** A read of a bad sector can keep a disk busy for seconds, so the retries become rarer. */
  private static final int MAX_LOOKS_PER_RETRY = 64;

  private final ArchiveFolder folder;
  private final int blockBytes;
  private final BlockCodec codec = new BlockCodec();
  private final Corrections corrections = new Corrections();
  private final Set<PackName> overlapping = new HashSet<>();
  private volatile Map<Long, Successors> successors = Map.of();
  private @Nullable List<Pack> packs;
  private long lastBatch;
  private long damagedPacks;
  private long readabilityChanges;
  private long looksSinceChange;

  /** Takes the number of the newest pack that is known to have existed. */
  PackStore(ArchiveFolder folder, int blockBytes, long lastBatch) {
    this.lastBatch = lastBatch;
    this.folder = folder;
    this.blockBytes = blockBytes;
  }

  /** Runs the job on the folder's thread, and one of the callbacks on the protocol thread. */
  <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    var outcome = new Runnable[1];
    folder.run(() -> outcome[0] = attempt(job, done, failed), () -> outcome[0].run());
  }

  /** Runs the job on this thread, and returns the call of the right callback. */
  <T> Runnable attempt(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    try {
      T result = job.run();
      return () -> done.accept(result);
    } catch (IOException e) {
      return () -> failed.accept(e);
    } finally {
      codec.release();
    }
  }

  /** Returns the packs, oldest first. The list changes as they do. */
  List<Pack> packs() throws IOException {
    if (packs == null) {
      packs = load();
    }
    return packs;
  }

  private List<Pack> load() throws IOException {
    var found = new ArrayList<Pack>();
    Pack widest = null;
    for (PackName name :
        folder.list().stream()
            .flatMap(file -> PackName.parse(file).stream())
            .sorted(comparingLong(PackName::firstBatch).thenComparingLong(it -> -it.lastBatch()))
            .toList()) {
      Pack pack = Pack.found(folder, codec, name);
      if (widest == null || name.lastBatch() > widest.name().lastBatch()) {
        widest = pack;
      } else if (isMergedInto(pack, widest)) {
        folder.delete(name.file()); // A crash came between a merge and this deletion.
        continue;
      } else {
        overlapping.addAll(List.of(name, widest.name()));
      }
      found.add(pack);
    }
    lastBatch = Math.max(lastBatch, widest == null ? 0 : widest.name().lastBatch());
    found.sort(comparingLong(pack -> pack.name().lastBatch()));
    return found;
  }

  /** The names are no proof, since the wider pack may be unreadable, damaged or a stranger's. */
  private static boolean isMergedInto(Pack pack, Pack wider) throws IOException {
    var cursor = new PackCursor(pack);
    try {
      for (Run run = cursor.nextOfAll(); run != null; run = cursor.nextOfAll()) {
        Ranges lacking = run.ordinals();
        for (Run copy : wider.runsOf(run.stream(), run.after(), run.last())) {
          wider.check(copy.block());
          lacking = lacking.minus(copy.ordinals());
        }
        if (!lacking.isEmpty() || wider.isDamaged()) {
          return false;
        }
      }
      return true;
    } catch (Pack.UnreadableException e) {
      return false;
    }
  }

  /** Any thread may call this. */
  Successors successorsOf(long stream) {
    return successors.getOrDefault(stream, Successors.NONE);
  }

  /** The protocol thread calls this. */
  void setSuccessors(long stream, Successors now) {
    if (!successorsOf(stream).equals(now)) {
      var changed = new HashMap<>(successors);
      changed.compute(stream, (id, before) -> now.all().isEmpty() ? null : now);
      successors = changed;
    }
  }

  /** Forgets what is known of a pack's file, which may have been replaced. */
  void reopen(Pack pack) throws IOException {
    packs().replaceAll(it -> it.equals(pack) ? Pack.found(folder, codec, pack.name()) : it);
  }

  /** Such a pack cannot be merged with others, since the result might get an existing name. */
  boolean overlapsAnother(Pack pack) {
    return overlapping.contains(pack.name());
  }

  long lastBatch() {
    return lastBatch;
  }

  /** Counts the damaged packs that have been replaced by what could be read of them. */
  long damagedPacks() {
    return damagedPacks;
  }

  /**
   * Returns a number that moves whenever a block fails or recovers. Call it at each look, since it
   * is also what tries the unreadable blocks again.
   */
  long readabilityChanges() throws IOException {
    looksSinceChange++;
    if (Long.bitCount(looksSinceChange) == 1 || looksSinceChange % MAX_LOOKS_PER_RETRY == 0) {
      packs().forEach(Pack::retryUnreadable);
    }
    for (Pack pack : packs()) {
      if (pack.pollReadabilityChange()) {
        readabilityChanges++;
        looksSinceChange = 0;
      }
    }
    return readabilityChanges;
  }

  /** Only a job may use it. */
  BlockCodec codec() {
    return codec;
  }

  ArchiveFolder folder() {
    return folder;
  }

  long bytes() throws IOException {
    return packs().stream().mapToLong(Pack::bytes).sum();
  }

  /**
   * A new pack's number, and for each stream the entries of which an older one has a wrong copy.
   */
  record Added(long batch, Map<Long, Ranges> corrected) {}

  /** Writes the buffer as the newest pack. */
  Added add(WriteBuffer buffer, int level) throws IOException {
    List<Pack> all = packs();
    Map<Long, Ranges> corrected = corrections.in(buffer, all);
    // A full disk does not record the newest number, and that pack may be gone.
    for (Successors each : successors.values()) {
      lastBatch = Math.max(lastBatch, each.all().get(each.all().size() - 1).batch());
    }
    PackWriter writer = writer(new PackName(lastBatch + 1, lastBatch + 1), level);
    try {
      for (long stream : buffer.streams()) {
        writer.addAll(stream, buffer.entriesOf(stream));
      }
      writer.finish().ifPresent(all::add);
      return new Added(++lastBatch, corrected);
    } finally {
      writer.abandon();
    }
  }

  PackWriter writer(PackName name, int level) {
    return new PackWriter(folder, codec, name, blockBytes, level);
  }

  /** Puts a pack, or none, in the place of consecutive packs, and deletes their files. */
  void replace(List<Pack> former, Optional<Pack> successor) throws IOException {
    List<Pack> all = packs();
    int index = all.indexOf(former.get(0));
    all.subList(index, index + former.size()).clear();
    successor.ifPresent(pack -> all.add(index, pack));
    damagedPacks += former.stream().filter(Pack::isDamaged).count();
    for (Pack pack : former) {
      if (successor.isEmpty() || !successor.get().name().equals(pack.name())) {
        folder.delete(pack.name().file());
      }
    }
  }

  /**
   * Adds the entries that follow to the page, up to this ordinal or the first that is lacking.
   *
   * @param replaced the entries of which an older pack may have another version
   * @throws IOException if that one may be in a part that cannot be read
   */
  void read(long stream, EntryPage page, long last, Ranges replaced) throws IOException {
    long after = page.last();
    var pieces = new TreeMap<Long, Piece>();
    Ranges lacking = Ranges.of(after, last);
    Pack.UnreadableException failure = null;
    for (int i = lacking.isEmpty() ? 0 : packs().size(); i > 0 && !lacking.isEmpty(); i--) {
      Pack pack = packs().get(i - 1);
      Ranges outdated = successorsOf(stream).outdatedIn(pack);
      try {
        for (Run run : pack.runsOf(stream, after, last)) {
          for (Ranges.Range range : lacking.within(run.ordinals()).minus(outdated).ranges()) {
            pieces.put(range.after(), new Piece(pack, run, range));
          }
          lacking = lacking.minus(run.ordinals());
        }
      } catch (Pack.UnreadableException e) {
        failure = e;
        lacking = lacking.minus(replaced);
      }
    }
    for (Piece piece : pieces.values()) {
      if (page.isFull() || page.last() != piece.ordinals.after()) {
        break;
      }
      for (Entry entry : piece.pack.reader().entriesOf(piece.run)) {
        if (entry.ordinal() <= piece.ordinals.last()) {
          page.offer(entry);
        }
      }
    }
    if (failure != null && !page.isFull() && page.last() < last) {
      throw failure;
    }
  }
}
