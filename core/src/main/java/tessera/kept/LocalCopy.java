package tessera.kept;

import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.history.HistoryPage;
import tessera.board.history.KeptHistory;
import tessera.group.api.SetAsideCopy;

/** A kept copy on this lane's disk. */
final class LocalCopy {
  private static final int FAILURES_OF_UNREADABLE = 3;

  final String name;
  final SetAsideCopy copy;
  final KeptHistory history;

  /** Is null until the copy has been read through. */
  @Nullable CopySummary summary;

  /** Whether the next replay is to replace the summary, and begin a {@link RedundancyCheck}. */
  boolean isUnexamined = true;

  long examinedNanos;

  /** Counts the replays in a row that have failed to read it through. */
  int failures;

  /** Whether a server that was offered it has found that its board has all of it. */
  boolean isCovered;

  LocalCopy(String name, SetAsideCopy copy, KeptHistory history) {
    this.name = name;
    this.copy = copy;
    this.history = history;
  }

  long historyAfter(CopySummary known) {
    return history.after(known.jumps(), known.checkpointSeq());
  }

  /** Returns the first page that the copy can lend, or null if it has none of those edits. */
  Request.@Nullable History pageFor(Command.BorrowEdits borrow) {
    CopySummary known = summary;
    if (known == null) {
      return null;
    }
    long shared = known.provenance().sharedWith(borrow.origin(), EraId.parse(borrow.era()));
    long after = Math.max(borrow.after(), historyAfter(known));
    long count = Math.min(Math.min(borrow.last(), shared) - after, HistoryPage.MAX_EDITS);
    return count > 0 ? new Request.History(name, after, (int) count) : null;
  }

  /** A replica that restarted before it knew its first message to be safe had no name. */
  String original() {
    return copy.name().isEmpty() && summary != null ? summary.board() : copy.name();
  }

  /** Returns how much of the copy this disk is known to have. */
  Report.CopyHeld atLeast() {
    CopySummary known = summary;
    if (known == null || !history.isChecked()) {
      return Report.CopyHeld.nothing(false);
    }
    long logBytes = known.isReadWhole() && copy.wasIntact() ? Long.MAX_VALUE : known.logBytes();
    return new Report.CopyHeld(false, logBytes, historyAfter(known));
  }

  /** Returns how much it may have, counting what cannot be read just now. */
  Report.CopyHeld atMost() {
    CopySummary known = summary;
    if (known == null) {
      return new Report.CopyHeld(false, Long.MAX_VALUE, 0);
    }
    long logBytes = known.isReadWhole() && !copy.wasIntact() ? known.logBytes() : Long.MAX_VALUE;
    boolean isHistoryKnown = history.isChecked() && !history.mayHaveUnread();
    return new Report.CopyHeld(false, logBytes, isHistoryKnown ? historyAfter(known) : 0);
  }

  @Nullable String note(boolean isReaderStuck) {
    if (summary == null) {
      return isReaderStuck || failures >= FAILURES_OF_UNREADABLE
          ? Report.KeptCopy.UNREADABLE
          : null;
    }
    return isCovered && copy.isInPlace() ? Report.KeptCopy.REDUNDANT : null;
  }

  Report.KeptCopy describe(ServerId self) {
    CopySummary known = summary;
    return new Report.KeptCopy(
        name,
        original(),
        self,
        known == null ? "" : known.app(),
        known == null ? null : known.seq(),
        known == null ? null : historyAfter(known),
        copy.bytes(),
        copy.isInPlace() ? null : copy.wallMillis());
  }
}
