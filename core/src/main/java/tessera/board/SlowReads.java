package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.PastRequest;
import tessera.board.history.HistoryScan;
import tessera.board.machine.BoardRefusals;
import tessera.runtime.Clock;

/**
 * One lane's searches of its boards' histories. One that takes too long is refused but goes on, so
 * that the client's next try can take it over.
 */
final class SlowReads {
  private static final int MAX_OPEN = 1_024;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** A report of the retention goes without the oldest state, which clients seldom need of it. */
  private static final long REPORT_PATIENCE_NANOS = MILLISECONDS.toNanos(400);

  /** How long a search, or its result, waits for the next try. */
  private static final long LINGER_NANOS = SECONDS.toNanos(10);

  private final Clock clock;
  private final Map<PastRequest, Search> refused = new HashMap<>();
  private int open;

  SlowReads(Clock clock) {
    this.clock = clock;
  }

  /** Takes over the search of an earlier try, or else gives {@code start} a new scan. */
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
      start.accept(new HistoryScan(board.editHistory(), search::isWanted, search::onEnded));
    }
  }

  private final class Search {
    private final Board board;
    private final PastRequest request;
    private final Clock.Timer timer = clock.timer(this::onTimeout);
    private @Nullable Consumer<Answer> waiter;
    private @Nullable Answer result;
    private boolean isAbandoned;

    Search(Board board, PastRequest request) {
      this.board = board;
      this.request = request;
    }

    boolean isWanted() {
      return !isAbandoned;
    }

    void await(Consumer<Answer> answer) {
      waiter = answer;
      timer.setAfter(request instanceof PastRequest.Reach ? REPORT_PATIENCE_NANOS : PATIENCE_NANOS);
      answerIfEnded();
    }

    void onEnded(Answer answer) {
      open--;
      result = answer;
      answerIfEnded();
    }

    private void answerIfEnded() {
      if (waiter != null && result != null) {
        timer.cancel();
        waiter.accept(board.canAnswer() ? result : board.refusal());
      }
    }

    private void onTimeout() {
      Consumer<Answer> late = waiter;
      waiter = null;
      if (late == null) {
        isAbandoned = true;
        refused.remove(request, this);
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
