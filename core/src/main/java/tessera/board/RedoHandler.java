package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Fingerprint;
import tessera.api.Redo;
import tessera.api.Request;
import tessera.app.SizedState;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.ForkPoint;
import tessera.board.multiboard.PendingRequests;

/**
 * Puts back on an unedited board the edits that servers confirmed after they were declared lost.
 *
 * <p>They become ordinary edits of the present era, in their order and under their names. A message
 * with such edits takes effect only if nothing has been judged since it was made. The board thus
 * serves throughout, and a failure at any point leaves the remaining edits in their kept copy.
 */
record RedoHandler(Board board, PendingRequests requests, BoardAccount account, AppRegistry apps) {
  /** A message takes no further edit once it may add this much to the state. */
  private static final long MAX_GROWTH_BYTES = 1 << 20;

  /** A move's {@code at} is renewed at this age, long before it would expire. */
  private static final long MAX_AGE_MILLIS = 60_000;

  private static final Answer EDITED =
      new Answer.Invalid(
          Answer.Invalid.Reason.NOT_POSSIBLE, "the board has gone on with other edits");

  void serve(Redo request, Consumer<Answer> answer) {
    board.whenCurrent(answer, current -> serveNow(request, current));
  }

  private void serveNow(Redo request, Consumer<Answer> answer) {
    boolean isFit = board.canTakeEdits() && !board.isSealed();
    ForkPoint fork = board.machine().forkPoint();
    if (!isFit) {
      answer.accept(board.refusal());
    } else if (fork == null || (request instanceof Redo.Half && fork.leavesHalves())) {
      answer.accept(EDITED);
    } else if (request instanceof Redo.Offer offer && offer.eraSeq() == fork.eraSeq()) {
      take(offer, fork, answer);
    } else if (request instanceof Redo.Move move && fork.awaits(move.id())) {
      attempt(move, fork, answer);
    } else if (request instanceof Redo.LeaveHalves && !fork.leavesHalves()) {
      multicast(
          new BoardMessage.Redone(0, 0, board.timestamps(), 0, List.of(), null, 0, true, List.of()),
          answer);
    } else if (request instanceof Redo.Half half && fork.awaits(half.id())) {
      Event.Edit part = requireNonNull(fork.nextMove());
      multicast(
          List.of(part.withOps(translate(part, fork))),
          growthAfter(0, part),
          null,
          List.of(),
          answer);
    } else {
      answer.accept(report());
    }
  }

  private void attempt(Redo.Move move, ForkPoint fork, Consumer<Answer> answer) {
    long atMillis = board.machine().redoneMove().atMillis();
    if (presentMillis() - atMillis > MAX_AGE_MILLIS) {
      multicast(
          List.of(),
          0,
          fork.nextMove(),
          List.of(),
          given -> {
            if (board.isCreated() && board.machine().redoneMove().atMillis() > atMillis) {
              serveNow(move, answer);
            } else {
              answer.accept(given);
            }
          });
      return;
    }
    board.edit(
        new Request.Edit(
            move.id().subject(), move.id().client(), move.id().n(), atMillis, 0, move.parts()),
        unused -> answer.accept(report()));
  }

  private long presentMillis() {
    return Math.max(board.timestamps().timeMillis(), board.machine().lossMillis());
  }

  private void take(Redo.Offer offer, ForkPoint fork, Consumer<Answer> answer) {
    var edits = new ArrayList<Event.Edit>();
    long growth = 0;
    Event.Edit move = null;
    for (Event.Edit edit : offer.edits()) {
      if (edit.seq() != fork.reachedSeq() + edits.size() + 1) {
        continue;
      } else if (!isProven(edit, offer, fork) || growth > MAX_GROWTH_BYTES) {
        break;
      } else if (!edit.with().isEmpty()) {
        move = fork.awaits(edit.id()) ? null : edit;
        break;
      }
      edits.add(edit.withOps(translate(edit, fork)));
      growth = growthAfter(growth, edit);
    }
    List<BoardMessage.Testimony> news = newTestimonyIn(offer, fork);
    if (edits.isEmpty() && move == null && news.isEmpty()) {
      answer.accept(report());
    } else {
      multicast(edits, growth, move, news, answer);
    }
  }

  private long growthAfter(long earlier, Event.Edit edit) {
    return earlier
        + BoardAccount.OUTCOME_BYTES
        + (board.state() instanceof SizedState sized
            ? sized.growthBound(edit.opsJson(), sized.memoryBytes() + earlier)
            : 0);
  }

  /** A server that was cut off may have logged an edit which the majority then rejected. */
  private static boolean isProven(Event.Edit edit, Redo.Offer offer, ForkPoint fork) {
    return edit.seq() <= offer.safeSeq()
        || (offer.witness() != null && fork.isLoggedByMajority(edit, offer.witness()));
  }

  private static List<BoardMessage.Testimony> newTestimonyIn(Redo.Offer offer, ForkPoint fork) {
    Redo.Witness witness = offer.witness();
    if (witness == null) {
      return List.of();
    }
    List<Long> marks =
        offer.edits().stream()
            .filter(edit -> edit.seq() > Math.max(offer.safeSeq(), fork.reachedSeq()))
            .map(edit -> ForkPoint.markOf(edit, witness))
            .toList();
    var testimony = new BoardMessage.Testimony(witness.server(), marks);
    return fork.knows(testimony) ? List.of() : List.of(testimony);
  }

  private void multicast(
      List<Event.Edit> edits,
      long growth,
      Event.@Nullable Edit nextMove,
      List<BoardMessage.Testimony> testimonies,
      Consumer<Answer> answer) {
    long tick = board.machine().dedupTable().tick();
    multicast(
        new BoardMessage.Redone(
            board.seq(),
            tick,
            board.timestamps(),
            growth,
            edits,
            nextMove,
            presentMillis(),
            false,
            testimonies),
        answer);
  }

  private void multicast(BoardMessage.Redone message, Consumer<Answer> answer) {
    long growth = message.growthBytes();
    if (!requests.hasRoom() || !account.reserveNew(growth)) {
      answer.accept(BoardRefusals.noRoomToGrow());
      return;
    }
    requests.multicast(
        message,
        given -> {
          account.release(growth);
          answer.accept(given instanceof Answer.Reached ? report() : given);
        });
  }

  private byte[] translate(Event.Edit edit, ForkPoint fork) {
    byte[] ops = edit.opsJson();
    return fork.keepsVersion(apps.latestVersionNamedIn(board.app(), ops))
        ? ops
        : fork.translate(ops);
  }

  private Answer report() {
    ForkPoint fork = board.isCreated() ? board.machine().forkPoint() : null;
    if (fork == null) {
      return EDITED;
    }
    Event.Edit move = fork.nextMove();
    return new Answer.RedoPoint(
        fork.eraSeq(),
        fork.reachedSeq(),
        fork.doubtedHash(),
        move == null ? null : new Answer.RedoPoint.Move(move.id(), partOf(move, fork)));
  }

  /** The fingerprint is that of the client's own text, which it may send again. */
  private Request.Part partOf(Event.Edit move, ForkPoint fork) {
    return new Request.Part(
        board.name(), translate(move, fork), Fingerprint.ofPart(board.name(), move.opsJson()));
  }
}
