package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Redo;
import tessera.api.Request;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.control.recovery.PairComparison;
import tessera.discovery.BoardResolver;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.routing.Router;
import tessera.routing.TimeoutQueue;

/**
 * Offers a kept copy's edits to its board, which redoes them if nobody has edited it since the
 * accepted loss. A move is redone only when it is next on each of its boards, and then by the usual
 * commit, so it is never halved. If another board has its part already, this one's is redone alone.
 *
 * <p>The board says where to go on, so nothing is stored here, and several copies may offer at
 * once. The copy stays as it is.
 */
record RedoOffers(
    ServerId self,
    BoardResolver resolver,
    Router router,
    TimeoutQueue deadlines,
    IntSupplier format,
    DeliveredSeqs delivered) {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The pause between tries doubles for as long as the board gets no further. */
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_PAUSE_NANOS = MINUTES.toNanos(10);
  private static final Answer NOT_YET = new Answer.Unknown("the board has yet to go on");
  private static final int MAX_EDITS = 256;

  /** A quarter of what a group orders as one message. */
  private static final int MAX_OPS_BYTES = 128 << 10;

  /** Goes on until the board can take nothing more from the copy, or either of them is gone. */
  void begin(GroupId group, CopySummary copy, HistoryCoverage.Source own, BooleanSupplier isKept) {
    if (!copy.lastEdits().isEmpty()) {
      new Offering(this, group, copy.withoutEdits(), own, isKept).attempt();
    }
  }

  private static final class Offering {
    private final RedoOffers offers;
    private final GroupId group;
    private final CopySummary copy;
    private final HistoryCoverage.Source own;
    private final BooleanSupplier isKept;

    /** The moves that another board was just found to have. */
    private final Set<EditId> halves = new HashSet<>();

    private long reachedSeq = -1;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    Offering(
        RedoOffers offers,
        GroupId group,
        CopySummary copy,
        HistoryCoverage.Source own,
        BooleanSupplier isKept) {
      this.isKept = isKept;
      this.offers = offers;
      this.group = group;
      this.copy = copy;
      this.own = own;
    }

    void attempt() {
      if (!isKept.getAsBoolean()) {
        return;
      }
      if (offers.format.getAsInt() < Formats.REDONE_EDITS) {
        tryAgainLater();
      } else {
        ask(new Redo.Query(copy.board()), this::goOnFrom);
      }
    }

    private void goOnFrom(Answer.RedoPoint point) {
      if (point.reachedSeq() != reachedSeq) {
        reachedSeq = point.reachedSeq();
        pauseNanos = FIRST_PAUSE_NANOS;
      }
      if (reachedSeq >= Math.min(copy.seq(), copy.jumps().nextGapFrom(reachedSeq))) {
        return;
      }
      long after = point.hash() == null ? reachedSeq : reachedSeq - 1;
      own.ask(
          new Request.History(copy.board(), after, MAX_EDITS),
          answer -> {
            if (answer instanceof Answer.Edits page) {
              onPage(point, after, page.events());
            } else {
              onFailure(answer);
            }
          });
    }

    /** Gives up if the copy does not go on from the board's last edit of that era. */
    private void onPage(Answer.RedoPoint point, long after, List<Event.Edit> page) {
      if (page.isEmpty() || page.get(0).seq() != after + 1) {
        return;
      }
      Event.Edit first = page.get(0);
      if (point.hash() != null) {
        if (first.hash().equals(point.hash())) {
          goOnFrom(new Answer.RedoPoint(point.eraSeq(), reachedSeq, null, point.move()));
        }
      } else if (point.move() == null) {
        offer(point, batchOf(page));
      } else if (halves.remove(first.id())) {
        ask(new Redo.Half(copy.board(), first.id()), this::goOnIfFurther);
      } else if (point.move().id().equals(first.id())) {
        Stream<String> boards = Stream.concat(Stream.of(copy.board()), first.with().stream());
        gatherParts(first.id(), boards.sorted().toList(), new ArrayList<>());
      }
    }

    private static List<Event.Edit> batchOf(List<Event.Edit> page) {
      int count = 1;
      long bytes = page.get(0).opsJson().length;
      for (; count < page.size() && page.get(count - 1).with().isEmpty(); count++) {
        bytes += page.get(count).opsJson().length;
        if (bytes > MAX_OPS_BYTES) {
          break;
        }
      }
      return page.subList(0, count);
    }

    private void offer(Answer.RedoPoint point, List<Event.Edit> edits) {
      Roster roster = copy.roster();
      Redo.Witness witness =
          roster.contains(offers.self)
              ? new Redo.Witness(offers.self, roster.epoch(), roster.majority())
              : null;
      ask(
          new Redo.Offer(
              copy.board(),
              point.eraSeq(),
              edits,
              offers.delivered.safeSeqOf(group, copy),
              witness),
          next -> {
            if (next.move() != null) {
              goOnFrom(next);
            } else {
              goOnIfFurther(next);
            }
          });
    }

    private void gatherParts(EditId move, List<String> boards, List<Request.Part> parts) {
      if (parts.size() == boards.size()) {
        ask(new Redo.Move(boards.get(0), move, parts), unused -> tryAgainLater());
        return;
      }
      String board = boards.get(parts.size());
      call(
          board,
          new Redo.Query(board),
          answer -> {
            if (answer instanceof Answer.RedoPoint point
                && point.move() != null
                && point.move().id().equals(move)) {
              parts.add(point.move().part());
              gatherParts(move, boards, parts);
            } else if (board.equals(copy.board())
                || answer.equals(BoardResolver.noSuchBoard(board))) {
              onFailure(answer);
            } else {
              new PairComparison(
                      this::call, copy.board(), board, it -> onCompared(it, move, answer))
                  .begin();
            }
          });
    }

    private void onCompared(PairComparison comparison, EditId move, Answer ofPartner) {
      if (comparison.onlyOnPartner().contains(move)) {
        halves.addAll(comparison.onlyOnPartner());
        ask(new Redo.Half(copy.board(), move), this::goOnIfFurther);
      } else if (comparison.agreesOn(move)) {
        onFailure(ofPartner);
      } else {
        tryAgainLater();
      }
    }

    private void goOnIfFurther(Answer.RedoPoint point) {
      if (point.reachedSeq() > reachedSeq) {
        goOnFrom(point);
      } else {
        tryAgainLater();
      }
    }

    private void ask(Redo request, Consumer<Answer.RedoPoint> then) {
      call(
          request.board(),
          request,
          answer -> {
            if (answer instanceof Answer.RedoPoint point) {
              then.accept(point);
            } else {
              onFailure(answer);
            }
          });
    }

    private void call(String board, Request request, Consumer<Answer> answer) {
      long deadlineNanos = offers.deadlines.nanos() + TIMEOUT_NANOS;
      boolean isOwn = board.equals(copy.board());
      offers.resolver.resolveAfresh(
          board,
          deadlineNanos,
          route -> {
            if (isOwn && !route.group().equals(group)) {
              answer.accept(BoardResolver.noSuchBoard(board));
            } else if (isOwn && route.roster().isOfSameChain(copy.roster())) {
              answer.accept(NOT_YET);
            } else {
              offers.router.submit(
                  route, request, deadlineNanos, reply -> answer.accept(reply.answer()));
            }
          },
          failure ->
              answer.accept(failure.equals(BoardRefusals.writtenOff(board)) ? NOT_YET : failure));
    }

    private void onFailure(Answer answer) {
      if (!(answer instanceof Answer.Invalid)) {
        tryAgainLater();
      }
    }

    private void tryAgainLater() {
      halves.clear();
      offers.deadlines.after(pauseNanos, this::attempt);
      pauseNanos = Math.min(2 * pauseNanos, MAX_PAUSE_NANOS);
    }
  }
}
