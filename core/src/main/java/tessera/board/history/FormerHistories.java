package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;

/**
 * What a replica had recorded before it began a new history. Either bad sectors hid the key to the
 * old one, or the replica has {@linkplain #spare spared} it. They supply the edits that no peer
 * has, and are erased once the new history is whole and no image of the log needs them.
 */
final class FormerHistories {
  /** Nobody knows where one ends, so a survey looks for all of it. */
  private static final long ANY_END = Long.MAX_VALUE / 2;

  /**
   * @param mark its era, or if it was spared the complement of the last ordinal that it shares with
   *     the present history
   */
  private record Former(long mark, ArchiveStream stream) {
    boolean isSpared() {
      return mark < 0;
    }

    /** An accepted loss gives the same ordinals to other edits. */
    Ranges usableIn(int era) {
      long last = isSpared() ? ~mark : mark == era ? ANY_END : 0;
      return Ranges.of(0, last).minus(Ranges.of(0, stream.first() - 1)).minus(stream.absent());
    }
  }

  private final List<Former> all = new ArrayList<>();

  void add(long mark, ArchiveStream stream) {
    stream.endAt(ANY_END);
    all.add(new Former(mark, stream));
  }

  /**
   * Takes over a history, and has it begin anew with the edits up to {@code last} missing. The old
   * one may have later edits than a damaged log does. A new era would replace those, although the
   * sectors may yet recover and yield a kept copy whose history they are.
   *
   * @param open gives a blank stream for a mark
   */
  void spare(ArchiveStream present, long last, LongFunction<ArchiveStream> open) {
    long lineage = present.lineage();
    long expired = present.expiredThrough();
    long floor = present.floor();
    long end = present.last();
    ArchiveStream spared = open.apply(~last);
    spared.takeOver(present);
    add(~last, spared);
    present.expireThrough(expired);
    present.raiseFloor(floor);
    present.setLineage(lineage);
    present.want(Ranges.of(0, end));
    present.endAt(end);
  }

  boolean isAnySpared() {
    return all.stream().anyMatch(Former::isSpared);
  }

  boolean hasSpared(long ordinal) {
    return all.stream().anyMatch(it -> it.isSpared() && it.usableIn(0).contains(ordinal));
  }

  /** Reads the first edits in the range that one of them has, if any. */
  void read(int era, Ranges wanted, Consumer<List<Entry>> done, Runnable failed) {
    for (Former former : all) {
      ArchiveStream stream = former.stream;
      Ranges held = wanted.within(former.usableIn(era));
      if (!stream.isChecked()) {
        failed.run();
        return;
      } else if (!held.isEmpty()) {
        Ranges.Range first = held.ranges().get(0);
        long end = Math.min(first.last(), first.after() + HistoryPage.MAX_EDITS);
        var page = new EntryPage(first.after(), end, HistoryPage.MAX_BYTES);
        stream.read(page, () -> done.accept(page.entries()), failed);
        return;
      }
    }
    done.accept(List.of());
  }

  void erase() {
    all.forEach(former -> former.stream.erase());
    all.clear();
  }
}
