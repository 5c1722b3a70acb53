package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.board.history.BoardCounters;
import tessera.board.history.EditHistory;
import tessera.board.history.HistoryPage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.TimestampQueue;
import tessera.runtime.Clock;

/** Answers reads of a board's state and of its history. */
final class ReadHandler {
  /** Beyond this many reads that wait for the group or the disk, new ones are refused. */
  static final int MAX_WAITING = 4_096;

  /** A request that has waited this long for its turn to read the history is refused. */
  private static final long HISTORY_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** A read that waits for the holds that were made up to the given logical time. */
  private record BehindHolds(
      long id, long clock, boolean evenIfSealed, Consumer<Consumer<Answer>> then) {}

  /** Who reads a page of history. Backups and peers get its bases. */
  private enum Reader {
    CLIENT,
    /** It yields to all others. */
    FEED,
    BACKUP,
    PEER,
    COPIER;

    boolean isPeer() {
      return this == PEER || this == COPIER;
    }
  }

  private final Board board;
  private final EditHistory history;
  private final Clock clock;
  private final BoardCounters counters;
  private final Map<Long, Consumer<Answer>> waiting = new LinkedHashMap<>();
  private final ArrayDeque<BehindHolds> behindHolds = new ArrayDeque<>(0);
  private List<Runnable> awaitingShow = List.of();
  private long lastId;

  ReadHandler(Board board, EditHistory history, Clock clock, BoardCounters counters) {
    this.clock = clock;
    this.board = board;
    this.history = history;
    this.counters = counters;
  }

  void read(Request.Read read, Consumer<Answer> answer) {
    if (read.atLeast().isEmpty()) {
      whenCurrent(answer, this::show);
    } else {
      showAtLeast(read.atLeast().getAsLong(), answer);
    }
  }

  void showAtLeast(long seq, Consumer<Answer> answer) {
    if (board.seq() < seq) {
      answer.accept(board.refusal());
    } else if (board.mayShowNow()) {
      answer.accept(board.show());
    } else if (admit(answer)) {
      long id = lastId;
      show(result -> finish(id, result));
    }
  }

  /** Answers an admitted read with the present state or, if it must wait, with a later one. */
  void show(Consumer<Answer> answer) {
    if (board.mayShowNow()) {
      answer.accept(board.show());
      return;
    }
    long seq = board.seq();
    boolean wasSealed = board.isSealed();
    if (awaitingShow.isEmpty()) {
      awaitingShow = new ArrayList<>();
    }
    awaitingShow.add(
        () ->
            answer.accept(
                board.canAnswer() && board.isSealed() == wasSealed && board.seq() >= seq
                    ? board.show()
                    : board.refusal()));
  }

  void onTurnToShow() {
    List<Runnable> due = awaitingShow;
    awaitingShow = List.of();
    due.forEach(Runnable::run);
  }

  /**
   * Runs {@code then} once this replica reflects everything that was confirmed, or shown on any
   * board, before the call. A move that another board has shown is at least held here, so after the
   * barrier the read waits for the holds that exist at that point.
   */
  void whenCurrent(Consumer<Answer> answer, Consumer<Consumer<Answer>> then) {
    whenCurrent(false, answer, then);
  }

  void whenCurrentEvenIfSealed(Consumer<Answer> answer, Consumer<Consumer<Answer>> then) {
    whenCurrent(true, answer, then);
  }

  private void whenCurrent(
      boolean evenIfSealed, Consumer<Answer> answer, Consumer<Consumer<Answer>> then) {
    Answer refusal = whyNotCurrent(evenIfSealed);
    if (refusal != null) {
      answer.accept(refusal);
    } else if (admit(answer)) {
      long id = lastId;
      board
          .group()
          .afterBarrier(
              () -> {
                long now = board.machine().timestampQueue().clock();
                behindHolds.add(new BehindHolds(id, now, evenIfSealed, then));
                reconsider();
                if (!behindHolds.isEmpty()) {
                  counters.readsBehindHolds().increment();
                  board.group().onObserved();
                }
              },
              () -> finish(id, BoardRefusals.noMajority(board.group())));
    }
  }

  /**
   * Releases the reads whose holds have ended, or refuses all of them if the board cannot serve
   * linearizable reads.
   */
  void reconsider() {
    while (!behindHolds.isEmpty()) {
      // Accessing the board may deliver deferred messages, which calls this method
      // again. So the queue is read only afterwards, and may be empty by then.
      Answer toAll = whyNotCurrent(true);
      BehindHolds read = behindHolds.peekFirst();
      Answer refusal = read != null && isShutOut(read.evenIfSealed()) ? board.refusal() : toAll;
      if (read == null || (refusal == null && isHeldUp(read))) {
        return;
      }
      behindHolds.removeFirst();
      if (refusal != null) {
        finish(read.id(), refusal);
      } else {
        read.then().accept(result -> finish(read.id(), result));
      }
    }
  }

  boolean awaitHolds() {
    return !behindHolds.isEmpty();
  }

  private boolean isHeldUp(BehindHolds read) {
    TimestampQueue timestampQueue = board.machine().timestampQueue();
    return timestampQueue.pending().limit(1).anyMatch(prepared -> prepared.vote() <= read.clock());
  }

  private boolean isShutOut(boolean evenIfSealed) {
    return board.isSealed() && !evenIfSealed;
  }

  private @Nullable Answer whyNotCurrent(boolean evenIfSealed) {
    if (!board.canTakeEdits() || isShutOut(evenIfSealed)) {
      return board.refusal();
    }
    return board.isInDoubt() ? BoardRefusals.inDoubt(board.name()) : null;
  }

  /**
   * Reads a page of history. A client searches the history for an expired edit, so a page that ends
   * early only because this replica lags would mislead it. Such a page waits for a read barrier, if
   * one is available. An empty page means the end, and is never given without one.
   */
  void history(Request.History request, Consumer<Answer> answer) {
    history(request, Reader.CLIENT, answer);
  }

  void shareHistory(Request.HistoryCopy request, Consumer<Answer> answer) {
    history(request.page(), request.isPacked() ? Reader.COPIER : Reader.PEER, answer);
  }

  void historyForFeed(Request.History request, Consumer<Answer> answer) {
    history(request, Reader.FEED, answer);
  }

  void historyForBackup(Request.History request, Consumer<Answer> answer) {
    history(request, Reader.BACKUP, answer);
  }

  private void history(Request.History request, Reader reader, Consumer<Answer> answer) {
    if (!admit(answer)) {
      return;
    }
    long id = lastId;
    if (editsAfter(history.jumps().skipGapsAfter(request.after())) >= request.limit()
        || board.isStalled()) {
      readPage(id, request, reader, false);
    } else {
      board
          .group()
          .afterBarrier(
              () -> readPage(id, request, reader, true),
              () -> readPage(id, request, reader, false));
    }
  }

  private void readPage(long id, Request.History request, Reader reader, boolean current) {
    boolean canAnswer = board.canAnswer();
    boolean mayRead = canAnswer || mayGiveEdits(reader);
    long after = history.jumps().skipGapsAfter(request.after());
    long count = Math.min(request.limit(), editsAfter(after));
    if (canAnswer && history.jumps().isInGap(after)) {
      finish(id, Answer.Invalid.inGap(history.jumps().lastSeqUpTo(after)));
    } else if (!mayRead || (count <= 0 && !(current && canAnswer))) {
      finish(id, board.refusal());
    } else if (request.after() > board.seq() && !reader.isPeer()) {
      finish(id, Answer.Invalid.aheadOf(board.seq()));
    } else if (count <= 0) {
      finish(id, new Answer.Edits(List.of()));
    } else if (history.isCrowded()) {
      refusePage(id);
    } else {
      long deadlineNanos = clock.nanos() + HISTORY_PATIENCE_NANOS;
      history.read(
          board.name(),
          after,
          count,
          reader == Reader.FEED,
          reader == Reader.COPIER,
          () -> {
            if (clock.nanos() > deadlineNanos) {
              refusePage(id);
            }
            return waiting.containsKey(id);
          },
          page ->
              finish(
                  id,
                  (canAnswer && board.canAnswer())
                          || (page.outcome() == HistoryPage.Outcome.FOUND && mayGiveEdits(reader))
                      ? answerOf(page, request, after, reader, current)
                      : board.refusal()));
    }
  }

  /** A replica that is catching up gives a copier the edits that it has, and tells of no lack. */
  private boolean mayGiveEdits(Reader reader) {
    return reader == Reader.COPIER && board.hasSoundHistory();
  }

  private Answer answerOf(
      HistoryPage page, Request.History request, long after, Reader reader, boolean current) {
    if (page.packed() != null) {
      return page.packed();
    }
    return switch (page.outcome()) {
      case FOUND ->
          reader == Reader.CLIENT || reader == Reader.FEED
              ? new Answer.Edits(page.events(), Map.of(), nextAfter(page, current))
              : new Answer.Edits(page.events(), page.bases(), Answer.Edits.END);
      case GONE ->
          reader.isPeer()
              ? history.lackAfter(after)
              : history.gapAfter(request.after(), history.jumps().ordinalOf(board.seq()));
      case MISSING ->
          reader.isPeer() && history.isSureToLackAfter(history.jumps().ordinalOf(after))
              ? history.lackAfter(after)
              : BoardRefusals.stillCopying();
      case UNREADABLE -> BoardRefusals.overloaded("this server cannot read the history just now");
    };
  }

  private long nextAfter(HistoryPage page, boolean current) {
    long last = page.events().get(page.events().size() - 1).seq();
    boolean isEnd = current && history.jumps().skipGapsAfter(last) >= board.seq();
    return isEnd || !history.servesPast() ? Answer.Edits.END : last;
  }

  /** Counts the edits that follow this {@code seq} without a gap. */
  private long editsAfter(long seq) {
    return Math.min(board.seq(), history.jumps().nextGapFrom(seq)) - seq;
  }

  private void refusePage(long id) {
    counters.overloads().increment();
    finish(id, BoardRefusals.overloaded("too many reads of history await this server"));
  }

  void close() {
    List.copyOf(waiting.keySet()).forEach(id -> finish(id, BoardRefusals.closed()));
  }

  /** Registers the read under {@link #lastId}, or refuses it. */
  private boolean admit(Consumer<Answer> answer) {
    if (waiting.size() >= MAX_WAITING) {
      counters.overloads().increment();
      answer.accept(BoardRefusals.overloaded("too many reads await this board"));
      return false;
    }
    waiting.put(++lastId, answer);
    return true;
  }

  private void finish(long id, Answer result) {
    Consumer<Answer> answer = waiting.remove(id);
    if (answer != null) {
      answer.accept(result);
    }
  }
}
