package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.discovery.BoardResolver;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.TimeoutQueue;

/**
 * Tries to prove that a copy has nothing which its board lacks. The proof is that the board's
 * history has the copy's last edits, after the same {@code seq} and with the same hashes. Without a
 * proof the copy is kept.
 *
 * <p>Only a replica of a later era than the copy's may give that history. A replica of the copy's
 * own era has the same edits, and may not have heard yet that it is superseded too.
 */
public record RedundancyCheck(BoardResolver resolver, Router router, TimeoutQueue deadlines) {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(1);

  /** The pauses double, so the tries cover about an hour. */
  private static final int MAX_TRIES = 13;

  /** Calls back at most once, possibly within this call. */
  void begin(String board, CopySummary copy, Runnable onProven) {
    if (copy.isInDoubt()) {
      return;
    }
    if (copy.app().isEmpty()) {
      onProven.run();
    } else if (!board.isEmpty()) {
      new Proof(this, board, copy, onProven).attempt();
    }
  }

  private static final class Proof {
    private final RedundancyCheck check;
    private final String board;
    private final CopySummary copy;
    private final Runnable onProven;
    private int tries;

    Proof(RedundancyCheck check, String board, CopySummary copy, Runnable onProven) {
      this.check = check;
      this.board = board;
      this.copy = copy;
      this.onProven = onProven;
    }

    void attempt() {
      long deadlineNanos = check.deadlines.nanos() + TIMEOUT_NANOS;
      check.resolver.resolveAfresh(
          board, deadlineNanos, route -> onRoute(route, deadlineNanos), unused -> tryAgainLater());
    }

    private void onRoute(Route route, long deadlineNanos) {
      List<CopySummary.Mark> edits = copy.lastEdits();
      if (route.roster().era() <= copy.era()) {
        tryAgainLater();
      } else if (edits.isEmpty()) {
        onProven.run();
      } else {
        compare(route, edits.get(0).seq() - 1, edits, deadlineNanos);
      }
    }

    private void compare(Route route, long after, List<CopySummary.Mark> left, long deadlineNanos) {
      var page = new Request.History(board, after, left.size());
      check.router.submit(
          route,
          new Request.HistoryCopy(route.roster().era(), page),
          deadlineNanos,
          reply -> {
            // An empty page may only mean that the replica is still copying its history.
            if (reply.answer() instanceof Answer.Edits found && !found.events().isEmpty()) {
              onPage(route, found.events(), left, deadlineNanos);
            } else if (!(reply.answer() instanceof Answer.Invalid)) {
              tryAgainLater();
            }
          });
    }

    private void onPage(
        Route route, List<Event.Edit> events, List<CopySummary.Mark> left, long deadlineNanos) {
      int count = Math.min(events.size(), left.size());
      for (int i = 0; i < count; i++) {
        if (!left.get(i).matches(events.get(i))) {
          return;
        }
      }
      if (count == left.size()) {
        onProven.run();
      } else {
        compare(
            route, events.get(count - 1).seq(), left.subList(count, left.size()), deadlineNanos);
      }
    }

    private void tryAgainLater() {
      if (++tries < MAX_TRIES) {
        check.deadlines.after(FIRST_PAUSE_NANOS << (tries - 1), this::attempt);
      }
    }
  }
}
