package tessera.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tessera.client.retry.Backoff;

/** A request of a {@link LeanPlanner}, which is sent again until it gets a final answer. */
abstract class LeanRequest extends LeanLink.Call {
  final LeanPlanner planner;

  private final Board board;
  private @Nullable Backoff backoff;

  LeanRequest(LeanPlanner planner, Board board) {
    this.planner = planner;
    this.board = board;
  }

  /** Handles an answer that is neither {@code refused} nor {@code unknown}. */
  abstract void onOutcome(LeanLink link, LeanMessage answer);

  final boolean hadSetback() {
    return backoff != null;
  }

  final void send() {
    if (!planner.isClosed()) {
      planner.linkFor(board).submit(this);
    }
  }

  @Override
  void onAnswer(LeanLink link, LeanMessage answer) {
    if (!answer.sooner.isEmpty()) {
      planner.client.prefer(board, answer.sooner);
    }
    if (answer.status.equals("refused") || answer.status.equals("unknown")) {
      planner.client.resends.increment();
      sendAfterBackoff(answer.retryAfterMillis);
    } else {
      onOutcome(link, answer);
    }
  }

  @Override
  void onLost() {
    planner.client.resends.increment();
    sendAfterBackoff(0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Timers always fire.
  void sendAfterBackoff(long leastMillis) {
    if (backoff == null) {
      backoff = new Backoff();
    }
    long millis = backoff.onFailure(System.nanoTime(), leastMillis, ThreadLocalRandom.current());
    planner.client.loop.schedule(this::send, millis, MILLISECONDS);
  }
}
