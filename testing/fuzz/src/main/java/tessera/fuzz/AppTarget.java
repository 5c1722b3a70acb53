package tessera.fuzz;

import static tessera.fuzz.Target.check;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.Hold;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * Fuzzes an application's JSON: a state, as a snapshot or as a client's {@code init}, followed by
 * edits. Input may be rejected only with {@link BadInputException}, and an edit that passed
 * validation must not throw.
 *
 * <p>The tag of each piece says how to use the rest of it.
 */
record AppTarget(App app, List<byte[]> seeds) implements Target {
  private static final int INIT = 'i';
  private static final int HOLD = 'h';
  private static final int COMMIT = 'c';

  @Override
  public boolean feed(byte[] input) {
    List<byte[]> pieces = InputSplitter.of(input);
    State state;
    try {
      byte[] first = pieces.get(0);
      state =
          InputSplitter.tagOf(first) == INIT
              ? app.create(InputSplitter.untagged(first))
              : app.restore(InputSplitter.untagged(first));
    } catch (BadInputException e) {
      return false;
    }
    Queue<Hold> holds = new ArrayDeque<>();
    boolean allValid = true;
    for (int seq = 1; seq < pieces.size(); seq++) {
      byte[] piece = pieces.get(seq);
      if (InputSplitter.tagOf(piece) == COMMIT && !holds.isEmpty()) {
        holds.remove().apply(seq);
      } else if (!isValid(InputSplitter.untagged(piece))) {
        allValid = false;
      } else if (InputSplitter.tagOf(piece) != HOLD) {
        StateHash before = state.hash();
        boolean applied = state.apply(InputSplitter.untagged(piece), seq).isEmpty();
        check(applied || state.hash().equals(before), "a rejected edit changes nothing");
      } else if (state.hold(InputSplitter.untagged(piece)) instanceof Hold hold) {
        holds.add(hold);
      }
    }
    holds.forEach(Hold::release);
    check(app.restore(state.toJson()).hash().equals(state.hash()), "a snapshot restores its state");
    return allValid;
  }

  private boolean isValid(byte[] opsJson) {
    try {
      app.validate(opsJson);
      return true;
    } catch (BadInputException e) {
      return false;
    }
  }
}
