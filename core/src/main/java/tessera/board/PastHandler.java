package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.DiffingApp;
import tessera.board.history.FilteredPage;
import tessera.board.history.HistoryScan;
import tessera.board.history.PastState;
import tessera.board.history.PeerHistory;
import tessera.board.machine.BoardRefusals;
import tessera.group.api.Holding;

/** Answers the questions about one board's past. */
record PastHandler(Board board, ReadHandler reads, BoardResources resources) {
  /** A filter then returns what it has found, and says where to go on. */
  private static final long FILTER_NANOS = SECONDS.toNanos(1);

  void serve(PastRequest request, Consumer<Answer> answer) {
    if (request instanceof PastRequest.AtSeq at && at.seq() <= board.seq()) {
      atSeq(at, answer);
    } else if (request instanceof PastRequest.AtSeq at) {
      whenCurrent(answer, () -> atSeq(at, answer));
    } else if (request instanceof PastRequest.AsOf asOf) {
      whenCurrent(answer, () -> asOf(asOf, answer));
    } else if (request instanceof PastRequest.Filter filter && filter.after() == PastRequest.OPEN) {
      ifOldestIsHere(answer, () -> whenCurrent(answer, () -> filter(filter, answer)));
    } else if (request instanceof PastRequest.Filter filter) {
      whenCurrent(answer, () -> filter(filter, answer));
    } else if (request instanceof PastRequest.WithBases page) {
      reads.historyForBackup(page.asHistory(), answer);
    } else if (request instanceof PastRequest.Present) {
      var read = new Request.Read(request.board(), OptionalLong.empty());
      board.queries().read(read, given -> answer.accept(asPast(given)));
    } else if (request instanceof PastRequest.Reach reach) {
      Consumer<Answer> reported = given -> addOldestState(reach, given, answer);
      ifOldestIsHere(answer, () -> board.queries().retention(reach.asRetention(), reported));
    } else {
      oldest((PastRequest.Oldest) request, answer);
    }
  }

  private void oldest(PastRequest.Oldest request, Consumer<Answer> answer) {
    long from = Math.max(0, request.fromSeq());
    serve(
        new PastRequest.AtSeq(request.board(), from),
        given -> {
          if (given instanceof Answer.Invalid it && it.reason() == Answer.Invalid.Reason.GONE) {
            ifOldestIsHere(
                answer,
                () -> search(request, past -> past.oldestSeq(from + 1, past::atSeq), answer));
          } else {
            answer.accept(given);
          }
        });
  }

  /**
   * Guards a request that begins with the oldest edit. A refusal passes it on to the next member,
   * so the one whose history reaches back farthest answers it.
   */
  private void ifOldestIsHere(Consumer<Answer> answer, Runnable action) {
    new PeerHistory(board, board.editHistory())
        .judgeOlderEdits(
            verdict -> {
              if (!board.canAnswer()) {
                answer.accept(board.refusal());
              } else if (verdict == PeerHistory.Verdict.OVER) {
                action.run();
              } else {
                answer.accept(BoardRefusals.lacksOldestEdits());
              }
            });
  }

  /** Unlike a read of the present, this need not wait for the board's holds. */
  private void whenCurrent(Consumer<Answer> answer, Runnable action) {
    if (board.canTakeEdits()) {
      new VersionBarrier(board, resources.apps()).await(answer, action);
    } else {
      answer.accept(board.refusal());
    }
  }

  private void atSeq(PastRequest.AtSeq request, Consumer<Answer> answer) {
    if (request.seq() > board.seq()) {
      answer.accept(notPossible("that state is in the future: the board is at seq " + board.seq()));
    } else {
      search(request, past -> past.atSeq(request.seq()), answer);
    }
  }

  private void asOf(PastRequest.AsOf request, Consumer<Answer> answer) {
    long boardMillis = board.machine().content().timeMillis();
    long nowMillis =
        Math.max(boardMillis, Math.max(resources.clock().wallMillis(), board.agreedWallMillis()));
    if (request.millis() > nowMillis + TimeFence.CLOCK_TOLERANCE_MILLIS) {
      answer.accept(
          notPossible(
              "that time is in the future: it is now " + nowMillis + " in Unix milliseconds"));
      return;
    }
    long restoreMillis = board.machine().restoreMillis();
    Runnable find =
        () ->
            search(
                request,
                past -> past.asOf(request.millis(), unchangedSinceMillis(), restoreMillis),
                answer);
    if (board.editHistory().lacksTimeOfLastEdit(board.seq()) && !isAsRestored()) {
      // Only the board's time dates its state, and a fence would make that later.
      long leadMillis = Math.max(0, request.millis() + 1 - nowMillis);
      if (leadMillis > 0) {
        resources
            .clock()
            .timer(() -> serve(request, answer))
            .setAfter(MILLISECONDS.toNanos(leadMillis));
      } else {
        find.run();
      }
    } else {
      board.queries().timeFence().pass(request.millis(), answer, find);
    }
  }

  private boolean isAsRestored() {
    return board.machine().restoreMillis() != 0 && board.editHistory().isAsRestored();
  }

  private long unchangedSinceMillis() {
    long restoreMillis = board.machine().restoreMillis();
    return isAsRestored()
        ? restoreMillis
        : Math.max(board.machine().content().timeMillis(), restoreMillis);
  }

  private void search(PastRequest request, Consumer<PastState> start, Consumer<Answer> answer) {
    resources.slowReads().serve(board, request, scan -> start.accept(pastOn(scan)), answer);
  }

  private PastState pastOn(HistoryScan scan) {
    return new PastState(
        board, app().name(), scan, () -> board.canAnswer() ? board.showAtOnce() : board.refusal());
  }

  private App app() {
    return board.machine().content().app();
  }

  private Answer asPast(Answer read) {
    if (!(read instanceof Answer.Found found)) {
      return read;
    }
    Event.Snapshot now = found.snapshot();
    return new Answer.Past(now.board(), board.app(), now.seq(), now.hash(), 0, now.stateJson());
  }

  /**
   * The rest of the report is of use even if the history cannot be read. But a stand-in may lack it
   * for hours, and leaves the answer to a member that has it.
   */
  private void addOldestState(PastRequest request, Answer given, Consumer<Answer> answer) {
    if (given instanceof Report.Retention report) {
      resources
          .slowReads()
          .serve(
              board,
              request,
              scan -> pastOn(scan).oldestSeq(0, seq -> scan.finish(report.withStatesFrom(seq))),
              found ->
                  answer.accept(
                      found instanceof Report.Retention || isPeerBetter() ? found : report));
    } else {
      answer.accept(given);
    }
  }

  private boolean isPeerBetter() {
    return board.editHistory().isIncomplete()
        && !board.group().serversThatAre(Holding.WHOLE).isEmpty();
  }

  private void filter(PastRequest.Filter filter, Consumer<Answer> answer) {
    if (filter.after() > board.seq()) {
      answer.accept(Answer.Invalid.aheadOf(board.seq()));
      return;
    } else if (!filter.item().isEmpty() && !(app() instanceof DiffingApp)) {
      answer.accept(notPossible("this board's app cannot tell which edits touch an item"));
      return;
    }
    Predicate<byte[]> touches;
    try {
      touches = filter.item().isEmpty() ? ops -> true : ((DiffingApp) app()).touches(filter.item());
    } catch (BadInputException e) {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "\"item\": " + e.getMessage()));
      return;
    }
    long endNanos = resources.clock().nanos() + FILTER_NANOS;
    BooleanSupplier hasTime = () -> resources.clock().nanos() < endNanos;
    resources
        .slowReads()
        .serve(
            board,
            filter,
            scan -> new FilteredPage(filter, touches, board.seq(), scan, hasTime).collect(),
            answer);
  }

  private static Answer notPossible(String why) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }
}
