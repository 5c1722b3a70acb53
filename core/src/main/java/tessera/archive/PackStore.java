package tessera.archive;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  private final ArchiveFolder folder;
  private final int blockBytes;
  private final BlockCodec codec = new BlockCodec();
  private @Nullable List<Pack> packs;
  private long lastBatch;
  private long damagedPacks;

  PackStore(ArchiveFolder folder, int blockBytes) {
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
    lastBatch = 0;
    for (PackName name :
        folder.list().stream()
            .flatMap(file -> PackName.parse(file).stream())
            .sorted(comparingLong(PackName::firstBatch).thenComparingLong(it -> -it.lastBatch()))
            .toList()) {
      if (name.lastBatch() <= lastBatch) {
        folder.delete(name.file()); // A crash came between a merge and this deletion.
      } else {
        found.add(new Pack(folder, codec, name, folder.sizeOf(name.file())));
        lastBatch = name.lastBatch();
      }
    }
    return found;
  }

  long lastBatch() {
    return lastBatch;
  }

  /** Counts the damaged packs that have been replaced by what could be read of them. */
  long damagedPacks() {
    return damagedPacks;
  }

  void putBackDeleted() throws IOException {
    folder.putBackDeleted();
  }

  Room room() throws IOException {
    long used = packs().stream().mapToLong(Pack::bytes).sum();
    return new Room(used, folder.space(used));
  }

  /** Writes the buffer as the newest pack, and returns that pack's size. */
  long add(WriteBuffer buffer, int level) throws IOException {
    List<Pack> all = packs();
    PackWriter writer = writer(new PackName(lastBatch + 1, lastBatch + 1), level);
    try {
      for (long stream : buffer.streams()) {
        for (Entry entry : buffer.entriesOf(stream)) {
          writer.add(stream, entry);
        }
      }
      Optional<Pack> written = writer.finish();
      written.ifPresent(all::add);
      lastBatch++;
      return written.map(Pack::bytes).orElse(0L);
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

  /** Adds the entries that follow to the page, up to this ordinal or the first that is lacking. */
  void read(long stream, EntryPage page, long last) throws IOException {
    long after = page.last();
    var pieces = new TreeMap<Long, Piece>();
    Ranges lacking = Ranges.of(after, last);
    for (int i = lacking.isEmpty() ? 0 : packs().size(); i > 0 && !lacking.isEmpty(); i--) {
      Pack pack = packs().get(i - 1);
      for (Run run : pack.runsOf(stream, after, last)) {
        for (Ranges.Range range : lacking.within(run.ordinals()).ranges()) {
          pieces.put(range.after(), new Piece(pack, run, range));
        }
        lacking = lacking.minus(run.ordinals());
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
  }
}
