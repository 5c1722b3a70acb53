package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;

/**
 * What a replica had recorded before bad sectors hid the key to its history, and made it begin a
 * new one. They supply the edits that no peer has, and are erased once the new history is whole.
 */
final class FormerHistories {
  /** Nobody knows where one ends, so a survey looks for all of it. */
  private static final long ANY_END = Long.MAX_VALUE / 2;

  private record Former(long era, ArchiveStream stream) {}

  private final List<Former> all = new ArrayList<>();

  void add(long era, ArchiveStream stream) {
    stream.endAt(ANY_END);
    all.add(new Former(era, stream));
  }

  /**
   * Reads the first edits in the range that one of them has, if any. Only those of this era count,
   * since an accepted loss gives the same ordinals to other edits.
   */
  void read(int era, Ranges wanted, Consumer<List<Entry>> done, Runnable failed) {
    for (Former former : all) {
      ArchiveStream stream = former.stream;
      Ranges held = wanted.minus(Ranges.of(0, stream.first() - 1)).minus(stream.absent());
      if (!stream.isChecked()) {
        failed.run();
        return;
      } else if (former.era == era && !held.isEmpty()) {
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
