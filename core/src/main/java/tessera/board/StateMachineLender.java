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
 * Keeps a board's {@link BoardStateMachine}, and may lend it to another thread for an {@link
 * BackgroundApply}. The only way to the machine leads through {@link #recall}, so nobody can tell
 * that it was away.
 */
final class StateMachineLender {
  private final Workers workers;
  private final BoardCounters counters;
  private final Runnable onClaimsChanged;
  private @Nullable BoardStateMachine machine;
  private boolean mayGoOut;
  private @Nullable BackgroundApply backgroundApply;
  private Workers.@Nullable Job job;
  private boolean outingHasSteps;

  // This board's shares of two gauges, which would stall the server if they asked every board.
  private int countedOutcomes;
  private int countedOpen;

  /** The listener is told after an outing that may have changed the claims. */
  StateMachineLender(BoardResources resources, Runnable onClaimsChanged) {
    this.workers = resources.workers();
    this.counters = resources.counters();
    this.onClaimsChanged = onClaimsChanged;
  }

  boolean isEmpty() {
    return machine == null;
  }

  /** Empty while there is no machine. It never changes, so there is no need to wait for it. */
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

  /** Takes a machine in place of any other. */
  void keep(@Nullable BoardStateMachine next) {
    recall();
    machine = next;
    mayGoOut =
        next != null && next.content().app().isThreadSafe() && !next.timestampQueue().isStuck();
    countOutcomes(next == null ? 0 : next.dedupTable().entries());
  }

  /** Delivers on this thread. */
  Answer deliver(BoardMessage message, long position) {
    BoardStateMachine here = machine();
    long seqBefore = here.content().seq();
    Answer answer = here.deliver(message, position);
    counters.applied().add(here.content().seq() - seqBefore);
    counters.rejected().add(answer instanceof Answer.Rejected ? 1 : 0);
    counters.forgotten().add(here.dedupTable().takeForgotten());
    countOutcomes(here.dedupTable().entries());
    return answer;
  }

  boolean canSendOut() {
    return workers.areWilling() && mayGoOut;
  }

  /** Delivers on another, and later gives {@code done} the digest. */
  void sendOut(List<Delivered> run, boolean hasSteps, LongConsumer done) {
    var begun = new BackgroundApply(machine(), run);
    backgroundApply = begun;
    outingHasSteps = hasSteps;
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

  boolean isOut() {
    return backgroundApply != null;
  }

  /** Ends any outing. The machine writes the history too, so whoever uses that needs this. */
  void recall() {
    BackgroundApply ending = backgroundApply;
    if (ending != null) {
      requireNonNull(job).finish();
      job = null;
      backgroundApply = null;
      countOutcomes(ending.remembered());
      ending.comeHome(counters);
      if (outingHasSteps) {
        onClaimsChanged.run();
      }
    }
  }

  /** For the effects of a message that reach beyond the board, whichever thread applies it. */
  void atHome(Runnable effect) {
    if (backgroundApply == null) {
      effect.run();
    } else {
      backgroundApply.putOff(effect);
    }
  }

  /** For a machine whose app has failed. If it is stuck, any edit may give a claim its turn. */
  void keepAtHome() {
    mayGoOut = false;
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
