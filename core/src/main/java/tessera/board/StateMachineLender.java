package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.group.api.Application.Delivered;
import tessera.runtime.Workers;

/**
 * Owns a board's {@link BoardStateMachine}, and may lend it to a worker thread for a {@link
 * BackgroundApply}. Every access to the state machine goes through {@link #recall}, so callers
 * never observe the loan.
 */
final class StateMachineLender {
  private final Workers workers;
  private final BoardCounters counters;
  private final Runnable onPreparedEditsChanged;
  private @Nullable BoardStateMachine machine;
  private boolean mayLend;
  private @Nullable BackgroundApply backgroundApply;
  private Workers.@Nullable Job job;
  private boolean batchHasSteps;
  private long deliveries;

  // This board's contributions to two gauges. Polling every board would stall the server.
  private int countedOutcomes;
  private int countedOpen;

  /** The listener is called after a background batch that may have changed the prepared edits. */
  StateMachineLender(BoardResources resources, Runnable onPreparedEditsChanged) {
    this.workers = resources.workers();
    this.counters = resources.counters();
    this.onPreparedEditsChanged = onPreparedEditsChanged;
  }

  boolean isEmpty() {
    return machine == null;
  }

  /**
   * Returns the board's name, or an empty string before it is created. The name never changes, so
   * this need not wait for the worker thread.
   */
  String name() {
    return machine == null ? "" : machine.content().name();
  }

  /** As {@link #name}. */
  String app() {
    return machine == null ? "" : machine.content().app().name();
  }

  BoardStateMachine machine() {
    recall();
    return requireNonNull(machine, "the board is not created yet");
  }

  /** Replaces the state machine. */
  void keep(@Nullable BoardStateMachine next) {
    recall();
    machine = next;
    mayLend =
        next != null && next.content().app().isThreadSafe() && !next.timestampQueue().isStuck();
    countOutcomes(next == null ? 0 : next.dedupTable().entries());
  }

  /** Delivers on this thread. */
  Answer deliver(BoardMessage message, long position) {
    deliveries++;
    BoardStateMachine here = machine();
    long seqBefore = here.content().seq();
    Answer answer = here.deliver(message, position);
    counters.applied().add(here.content().seq() - seqBefore);
    counters.rejected().add(answer instanceof Answer.Rejected ? 1 : 0);
    counters.forgotten().add(here.dedupTable().takeForgotten());
    countOutcomes(here.dedupTable().entries());
    return answer;
  }

  long deliveries() {
    return deliveries;
  }

  boolean canLend() {
    return workers.areWilling() && mayLend;
  }

  /** Delivers the batch on a worker thread, and later passes the state's digest to {@code done}. */
  void lend(List<Delivered> run, boolean hasSteps, LongConsumer done) {
    var begun = new BackgroundApply(machine(), run);
    backgroundApply = begun;
    batchHasSteps = hasSteps;
    deliveries += run.size();
    job =
        workers.start(
            begun,
            () -> {
              if (begun.equals(backgroundApply)) {
                recall();
              }
              done.accept(begun.digest());
            });
  }

  boolean isLent() {
    return backgroundApply != null;
  }

  /**
   * Finishes any background batch. The batch also writes the history, so code that uses the history
   * must call this too.
   */
  void recall() {
    BackgroundApply ending = backgroundApply;
    if (ending != null) {
      requireNonNull(job).finish();
      job = null;
      backgroundApply = null;
      countOutcomes(ending.remembered());
      ending.finishOnProtocolThread(counters);
      if (batchHasSteps) {
        onPreparedEditsChanged.run();
      }
    }
  }

  /** Runs a side effect on the protocol thread, whichever thread is applying the message. */
  void onProtocolThread(Runnable effect) {
    if (backgroundApply == null) {
      effect.run();
    } else {
      backgroundApply.defer(effect);
    }
  }

  /**
   * Stops lending a state machine whose app has failed. If it is stuck, any edit may cause a
   * prepared edit to be applied.
   */
  void stopLending() {
    mayLend = false;
  }

  void countOpen(int open) {
    counters.multiBoardOpen().add(open - countedOpen);
    countedOpen = open;
  }

  void close() {
    recall();
    countOutcomes(0);
    countOpen(0);
  }

  private void countOutcomes(int remembered) {
    counters.remembered().add(remembered - countedOutcomes);
    countedOutcomes = remembered;
  }
}
