package tessera.control.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Report.Tally;
import tessera.api.Request;
import tessera.board.history.HistoryPage;
import tessera.board.machine.MoveTally;

/**
 * Goes backwards through the edits of some runs of a board's {@link Tally}, reading its history as
 * needed. It knows the count and the checksum of the edits that it has yet to pass.
 */
final class MoveCursor {
  private static final int FIRST_WINDOW = 4;

  /** One board's part of a multi-board edit. */
  record Share(EditId id, String board, long seq, List<String> with) {}

  private final BoardCaller caller;
  private final String board;
  private final String partner;

  // Both have the newest last.
  private final ArrayDeque<Tally.Span> unread = new ArrayDeque<>();
  private final ArrayDeque<Share> fetched = new ArrayDeque<>();

  private long count;
  private long sum;
  private int window = FIRST_WINDOW;
  private int widestWindow = HistoryPage.MAX_EDITS;

  MoveCursor(BoardCaller caller, String board, String partner, List<Tally.Run> runs) {
    this.caller = caller;
    this.board = board;
    this.partner = partner;
    for (Tally.Run run : runs) {
      count += run.count();
      sum += run.sum();
      unread.addAll(run.spans());
    }
  }

  long count() {
    return count;
  }

  boolean hasSameEditsLeftAs(MoveCursor other) {
    return sum == other.sum;
  }

  boolean isExhausted() {
    return fetched.isEmpty() && unread.isEmpty();
  }

  boolean needsFetch() {
    return fetched.isEmpty();
  }

  Share next() {
    Share share = fetched.removeLast();
    count--;
    sum -= MoveTally.hashOf(share.id());
    return share;
  }

  /** Reads the next window of the history, which may have none of the edits, or says why not. */
  void fetch(Runnable done, Consumer<String> failed) {
    Tally.Span span = unread.getLast();
    long start = Math.max(span.after(), span.last() - window);
    read(
        start,
        span.last(),
        new ArrayList<>(),
        shares -> {
          fetched.addAll(shares);
          unread.removeLast();
          if (start > span.after()) {
            unread.add(new Tally.Span(span.after(), start));
          }
          window = Math.min(widestWindow, 4 * window);
          done.run();
        },
        failure -> {
          if (!(failure instanceof Answer.Invalid invalid && invalid.isGoneHere())) {
            failed.accept("the history of " + board + " could not be read");
          } else if (window == 1) {
            failed.accept("the history of " + board + " is no longer kept");
          } else {
            // The window may only have reached too far back.
            widestWindow = window / 2;
            window = widestWindow;
            fetch(done, failed);
          }
        });
  }

  private void read(
      long after,
      long last,
      List<Share> shares,
      Consumer<List<Share>> done,
      Consumer<Answer> failed) {
    if (after >= last) {
      done.accept(shares);
      return;
    }
    caller.call(
        board,
        new Request.History(board, after, (int) (last - after)),
        given -> {
          if (!(given instanceof Answer.Edits page) || page.events().isEmpty()) {
            failed.accept(given);
            return;
          }
          for (Event.Edit edit : page.events()) {
            if (edit.with().contains(partner)) {
              var id = new EditId(edit.subject(), edit.client(), edit.n());
              shares.add(new Share(id, board, edit.seq(), edit.with()));
            }
          }
          read(page.events().get(page.events().size() - 1).seq(), last, shares, done, failed);
        });
  }
}
