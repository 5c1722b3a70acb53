package tessera.board;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.group.Group;

/** Answers reads of a board's state and of its history. */
final class Reads {
  /** Beyond this many reads that wait for the group or the disk, new ones are refused. */
  static final int MAX_WAITING = 4_096;

  private final Board board;
  private final History history;
  private final Counters counters;
  private final Map<Long, Consumer<Answer>> waiting = new LinkedHashMap<>();
  private long lastId;

  Reads(Board board, History history, Counters counters) {
    this.board = board;
    this.history = history;
    this.counters = counters;
  }

  void read(Request.Read read, Consumer<Answer> answer) {
    Group group = board.group();
    if (read.atLeast().isPresent()) {
      boolean farEnough = board.seq() >= read.atLeast().getAsLong();
      answer.accept(farEnough ? new Answer.Found(board.toEvent()) : board.refusal());
    } else if (board.isStalled()) {
      answer.accept(Refusals.noMajority(group));
    } else if (admit(answer)) {
      long id = lastId;
      group.afterBarrier(
          () -> finish(id, board.canAnswer() ? new Answer.Found(board.toEvent()) : board.refusal()),
          () -> finish(id, Refusals.noMajority(group)));
    }
  }

  /**
   * A client looks for an expired edit in the history, so a page that ends early only because this
   * replica lags would mislead it. Such a page waits for a barrier, where one can be had.
   */
  void history(Request.History request, Consumer<Answer> answer) {
    if (!admit(answer)) {
      return;
    }
    long id = lastId;
    if (board.seq() - request.after() >= request.limit() || board.isStalled()) {
      readPage(id, request, false);
    } else {
      board
          .group()
          .afterBarrier(() -> readPage(id, request, true), () -> readPage(id, request, false));
    }
  }

  private void readPage(long id, Request.History request, boolean current) {
    long count = Math.min(request.limit(), board.seq() - request.after());
    if (!board.canAnswer() || (count < 0 && !current)) {
      finish(id, board.refusal());
    } else if (count <= 0) {
      finish(id, new Answer.Edits(List.of()));
    } else {
      history.read(
          board.name(),
          request.after(),
          count,
          events -> {
            if (!board.canAnswer()) {
              finish(id, board.refusal());
            } else {
              finish(id, events.isEmpty() ? gone(request) : new Answer.Edits(events));
            }
          });
    }
  }

  void close() {
    List.copyOf(waiting.keySet()).forEach(id -> finish(id, Refusals.closed()));
  }

  /** Files the read under {@link #lastId}, or refuses it. */
  private boolean admit(Consumer<Answer> answer) {
    if (waiting.size() >= MAX_WAITING) {
      counters.overloads().increment();
      answer.accept(Refusals.overloaded("too many reads await this board"));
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

  private static Answer gone(Request.History request) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.GONE,
        "edit " + (request.after() + 1) + " is no longer kept; read the board instead");
  }
}
