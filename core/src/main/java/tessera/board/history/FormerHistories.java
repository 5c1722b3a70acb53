package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.archive.ArchiveStream;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.log.FoundHistories;
import tessera.log.FoundHistories.Found;

/**
 * What a replica had recorded before it began a new history. Either bad sectors hid the key to the
 * old one, or the replica has {@linkplain #spare spared} it. They supply the edits that no peer
 * has. They pass to the replica's kept copy, and none is erased while an image of the log may need
 * it.
 */
final class FormerHistories {
  /** Nobody knows where one ends, so a survey looks for all of it. */
  private static final long ANY_END = Long.MAX_VALUE / 2;

  /**
   * @param mark its era, or if it was spared the complement of the last ordinal that it shares with
   *     the present history
   */
  private record Former(int ledger, long mark, ArchiveStream stream) {
    boolean isSpared() {
      return mark < 0;
    }

    /** An accepted loss gives the same ordinals to other edits. */
    Ranges usableIn(int era) {
      return Ranges.of(stream.first() - 1, lastIn(era)).minus(stream.absent());
    }

    long lastIn(int era) {
      return isSpared() ? ~mark : mark == era ? ANY_END : 0;
    }
  }

  private final List<Former> all = new ArrayList<>();

  private final HistoryStore store;
  private final int owner;

  /** The owner is a group's number, or {@link FoundHistories#ownerFor a copy's}. */
  FormerHistories(HistoryStore store, int owner) {
    this.store = store;
    this.owner = owner;
  }

  void add(int ledger, long mark, ArchiveStream stream) {
    stream.endAt(ANY_END);
    all.add(new Former(ledger, mark, stream));
  }

  /** Returns a view for a replica that ends in this era. It holds no edit after {@code last}. */
  FormerHistories frozenAt(int era, long last) {
    var view = new FormerHistories(store, owner);
    for (Former it : all) {
      view.all.add(new Former(it.ledger, ~Math.min(it.lastIn(era), last), it.stream));
    }
    return view;
  }

  /** Takes those of a replica that has ended so, in place of its own. */
  void takeOver(FormerHistories source, int era, long last) {
    release();
    all.addAll(source.frozenAt(era, last).all);
    source.all.clear();
    all.forEach(it -> store.relist(new Found(it.ledger, owner, it.mark)));
  }

  /**
   * Takes over a history, and has it begin anew with the edits up to {@code last} missing. The old
   * one may have later edits than a damaged log does. A new era would replace those, although the
   * sectors may yet recover and yield a kept copy whose history they are.
   */
  void spare(ArchiveStream present, long last) {
    long lineage = present.lineage();
    long expired = present.expiredThrough();
    long floor = present.floor();
    long end = present.last();
    int ledger = store.listSpared(owner, ~last);
    ArchiveStream spared = store.openFormer(ledger);
    spared.takeOver(present);
    add(ledger, ~last, spared);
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

  /** Returns the edits that a {@linkplain #frozenAt frozen} replica may take from them. */
  Ranges spared() {
    return usableIn(0);
  }

  Ranges usableIn(int era) {
    return all.stream().map(it -> it.usableIn(era)).reduce(Ranges.NONE, Ranges::plus);
  }

  boolean areAll(Predicate<ArchiveStream> test) {
    return all.stream().map(Former::stream).allMatch(test);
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

  /** Erases them, unless an image may yet yield a kept copy whose history one of them is. */
  void release() {
    for (Former it : all) {
      if (!store.log().hasImages()) {
        it.stream.erase();
      } else if (owner != FoundHistories.OF_NOBODY) {
        store.relist(new Found(it.ledger, FoundHistories.OF_NOBODY, it.mark));
      }
    }
    all.clear();
  }
}
