package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.PastRequest;
import tessera.api.ServerHeap;
import tessera.base.CopyRoom;
import tessera.board.history.HistoryBudget;
import tessera.board.history.HistoryScan;
import tessera.board.history.Replayer;
import tessera.board.machine.BoardRefusals;
import tessera.runtime.Clock;

/**
 * One lane's searches of its boards' histories. One that takes too long is refused but goes on, so
 * that the client's next try can take it over.
 *
 * <p>A search keeps a page and a base in memory, and either may be as large as its board. So only a
 * few run at once, and the boards take turns.
 */
final class SlowReads {
  private static final int MAX_OPEN = 1_024;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** A report of the retention goes without the oldest state, which clients seldom need of it. */
  private static final long REPORT_PATIENCE_NANOS = MILLISECONDS.toNanos(400);

  /** How long a search, or its result, waits for the next try. */
  private static final long LINGER_NANOS = SECONDS.toNanos(10);

  private static final CopyRoom.Purpose LINGERING = CopyRoom.Purpose.rationed("unclaimed states");

  private final Replayer replayer;
  private final HistoryBudget turns;
  private final CopyRoom copyRoom;
  private final Clock clock;
  private final Map<PastRequest, Search> refused = new HashMap<>();
  private int open;

  SlowReads(Replayer replayer, ServerHeap heap, Clock clock) {
    this.replayer = replayer;
    this.turns = new HistoryBudget(heap);
    this.copyRoom = heap.copyRoom();
    this.clock = clock;
  }

  /**
   * Takes over the search of an earlier try, or else gives {@code start} a new scan in its turn.
   */
  void serve(
      Board board, PastRequest request, Consumer<HistoryScan> start, Consumer<Answer> answer) {
    Search earlier = refused.remove(request);
    if (earlier != null && earlier.board.equals(board)) {
      earlier.await(answer);
    } else if (open >= MAX_OPEN) {
      answer.accept(BoardRefusals.overloaded("too many reads of the past await this server"));
    } else {
      open++;
      var search = new Search(board, request);
      search.await(answer);
      turns.add(board.editHistory(), () -> search.begin(start));
    }
  }

  private final class Search {
    private final Board board;
    private final PastRequest request;
    private final Clock.Timer timer = clock.timer(this::onTimeout);
    private final CopyRoom.Claim room = copyRoom.claim(LINGERING);
    private @Nullable Consumer<Answer> waiter;
    private @Nullable Answer result;
    private boolean isAbandoned;

    Search(Board board, PastRequest request) {
      this.board = board;
      this.request = request;
    }

    boolean begin(Consumer<HistoryScan> start) {
      if (isAbandoned || !board.canAnswer()) {
        onEnded(BoardRefusals.STILL_READING);
        return false;
      }
      Consumer<Answer> done =
          answer -> {
            onEnded(answer);
            turns.onPageRead();
          };
      start.accept(new HistoryScan(board.editHistory(), replayer, () -> !isAbandoned, done));
      return true;
    }

    void await(Consumer<Answer> answer) {
      waiter = answer;
      timer.setAfter(request instanceof PastRequest.Reach ? REPORT_PATIENCE_NANOS : PATIENCE_NANOS);
      answerIfEnded();
    }

    void onEnded(Answer answer) {
      open--;
      long bytes = answer instanceof Answer.Past past ? past.stateJson().length : 0;
      if (waiter != null || (refused.get(request) == this && room.tryHold(bytes))) {
        result = answer;
        answerIfEnded();
      } else {
        abandon();
      }
    }

    private void abandon() {
      isAbandoned = true;
      result = null;
      timer.cancel();
      room.release();
      refused.remove(request, this);
    }

    private void answerIfEnded() {
      if (waiter != null && result != null) {
        timer.cancel();
        room.release();
        waiter.accept(board.canAnswer() ? result : board.refusal());
      }
    }

    private void onTimeout() {
      Consumer<Answer> late = waiter;
      waiter = null;
      if (late == null) {
        abandon();
        return;
      }
      // Any other question may have another answer by the next try.
      if (request instanceof PastRequest.AtSeq || request instanceof PastRequest.AsOf) {
        refused.put(request, this);
      }
      timer.setAfter(LINGER_NANOS);
      late.accept(BoardRefusals.STILL_READING);
    }
  }
}
