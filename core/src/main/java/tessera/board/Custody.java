package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.group.Application.Delivered;
import tessera.runtime.Workers;

/**
 * Keeps a board's {@link Machine}, and may lend it to another thread for an {@link Outing}. The
 * only way to the machine leads through {@link #recall}, so nobody can tell that it was away.
 */
final class Custody {
  private final Workers workers;
  private final Counters counters;
  private final Runnable onClaimsChanged;
  private @Nullable Machine machine;
  private boolean mayGoOut;
  private @Nullable Outing outing;
  private Workers.@Nullable Job job;
  private boolean outingHasSteps;

  // This board's shares of two gauges, which would stall the server if they asked every board.
  private int countedOutcomes;
  private int countedOpen;

  /** The listener is told after an outing that may have changed the claims. */
  Custody(Shared shared, Runnable onClaimsChanged) {
    this.workers = shared.workers();
    this.counters = shared.counters();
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

  Machine machine() {
    recall();
    return requireNonNull(machine, "the board is not created yet");
  }

  /** Takes a machine in place of any other. */
  void keep(@Nullable Machine next) {
    recall();
    machine = next;
    mayGoOut = next != null && next.content().app().isThreadSafe() && !next.claims().isStuck();
    countOutcomes(next == null ? 0 : next.outcomes().entries());
  }

  /** Delivers on this thread. */
  Answer deliver(Message message, long position) {
    Machine here = machine();
    long seqBefore = here.content().seq();
    Answer answer = here.deliver(message, position);
    counters.applied().add(here.content().seq() - seqBefore);
    counters.rejected().add(answer instanceof Answer.Rejected ? 1 : 0);
    counters.forgotten().add(here.outcomes().takeForgotten());
    countOutcomes(here.outcomes().entries());
    return answer;
  }

  boolean canSendOut() {
    return workers.areWilling() && mayGoOut;
  }

  /** Delivers on another, and later gives {@code done} the digest. */
  void sendOut(List<Delivered> run, boolean hasSteps, LongConsumer done) {
    var begun = new Outing(machine(), run);
    outing = begun;
    outingHasSteps = hasSteps;
    job =
        workers.start(
            begun,
            () -> {
              if (begun.equals(outing)) {
                recall();
              }
              done.accept(begun.digest());
            });
  }

  boolean isOut() {
    return outing != null;
  }

  /** Ends any outing. The machine writes the history too, so whoever uses that needs this. */
  void recall() {
    Outing ending = outing;
    if (ending != null) {
      requireNonNull(job).finish();
      job = null;
      outing = null;
      countOutcomes(ending.remembered());
      ending.comeHome(counters);
      if (outingHasSteps) {
        onClaimsChanged.run();
      }
    }
  }

  /** For the effects of a message that reach beyond the board, whichever thread applies it. */
  void atHome(Runnable effect) {
    if (outing == null) {
      effect.run();
    } else {
      outing.putOff(effect);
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
