package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.board.machine.BoardMessage;
import tessera.runtime.Clock;

/**
 * One replica's queue of the steps that only tidy up after a committed edit: a decider's receipts,
 * and a voter's releases. Nobody waits for them, so they share the log entry of a later message.
 * Any of them may be lost, since the voter then reminds the decider.
 */
final class LazySteps {
  /**
   * A receipt and its release together wait for longer than it takes to suspect a silent server. A
   * voter thus still has its entry while a member of the decider may lag unnoticed.
   */
  private static final long SHORTEST_WAIT_NANOS = MILLISECONDS.toNanos(200);

  /** A step that no message has carried for this long gets an entry of its own. */
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(1_000);

  /** Keeps the largest edit and its steps within the size of a group's message. */
  private static final int MAX_PER_MESSAGE = 32;

  /** A step that waits. Its action does not run if the step is lost. */
  record Step(BoardMessage.Asked asked, long sinceNanos, Runnable onDelivered) {}

  private final Clock clock;
  private final Clock.Timer timer;
  private final Consumer<Step> onOverdue;
  private final ArrayDeque<Step> queue = new ArrayDeque<>(1);

  /** Every message asks for the first step's age, and the queue is not in the CPU cache. */
  private long oldestNanos = Clock.NEVER;

  LazySteps(Clock clock, Consumer<Step> onOverdue) {
    this.clock = clock;
    this.timer = clock.timer(this::sendOverdue);
    this.onOverdue = onOverdue;
  }

  void add(BoardMessage.Asked asked, Runnable onDelivered) {
    oldestNanos = Math.min(oldestNanos, clock.nanos());
    queue.add(new Step(asked, clock.nanos(), onDelivered));
    timer.setWithin(LONGEST_WAIT_NANOS);
  }

  /** Removes the steps that the next message carries. */
  List<Step> take() {
    if (!hasWaited(SHORTEST_WAIT_NANOS)) {
      return List.of();
    }
    var taken = new ArrayList<Step>(1);
    while (taken.size() < MAX_PER_MESSAGE && hasWaited(SHORTEST_WAIT_NANOS)) {
      taken.add(remove());
    }
    return taken;
  }

  void clear() {
    queue.clear();
    oldestNanos = Clock.NEVER;
    timer.cancel();
  }

  private boolean hasWaited(long nanos) {
    return clock.nanos() - nanos >= oldestNanos;
  }

  private Step remove() {
    Step step = queue.remove();
    oldestNanos = queue.isEmpty() ? Clock.NEVER : queue.element().sinceNanos();
    return step;
  }

  private void sendOverdue() {
    while (hasWaited(LONGEST_WAIT_NANOS)) {
      onOverdue.accept(remove());
    }
    if (!queue.isEmpty()) {
      timer.setAfter(oldestNanos + LONGEST_WAIT_NANOS - clock.nanos());
    }
  }
}
