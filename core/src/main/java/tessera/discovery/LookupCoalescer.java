package tessera.discovery;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Keeps at most one copy of each question about a board's location under way (single flight), so
 * that a late keeper is not asked again. A location serves every request that waits for it. A
 * failure serves only those that were waiting when the question was sent: "no such board" may have
 * become false since.
 */
final class LookupCoalescer {
  /** Asks a keeper. It answers exactly once, and may do so after the deadline. */
  interface Lookup {
    void ask(Command.Locate question, long deadlineNanos, Consumer<Answer> answer);
  }

  private final class Waiter {
    final Set<Waiter> waiting;
    final long deadlineNanos;
    final Consumer<Answer> answer;
    final TimeoutQueue.Deadline deadline;

    Waiter(Set<Waiter> waiting, long deadlineNanos, Consumer<Answer> answer) {
      this.waiting = waiting;
      this.deadlineNanos = deadlineNanos;
      this.answer = answer;
      this.deadline = deadlines.at(deadlineNanos, () -> finish(TOO_LATE));
    }

    void finish(Answer given) {
      if (waiting.remove(this)) {
        deadline.cancel();
        answer.accept(given);
      }
    }
  }

  private static final Answer TOO_LATE =
      RoutingRefusals.noMajority("the directory's copy did not answer in time");

  private final Lookup lookup;
  private final TimeoutQueue deadlines;

  /** The requests that wait for each question that is under way. */
  private final Map<Command.Locate, Set<Waiter>> underWay = new HashMap<>();

  LookupCoalescer(Lookup lookup, TimeoutQueue deadlines) {
    this.lookup = lookup;
    this.deadlines = deadlines;
  }

  /** Answers exactly once, by the deadline. */
  void ask(Command.Locate question, long deadlineNanos, Consumer<Answer> answer) {
    boolean isFirst = !underWay.containsKey(question);
    Set<Waiter> waiting = underWay.computeIfAbsent(question, unused -> new LinkedHashSet<>());
    waiting.add(new Waiter(waiting, deadlineNanos, answer));
    if (isFirst) {
      send(question, waiting);
    }
  }

  private void send(Command.Locate question, Set<Waiter> waiting) {
    List<Waiter> askers = List.copyOf(waiting);
    if (askers.isEmpty()) {
      underWay.remove(question);
      return;
    }
    lookup.ask(
        question,
        askers.stream().mapToLong(waiter -> waiter.deadlineNanos).max().orElseThrow(),
        given -> {
          (given instanceof Report.Location ? List.copyOf(waiting) : askers)
              .forEach(waiter -> waiter.finish(given));
          send(question, waiting);
        });
  }
}
