package tessera.board.machine;

import java.util.Optional;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * Stands in for a state while a snapshot is read only for its digest. It grants the snapshot's
 * holds, and applies nothing.
 */
record HashOnlyState(StateHash hash) implements State, Hold {
  @Override
  public HoldAttempt hold(byte[] opsJson) {
    return this;
  }

  @Override
  public void release() {}

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void apply(long seq) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] toJson() {
    throw new UnsupportedOperationException();
  }
}
