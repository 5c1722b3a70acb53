package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.archive.Entry;
import tessera.board.machine.SeqJumps;

/** Collects the edits that pass a filter, and ends its {@link HistoryScan} with them. */
public final class FilteredPage {
  private final PastRequest.Filter filter;
  private final Predicate<byte[]> touchesItem;
  private final HistoryScan scan;
  private final EditHistory history;
  private final SeqJumps jumps;
  private final long last;
  private final long steadyAfter;
  private final BooleanSupplier hasTime;

  // The replayer's thread changes these while it visits a page.
  private final List<Event.Edit> events = new ArrayList<>();
  private long bytes;
  private long reached;
  private boolean isPastUntil;

  /**
   * Prepares a page for a replica that is up to date.
   *
   * @param hasTime whether the reader can wait for more edits to be examined
   */
  public FilteredPage(
      PastRequest.Filter filter,
      Predicate<byte[]> touchesItem,
      long boardSeq,
      HistoryScan scan,
      BooleanSupplier hasTime) {
    this.filter = filter;
    this.touchesItem = touchesItem;
    this.scan = scan;
    this.history = scan.history();
    this.jumps = history.jumps().copy();
    this.last = jumps.ordinalOf(boardSeq);
    this.steadyAfter = history.schedule().steadyAfter();
    this.hasTime = hasTime;
  }

  public void collect() {
    if (jumps.isInGap(filter.after())) {
      scan.finish(Answer.Invalid.inGap(jumps.lastSeqUpTo(filter.after())));
      return;
    }
    long after =
        filter.after() == PastRequest.OPEN
            ? jumps.ordinalOf(history.oldestSeq()) - 1
            : jumps.ordinalOf(filter.after());
    if (filter.sinceMillis() > 0) {
      scan.boundBelow(filter.sinceMillis(), after, last, this::examineAfter);
    } else {
      examineAfter(after);
    }
  }

  private void examineAfter(long first) {
    reached = first;
    goOn(first, Math.min(last, first + PastRequest.Filter.MAX_EXAMINED));
  }

  private void goOn(long first, long end) {
    if (reached >= end || isOver() || (reached > first && !hasTime.getAsBoolean())) {
      finish();
      return;
    }
    scan.forward(
        reached,
        end,
        this::examine,
        () -> goOn(first, end),
        lacking -> {
          if (reached > first) {
            finish();
          } else {
            scan.finishLacking(lacking, history.gapAfter(jumps.seqOf(lacking) - 1, last));
          }
        });
  }

  private boolean isOver() {
    return isPastUntil
        || events.size() >= Math.min(filter.limit(), HistoryPage.MAX_EDITS)
        || bytes >= HistoryPage.MAX_BYTES;
  }

  /** Takes one page at a time, since only the protocol thread may ask whether there is time. */
  private boolean examine(List<Entry> page) {
    for (int i = 0; i < page.size() && !isOver(); i++) {
      Entry entry = page.get(i);
      reached = entry.ordinal();
      boolean isLate = filter.untilMillis() >= 0 && entry.millis() > filter.untilMillis();
      isPastUntil = isLate && reached > steadyAfter;
      if (!isLate && isLateEnough(entry.millis())) {
        take(ArchivedEdit.toEvent(entry, filter.board(), jumps.seqOf(reached)));
      }
    }
    return false;
  }

  /** An edit without a time lies in no range of times. */
  private boolean isLateEnough(long millis) {
    return millis == 0
        ? filter.sinceMillis() < 0 && filter.untilMillis() < 0
        : millis >= filter.sinceMillis();
  }

  private void take(Event.Edit edit) {
    if ((filter.subject().isEmpty() || filter.subject().equals(edit.subject()))
        && !(filter.isMovesOnly() && edit.with().isEmpty())
        && touchesItem.test(edit.opsJson())) {
      events.add(edit);
      bytes += edit.opsJson().length;
    }
  }

  private void finish() {
    long next = isPastUntil || reached >= last ? Answer.Edits.END : jumps.seqOf(reached);
    scan.finish(new Answer.Edits(events, Map.of(), next));
  }
}
