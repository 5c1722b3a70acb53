package tessera.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.board.multiboard.StepSender;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Reads a consistent cut of several boards. The read acts as an empty multi-board edit: it takes a
 * position in the global order, and each board is copied when it reaches that position.
 *
 * <p>The read changes nothing, so it needs no decider. A board may drop its fence at any time, in
 * which case the read is refused.
 */
final class MultiBoardRead {
  /**
   * The minimum timeout of a step, however soon the reader gives up. Moves queue behind a fence,
   * and releasing it requires its vote, so a vote that arrived after the timeout would leave the
   * fence in place.
   */
  private static final long STEP_NANOS = SECONDS.toNanos(1);

  /** How long an answer counts against the heap after it has gone to the gateway. */
  private static final long ENCODING_NANOS = SECONDS.toNanos(1);

  private final EditId id;
  private final StepSender stepSender;
  private final TimeoutQueue deadlines;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private final List<String> boards;
  private final Map<String, Long> votes = new TreeMap<>();
  private final Map<String, Event.Snapshot> copies = new TreeMap<>();
  private final TimeoutQueue.Deadline deadline;
  private final CutRoom room;
  private final CutRoom.Share share;
  private boolean hasFailed;

  /** Prepares a read, with an id that no other read or edit has. */
  MultiBoardRead(
      EditId id,
      List<String> boards,
      StepSender stepSender,
      TimeoutQueue deadlines,
      long deadlineNanos,
      CutRoom room,
      Consumer<Answer> answer) {
    this.id = id;
    this.boards = boards;
    this.stepSender = stepSender;
    this.deadlines = deadlines;
    this.deadlineNanos = deadlineNanos;
    this.room = room;
    this.share = room.newShare();
    this.answer = answer;
    this.deadline =
        deadlines.at(
            deadlineNanos,
            () -> fail(RoutingRefusals.noMajority("not all of " + boards + " answered in time")));
  }

  void begin() {
    boards.forEach(
        board -> send(new MultiBoardStep.Fence(board, id), given -> onVote(board, given)));
  }

  private void onVote(String board, Answer given) {
    if (!(given instanceof Answer.Voted voted)) {
      fail(whyNot(board, given));
    } else if (hasFailed) {
      release(board, voted.timestamp());
    } else {
      votes.put(board, voted.timestamp());
      if (votes.size() == boards.size()) {
        askForCopies();
      }
    }
  }

  private void askForCopies() {
    Answer refusal = share.expect(boards);
    if (refusal != null) {
      fail(refusal);
      return;
    }
    long timestamp = Collections.max(votes.values());
    votes.forEach(
        (board, vote) ->
            send(
                new MultiBoardStep.Commit(board, id, vote, timestamp),
                copy -> onCopy(board, copy)));
  }

  private void onCopy(String board, Answer given) {
    if (!(given instanceof Answer.Found found)) {
      fail(whyNot(board, given));
      return;
    }
    room.noteSize(board, found.snapshot().stateJson().length);
    if (!hasFailed) {
      keep(board, found.snapshot());
    }
  }

  private void keep(String board, Event.Snapshot copy) {
    copies.put(board, copy);
    Answer refusal = share.add(copy.stateJson().length);
    if (refusal != null) {
      fail(refusal);
    } else if (copies.size() == boards.size()) {
      deadline.cancel();
      var cut =
          new Answer.Cut(boards.stream().map(each -> requireNonNull(copies.get(each))).toList());
      if (share.isLarge()) {
        deadlines.after(ENCODING_NANOS, share::release);
      }
      dropCopies();
      answer.accept(cut);
    }
  }

  private void dropCopies() {
    copies.clear();
    share.endTurn();
  }

  private void fail(Answer why) {
    if (!hasFailed) {
      hasFailed = true;
      deadline.cancel();
      dropCopies();
      share.release();
      votes.forEach(this::release);
      answer.accept(why);
    }
  }

  private static Answer whyNot(String board, Answer given) {
    boolean isTelling = given instanceof Answer.Refused || given instanceof Answer.Invalid;
    return isTelling
        ? given
        : RoutingRefusals.noMajority("board " + board + " did not answer in time");
  }

  private void release(String board, long vote) {
    stepSender.send(new MultiBoardStep.Release(board, id, vote, 0), STEP_NANOS, unused -> {});
  }

  private void send(MultiBoardStep step, Consumer<Answer> given) {
    stepSender.send(step, Math.max(STEP_NANOS, deadlineNanos - deadlines.nanos()), given);
  }
}
