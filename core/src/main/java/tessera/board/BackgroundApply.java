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
 * A {@link BoardStateMachine}'s time on another thread, with a run of messages that nobody here
 * waits for. Most deliveries are such, and they are two fifths of a server's work. What would reach
 * beyond the board is put off until it is back.
 */
final class BackgroundApply implements Runnable {
  private final BoardStateMachine machine;
  private final List<Delivered> run;
  private @Nullable List<Runnable> putOff;

  // What it came to. Reading that from the machine would fetch its parts from the other core's
  // cache.
  private int rejected;
  private long applied;
  private int forgotten;
  private int remembered;
  private long digest;

  BackgroundApply(BoardStateMachine machine, List<Delivered> run) {
    this.machine = machine;
    this.run = run;
  }

  /** On the other thread. */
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

  /** On the other thread. */
  void putOff(Runnable effect) {
    if (putOff == null) {
      putOff = new ArrayList<>();
    }
    putOff.add(effect);
  }

  /** On the server's thread, once the run has ended. */
  void comeHome(BoardCounters counters) {
    counters.applied().add(applied);
    counters.rejected().add(rejected);
    counters.forgotten().add(forgotten);
    if (putOff != null) {
      putOff.forEach(Runnable::run);
    }
  }

  int remembered() {
    return remembered;
  }

  long digest() {
    return digest;
  }
}
