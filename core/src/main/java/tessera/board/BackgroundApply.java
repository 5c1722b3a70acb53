package tessera.board;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.group.api.Application.Delivered;

/**
 * Applies a batch of messages to a {@link BoardStateMachine} on a worker thread, when no request on
 * this server is waiting for them. Most deliveries are of this kind, and they make up two fifths of
 * a server's work. Side effects outside the board are deferred until the protocol thread takes the
 * state machine back.
 */
final class BackgroundApply implements Runnable {
  private final BoardStateMachine machine;
  private final List<Delivered> run;
  private @Nullable List<Runnable> deferred;

  // The results of the batch. Reading them from the state machine instead would pull its data from
  // the other core's cache.
  private int rejected;
  private long applied;
  private int forgotten;
  private int remembered;
  private long digest;

  BackgroundApply(BoardStateMachine machine, List<Delivered> run) {
    this.machine = machine;
    this.run = run;
  }

  /** Runs on the worker thread. */
  @Override
  public void run() {
    long seqBefore = machine.content().seq();
    for (Delivered next : run) {
      if (machine.deliver(BoardMessage.read(next.message()), next.position())
          instanceof Answer.Rejected) {
        rejected++;
      }
    }
    applied = machine.content().seq() - seqBefore;
    forgotten = machine.dedupTable().takeForgotten();
    remembered = machine.dedupTable().entries();
    digest = machine.content().digest();
  }

  /** Defers a side effect. It is called on the worker thread. */
  void defer(Runnable effect) {
    if (deferred == null) {
      deferred = new ArrayList<>();
    }
    deferred.add(effect);
  }

  /** Runs the deferred effects on the protocol thread, once the batch has ended. */
  void finishOnProtocolThread(BoardCounters counters) {
    counters.applied().add(applied);
    counters.rejected().add(rejected);
    counters.forgotten().add(forgotten);
    if (deferred != null) {
      deferred.forEach(Runnable::run);
    }
  }

  int remembered() {
    return remembered;
  }

  long digest() {
    return digest;
  }
}
