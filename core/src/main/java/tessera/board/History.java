package tessera.board;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.group.Group;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * One replica's applied edits, for as long as its disk has room for them. The group has logged each
 * edit already, so the history adds only a {@link Note}, at the index of the edit's {@code seq}.
 * Either may be gone, and then so is the edit.
 */
final class History {
  private final Group group;
  private final Log log;
  private final Counters counters;
  private Ledger notes;

  /** Counts erasures, so that a read that straddles one can be discarded. */
  private int generation;

  History(Group group, Log log, Counters counters) {
    this.group = group;
    this.log = log;
    this.counters = counters;
    this.notes = log.ledger(Log.Shelf.HISTORY, group.id().number());
  }

  /** Recovery delivers edits again, whose notes are mostly there. */
  void onApplied(long seq, Note note) {
    long last = notes.lastIndex();
    if (seq > last) {
      notes.append(seq, note.toBytes());
    } else if (seq == last) {
      verifyLast(note.hash());
    }
  }

  /** The replica starts from a snapshot, which notes from before the restart may lead up to. */
  void onStartedAt(long seq, StateHash hash) {
    if (notes.lastIndex() < seq) {
      erase();
    } else if (notes.lastIndex() == seq) {
      verifyLast(hash);
    }
  }

  /**
   * The life that wrote the notes may have diverged, and ended before it could erase them. Its last
   * note then disagrees with the state that this life has reached.
   */
  private void verifyLast(StateHash hash) {
    if (isEmpty()) {
      return;
    }
    int asked = generation;
    notes.read(
        notes.lastIndex(),
        1,
        records -> {
          boolean agrees = !records.isEmpty() && Note.read(records.get(0)).hash().equals(hash);
          if (asked == generation && !agrees) {
            erase();
          }
        });
  }

  void erase() {
    generation++;
    if (notes.lastIndex() > 0) {
      notes.erase();
      notes = log.ledger(Log.Shelf.HISTORY, group.id().number());
    }
  }

  /**
   * Reads a page of up to {@code count} edits from {@code after + 1} on, all of them applied. The
   * callback comes later, with none if the first is not kept.
   */
  void read(String board, long after, long count, Consumer<List<Event.Edit>> done) {
    int asked = generation;
    Consumer<List<Event.Edit>> checked =
        events -> {
          if (asked == generation && !events.isEmpty()) {
            done.accept(events);
          } else {
            counters.historyMisses().increment();
            done.accept(List.of());
          }
        };
    new HistoryPage(group, notes, board, after, count, checked).read();
  }

  private boolean isEmpty() {
    return notes.firstIndex() > notes.lastIndex();
  }
}
