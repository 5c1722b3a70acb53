package tessera.board.history;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.base.CopyRoom;
import tessera.base.MalformedException;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.SeqJumps;

/** Finds one past state of a board, and ends its {@link HistoryScan} with that. */
public final class PastState {
  private static final CopyRoom.Purpose REBUILDING = CopyRoom.Purpose.rationed("past states");

  private final WatchedBoard board;
  private final String app;
  private final HistoryScan scan;
  private final EditHistory history;
  private final SeqJumps jumps;
  private final Supplier<Answer> present;

  /** The supplier shows the board at once, or refuses. */
  public PastState(WatchedBoard board, String app, HistoryScan scan, Supplier<Answer> present) {
    this.board = board;
    this.app = app;
    this.scan = scan;
    this.history = scan.history();
    this.jumps = history.jumps();
    this.present = present;
  }

  private long last() {
    return jumps.ordinalOf(board.seq());
  }

  /** Returns the {@code seq} that the board had just before an edit. */
  private long seqBefore(long ordinal) {
    return ordinal > last() ? board.seq() : jumps.seqOf(ordinal) - 1;
  }

  /** Finds the state at a {@code seq} that the board has reached. */
  public void atSeq(long seq) {
    long ordinal = jumps.ordinalOf(seq);
    boolean isOfEdit = ordinal > 0 && jumps.seqOf(ordinal) == seq;
    if (jumps.isInGap(seq)) {
      scan.finish(Answer.Invalid.inGap(jumps.lastSeqUpTo(seq)));
    } else if (!isOfEdit && seq != seqBefore(ordinal + 1)) {
      scan.finish(Answer.Invalid.inGap(jumps.seqOf(ordinal)));
    } else if (!isOfEdit) {
      withoutReplay(seq, null, 0);
    } else if (seq == board.seq()) {
      scan.one(ordinal, edit -> withoutReplay(seq, edit, ordinal));
    } else {
      replayTo(seq, () -> scan.one(ordinal, edit -> withoutReplay(seq, edit, 0)));
    }
  }

  /**
   * Gives the present state, or the base of the next edit.
   *
   * @param edit the one that led to this {@code seq}, if it is here
   * @param replayable that edit's ordinal if a replay has yet to be tried, and otherwise 0
   */
  private void withoutReplay(long seq, @Nullable Entry edit, long replayable) {
    long ordinal = jumps.ordinalOf(seq);
    StateHash recorded = edit == null ? null : ArchivedEdit.hashOf(edit);
    // A restore or a loss may have made seq jump since the edit. The hash tells if the state is
    // its.
    boolean isBeforeNext = edit != null || seq == seqBefore(ordinal + 1);
    Answer shown = isBeforeNext && ordinal == last() ? present.get() : null;
    if (shown instanceof Answer.Found found && isAs(recorded, found.snapshot().hash())) {
      Event.Snapshot now = found.snapshot();
      long millis = edit != null ? edit.millis() : history.schedule().lastMillis();
      scan.finish(new Answer.Past(now.board(), app, seq, now.hash(), millis, now.stateJson()));
    } else if (shown != null && !(shown instanceof Answer.Found)) {
      scan.finish(shown);
    } else if (replayable != 0) {
      replayTo(seq, () -> withoutReplay(seq, edit, 0));
    } else if (ordinal >= last() || !isBeforeNext) {
      finishWithoutBase(seq);
    } else {
      scan.one(ordinal + 1, next -> fromBaseOf(next, seq, edit));
    }
  }

  private static boolean isAs(@Nullable StateHash recorded, StateHash found) {
    return recorded == null || recorded.equals(found);
  }

  private void fromBaseOf(@Nullable Entry next, long seq, @Nullable Entry edit) {
    Base base = baseOf(next);
    if (next == null) {
      scan.finishLacking(jumps.ordinalOf(seq) + 1, gone(seq));
    } else if (base == null
        || !isAs(edit == null ? null : ArchivedEdit.hashOf(edit), base.hash())) {
      finishWithoutBase(seq);
    } else {
      rebuild(edit == null ? base : base.after(edit.millis()), next.ordinal(), seq);
    }
  }

  private static @Nullable Base baseOf(@Nullable Entry entry) {
    try {
      return entry != null && ArchivedEdit.hasBase(entry)
          ? Base.fromBytes(ArchivedEdit.baseOf(entry))
          : null;
    } catch (MalformedException fromBadBackup) {
      return null;
    }
  }

  /** The base may yet come, with the edits that this replica is copying. */
  private void finishWithoutBase(long seq) {
    long ordinal = jumps.ordinalOf(seq);
    long lacking = history.stream().heldAfter(ordinal);
    if (lacking > history.schedule().unbasedThrough() && jumps.seqOf(ordinal) == seq) {
      scan.finishLacking(lacking, gone(seq));
    } else {
      scan.finish(gone(seq));
    }
  }

  private void replayTo(long seq, Runnable ifNoBase) {
    long ordinal = jumps.ordinalOf(seq);
    long after = Math.max(history.stream().heldAfter(ordinal), history.schedule().unbasedThrough());
    scan.lastOf(
        after,
        ordinal,
        ArchivedEdit::hasBase,
        entry -> {
          Base base = baseOf(entry);
          if (entry == null || base == null) {
            ifNoBase.run();
          } else {
            rebuild(base, entry.ordinal(), seq);
          }
        },
        lacking -> scan.finishLacking(lacking, gone(seq)));
  }

  private void rebuild(Base base, long firstOrdinal, long seq) {
    var replay = new Replay(board.name(), scan.replayer().named(app), base, jumps.copy()::seqOf);
    if (!scan.tryHold(REBUILDING, replay.workBytes())) {
      scan.finish(BoardRefusals.overloaded("this server is asked for too many large past states"));
      return;
    }
    var result = new Answer[1];
    Runnable write = () -> result[0] = requireNonNullElse(replay.result(seq), unlike(seq));
    scan.forward(
        firstOrdinal - 1,
        jumps.ordinalOf(seq),
        replay,
        () -> scan.replayer().run(write, () -> scan.finish(result[0])),
        lacking -> scan.finishLacking(lacking, gone(seq)));
  }

  /**
   * Finds the state after the last edit whose time is at most this, on a replica that is up to
   * date. A board's time can be set back, so only the index of its steady part is of use.
   *
   * @param unchangedSinceMillis a time after which the board has surely not changed, or 0
   * @param restoreMillis when the board was restored, or 0
   */
  public void asOf(long millis, long unchangedSinceMillis, long restoreMillis) {
    long last = last();
    if (isUpTo(history.schedule().lastMillis(), millis)) {
      atSeq(jumps.seqOf(last));
    } else if (history.beginsAfter(last) && isUpTo(unchangedSinceMillis, millis)) {
      atSeq(board.seq());
    } else {
      scan.boundAbove(
          millis, last, bound -> lastUpTo(millis, bound, isUpTo(restoreMillis, millis)));
    }
  }

  private static boolean isUpTo(long editMillis, long millis) {
    return editMillis != 0 && editMillis <= millis;
  }

  private void lastUpTo(long millis, long bound, boolean isAfterRestore) {
    long after = history.stream().heldAfter(bound);
    LongConsumer lacking = ordinal -> scan.finishLacking(ordinal, goneAt(millis));
    scan.lastOf(
        after,
        bound,
        entry -> isUpTo(entry.millis(), millis),
        found -> {
          if (found != null) {
            atSeq(jumps.seqOf(found.ordinal()));
          } else if (after == 0) {
            atSeq(seqBefore(1));
          } else if (isAfterRestore && after == history.schedule().unbasedThrough()) {
            atSeq(seqBefore(after + 1)); // The first edit since the restore is later.
          } else if (after == bound) {
            lacking.accept(after);
          } else {
            scan.one(after + 1, oldest -> beforeOldest(baseOf(oldest), after, millis, lacking));
          }
        },
        lacking);
  }

  /** The edit that is sought has expired, but the next one's base may say that it was the one. */
  private void beforeOldest(@Nullable Base base, long ordinal, long millis, LongConsumer lacking) {
    if (base != null && isUpTo(base.previousMillis(), millis)) {
      rebuild(base, ordinal + 1, seqBefore(ordinal + 1));
    } else {
      lacking.accept(ordinal);
    }
  }

  /** Finds the {@code seq} of the first base from this one on, or else that of the present. */
  public void oldestSeq(long fromSeq, LongConsumer found) {
    oldestSeqAfter(Math.max(unbasedThrough(), jumps.ordinalOf(jumps.lastSeqUpTo(fromSeq))), found);
  }

  private long unbasedThrough() {
    return Math.max(history.stream().first() - 1, history.schedule().searchedThrough());
  }

  /**
   * A history from an old backup may have millions of edits without a base, so none is read twice.
   */
  private void oldestSeqAfter(long after, LongConsumer found) {
    long seq = board.seq();
    long last = last();
    long end = Math.min(last, after + HistoryScan.FIRST_WINDOW);
    scan.firstOf(
        after,
        end,
        ArchivedEdit::hasBase,
        entry -> {
          if (after == unbasedThrough() && after < end && history.stream().lost().isEmpty()) {
            history.schedule().onSearchedThrough(entry == null ? end : entry.ordinal() - 1);
          }
          if (entry == null && end < last) {
            oldestSeqAfter(end, found);
          } else {
            found.accept(entry == null ? seq : seqBefore(entry.ordinal()));
          }
        },
        lacking -> {
          if (history.lackOf(lacking) == HistoryPage.Outcome.GONE) {
            oldestSeqAfter(history.stream().lackingThrough(lacking), found);
          } else {
            scan.finish(BoardRefusals.stillCopying());
          }
        });
  }

  private static Answer gone(long seq) {
    return gone("the state at seq " + seq + " is no longer kept");
  }

  private static Answer goneAt(long millis) {
    return gone("the state as of " + Instant.ofEpochMilli(millis) + " is no longer kept");
  }

  private static Answer unlike(long seq) {
    return gone("the state at seq " + seq + " cannot be rebuilt with the hash that it had");
  }

  private static Answer gone(String what) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.GONE, what + "; the board's retention gives its oldestStateSeq");
  }
}
