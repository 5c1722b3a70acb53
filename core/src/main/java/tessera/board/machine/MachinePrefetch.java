package tessera.board.machine;

import org.jspecify.annotations.Nullable;
import tessera.api.Author;
import tessera.api.EditId;
import tessera.app.State;
import tessera.base.Decoder;
import tessera.base.MalformedException;

/**
 * Loads into the CPU cache what some state machines need for their next messages. Each loop follows
 * one reference for all of them, so that those cache misses overlap. Only speed depends on this.
 */
public final class MachinePrefetch {
  private MachinePrefetch() {}

  /** Returns a sum of what it has read, which the caller must keep. */
  public static long of(BoardStateMachine[] machines, byte[][] messages, AppRegistry apps) {
    long sum = 0;
    for (BoardStateMachine machine : machines) {
      sum += machine.era();
    }
    @Nullable State[] states = new State[machines.length];
    for (int i = 0; i < machines.length; i++) {
      BoardStateMachine machine = machines[i];
      sum +=
          machine.content().seq() + machine.dedupTable().tick() + machine.timestampQueue().clock();
      sum += machine.decisions().digest() + machine.tally().digest();
    }
    for (int i = 0; i < machines.length; i++) {
      BoardStateMachine machine = machines[i];
      sum += machine.dedupTable().entries() + machine.dedupTable().tombstoneBytes();
      sum += machine.timestampQueue().size() + machine.decisions().size();
      states[i] = machine.content().state();
    }
    return sum + ofClients(machines, messages) + apps.prefetch(states, messages);
  }

  private static long ofClients(BoardStateMachine[] machines, byte[][] messages) {
    int count = machines.length;
    int[] found = new int[count];
    int[] ids = new int[count];
    for (int i = 0; i < count; i++) {
      var in = new Decoder(messages[i]);
      try {
        if (BoardMessage.seekId(in)) {
          found[i] = Author.hashOfNext(in, messages[i]);
          ids[i] = EditId.hashOf(found[i], in.number());
        }
      } catch (MalformedException e) {
        return 0; // Its delivery reports that.
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += machines[i].dedupTable().clients().prefetchCell(found[i]);
    }
    for (int i = 0; i < count; i++) {
      sum +=
          machines[i].timestampQueue().prefetchCell(ids[i])
              + machines[i].decisions().prefetchCell(ids[i]);
    }
    for (int i = 0; i < count; i++) {
      found[i] = machines[i].dedupTable().clients().guessPosition(found[i]);
    }
    @Nullable Object[] clients = new Object[count];
    for (int i = 0; i < count; i++) {
      if (found[i] != OrderedTable.ABSENT) {
        clients[i] = machines[i].dedupTable().clients().at(found[i]);
      }
    }
    for (Object value : clients) {
      sum += value instanceof ClientOutcomes client ? client.bytes() : 0;
    }
    for (Object value : clients) {
      sum += value instanceof ClientOutcomes client ? client.prefetchParts() : 0;
    }
    for (Object value : clients) {
      sum += value instanceof ClientOutcomes client ? client.prefetchLastRow() : 0;
    }
    return sum;
  }
}
