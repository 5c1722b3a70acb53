package tessera.board;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;

/**
 * Holds a board's {@link BoardStateMachine}, which a restore replaces, and keeps the server's
 * metrics and its account of memory in step with it.
 */
final class StateMachineHolder {
  private final BoardCounters counters;
  private final BoardAccount account;
  private @Nullable BoardStateMachine machine;
  private long deliveries;

  // This board's contributions to two gauges. Polling every board would stall the server.
  private int countedOutcomes;
  private int countedOpen;

  StateMachineHolder(BoardCounters counters, BoardAccount account) {
    this.account = account;
    this.counters = counters;
  }

  boolean isEmpty() {
    return machine == null;
  }

  BoardStateMachine machine() {
    return requireNonNull(machine, "the board is not created yet");
  }

  void replace(@Nullable BoardStateMachine next) {
    machine = next;
    if (next != null) {
      next.dedupTable().packClients();
    }
    account.onReplaced(next);
    countOutcomes(next == null ? 0 : next.dedupTable().entries());
  }

  Answer deliver(BoardMessage message, long position, boolean isAwaited) {
    deliveries++;
    BoardStateMachine here = machine();
    long seqBefore = here.content().seq();
    Answer answer = here.deliver(message, position, isAwaited);
    counters.applied().add(here.content().seq() - seqBefore);
    counters.rejected().add(answer instanceof Answer.Rejected ? 1 : 0);
    counters.forgotten().add(here.dedupTable().takeForgotten());
    countOutcomes(here.dedupTable().entries());
    account.onChanged();
    return answer;
  }

  long deliveries() {
    return deliveries;
  }

  void countOpen(int open) {
    counters.multiBoardOpen().add(open - countedOpen);
    countedOpen = open;
  }

  void close() {
    account.onReplaced(null);
    countOutcomes(0);
    countOpen(0);
  }

  private void countOutcomes(int remembered) {
    counters.remembered().add(remembered - countedOutcomes);
    countedOutcomes = remembered;
  }
}
