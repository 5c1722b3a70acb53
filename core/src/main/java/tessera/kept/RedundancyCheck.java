package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.board.machine.BoardRefusals;
import tessera.discovery.BoardResolver;
import tessera.group.api.Roster;
import tessera.group.api.SetAsideCopy;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.TimeoutQueue;

/**
 * Tries to prove that a copy has nothing which its board lacks. The proof is that the board's
 * history has the copy's last edits, after the same {@code seq} and with the same bytes, and the
 * earlier edits of the copy's history too. Without a proof the copy is kept.
 *
 * <p>Only a replica of a later era than the copy's may give that history. A replica of the copy's
 * own era has the same edits, and may not have heard yet that it is superseded too.
 *
 * <p>That era must have a second server. A sole survivor has a replica set aside in order to refill
 * it, and until that is done, the copy is all that would be left if the survivor died.
 */
public record RedundancyCheck(BoardResolver resolver, Router router, TimeoutQueue deadlines) {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(1);

  /** The pauses double, so the tries cover about an hour. */
  private static final int MAX_TRIES = 13;

  /**
   * Calls back at most once, possibly within this call.
   *
   * @param onProven gets the era that has the copy's edits, or 0 if the copy has no board in it
   */
  void begin(CopySummary copy, HistoryCoverage coverage, IntConsumer onProven) {
    if (copy.isInDoubt()) {
      return;
    }
    if (copy.app().isEmpty()) {
      onProven.accept(0);
    } else {
      new Proof(this, copy, coverage, onProven).attempt();
    }
  }

  /** Calls back if the era that covers the copy has ended in a loss, and so may lack edits now. */
  void review(SetAsideCopy copy, Runnable onOutdated) {
    resolver.resolveAfresh(
        copy.name(),
        deadlines.nanos() + TIMEOUT_NANOS,
        route -> {
          if (route.roster().era() != copy.coveringEra()) {
            onOutdated.run();
          }
        },
        failure -> {
          if (BoardRefusals.saysWrittenOff(failure)) {
            onOutdated.run();
          }
        });
  }

  private static final class Proof {
    private final RedundancyCheck check;
    private final CopySummary copy;
    private final HistoryCoverage coverage;
    private final IntConsumer onProven;
    private int tries;

    Proof(RedundancyCheck check, CopySummary copy, HistoryCoverage coverage, IntConsumer onProven) {
      this.check = check;
      this.copy = copy;
      this.coverage = coverage;
      this.onProven = onProven;
    }

    void attempt() {
      long deadlineNanos = check.deadlines.nanos() + TIMEOUT_NANOS;
      check.resolver.resolveAfresh(
          copy.board(),
          deadlineNanos,
          route -> onRoute(route, deadlineNanos),
          unused -> tryAgainLater());
    }

    private void onRoute(Route route, long deadlineNanos) {
      List<CopySummary.Mark> edits = copy.lastEdits();
      Roster roster = route.roster();
      if (roster.era() <= copy.era() || roster.isDecreed() || roster.size() == 1) {
        tryAgainLater();
      } else if (edits.isEmpty()) {
        onProven.accept(roster.era());
      } else {
        compare(route, edits.get(0).seq() - 1, edits, deadlineNanos);
      }
    }

    private void compare(Route route, long after, List<CopySummary.Mark> left, long deadlineNanos) {
      var page = new Request.History(copy.board(), after, left.size());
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
        coverage.check(
            (request, answer) -> ask(route, request, answer),
            () -> onProven.accept(route.roster().era()),
            this::tryAgainLater);
      } else {
        compare(
            route, events.get(count - 1).seq(), left.subList(count, left.size()), deadlineNanos);
      }
    }

    private void ask(Route route, Request request, Consumer<Answer> answer) {
      check.router.submit(
          route,
          request instanceof Request.History page
              ? new Request.HistoryCopy(route.roster().era(), page)
              : request,
          check.deadlines.nanos() + TIMEOUT_NANOS,
          reply -> answer.accept(reply.answer()));
    }

    private void tryAgainLater() {
      if (++tries < MAX_TRIES) {
        check.deadlines.after(FIRST_PAUSE_NANOS << (tries - 1), this::attempt);
      }
    }
  }
}
