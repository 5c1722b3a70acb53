package tessera.kept;

import static java.util.concurrent.TimeUnit.DAYS;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.board.history.HistoryPage;
import tessera.board.machine.SeqJumps;
import tessera.runtime.Clock;

/**
 * Finds out whether a board's history has all of a copy's, given that the board has the copy's last
 * edits. A survivor that was still copying its history has the state without them.
 *
 * <p>The board may lack the oldest edits if they are also older than its retention. The rest is
 * compared edit by edit, because a history can have holes, and equal hashes prove nothing. A later
 * try goes on where the last has stopped.
 */
final class HistoryCoverage {
  /** Sends a request to the board or to the copy. */
  interface Source {
    void ask(Request request, Consumer<Answer> answer);
  }

  private final CopySummary copy;
  private final Source own;
  private final Clock clock;
  private final long lastOrdinal;

  /** The copy has no edit up to this one that the board should have, and lacks. */
  private long coveredOrdinal;

  HistoryCoverage(CopySummary copy, long historyAfter, Source own, Clock clock) {
    this.copy = copy;
    this.own = own;
    this.clock = clock;
    CopySummary.Mark first = copy.lastEdits().isEmpty() ? null : copy.lastEdits().get(0);
    // Of an edit in a checkpoint, only the copy's history has the bytes. Without them it is
    // unproven.
    boolean isCompared = first == null || first.digest() != null;
    this.lastOrdinal =
        first == null ? 0 : copy.jumps().ordinalOf(first.seq()) - (isCompared ? 1 : 0);
    this.coveredOrdinal =
        Math.min(
            copy.jumps().ordinalOf(historyAfter), isCompared ? Long.MAX_VALUE : lastOrdinal - 1);
  }

  /** Runs exactly one of the two callbacks. */
  void check(Source board, Runnable covered, Runnable unproven) {
    if (coveredOrdinal >= lastOrdinal) {
      covered.run();
      return;
    }
    board.ask(
        new Request.Retention(copy.board(), 0),
        answer -> {
          if (answer instanceof Report.Retention retention) {
            skipExpired(retention, () -> readOn(board, covered, unproven));
          } else {
            unproven.run();
          }
        });
  }

  private void skipExpired(Report.Retention retention, Runnable then) {
    SeqJumps jumps = copy.jumps();
    long lastGone =
        Math.min(lastOrdinal, jumps.ordinalOf(jumps.lastSeqUpTo(retention.oldestSeq() - 1)));
    if (lastGone <= coveredOrdinal) {
      then.run();
      return;
    }
    long expiredMillis = clock.wallMillis() - DAYS.toMillis(retention.retainDays());
    own.ask(
        pageFrom(lastGone, 1),
        answer -> {
          if (eventsIn(answer).stream().anyMatch(edit -> edit.isSurelyBefore(expiredMillis))) {
            coveredOrdinal = lastGone;
          }
          then.run();
        });
  }

  private void readOn(Source board, Runnable covered, Runnable unproven) {
    if (coveredOrdinal >= lastOrdinal) {
      covered.run();
      return;
    }
    board.ask(
        pageFrom(coveredOrdinal + 1, lastOrdinal - coveredOrdinal),
        answer -> compare(eventsIn(answer), () -> readOn(board, covered, unproven), unproven));
  }

  private void compare(List<Event.Edit> ofBoard, Runnable then, Runnable unproven) {
    if (ofBoard.isEmpty()) {
      unproven.run();
      return;
    }
    own.ask(
        pageFrom(coveredOrdinal + 1, ofBoard.size()),
        answer -> {
          List<Event.Edit> ofCopy = eventsIn(answer);
          if (!ofCopy.isEmpty()
              && IntStream.range(0, ofCopy.size())
                  .allMatch(i -> CopySummary.Mark.of(ofCopy.get(i)).matches(ofBoard.get(i)))) {
            coveredOrdinal += ofCopy.size();
            then.run();
          } else {
            unproven.run();
          }
        });
  }

  private Request.History pageFrom(long ordinal, long count) {
    return new Request.History(
        copy.board(),
        copy.jumps().seqOf(ordinal) - 1,
        (int) Math.min(count, HistoryPage.MAX_EDITS));
  }

  private static List<Event.Edit> eventsIn(Answer answer) {
    return answer instanceof Answer.Edits page ? page.events() : List.of();
  }
}
