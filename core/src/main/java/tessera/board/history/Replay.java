package tessera.board.history;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.app.App;
import tessera.app.ReusedNames;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.guard.GuardedApp;
import tessera.guard.GuardedState;

/**
 * Rebuilds a state from a {@link Base} and the edits after it, away from the protocol thread. It
 * compares each hash with the recorded one, and gives no state if any differs.
 */
final class Replay implements HistoryScan.Visitor {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  private final String board;
  private final App app;
  private final Base base;
  private final LongUnaryOperator seqOfOrdinal;
  private @Nullable State state;
  private boolean hasFailed;
  private StateHash hash;
  private long millis;

  Replay(String board, App app, Base base, LongUnaryOperator seqOfOrdinal) {
    this.board = board;
    this.app = app;
    this.base = base;
    this.seqOfOrdinal = seqOfOrdinal;
    this.hash = base.hash();
    this.millis = base.previousMillis();
  }

  /** Returns the most heap that this takes: the state, its parsed form, and two texts. */
  long workBytes() {
    return 2 * (base.memoryBytes() + base.jsonBytes());
  }

  @Override
  public boolean visit(List<Entry> page) {
    try {
      for (int i = 0; i < page.size() && !hasFailed; i++) {
        apply(
            ArchivedEdit.toEvent(
                page.get(i), board, seqOfOrdinal.applyAsLong(page.get(i).ordinal())));
      }
    } catch (RuntimeException e) {
      onFailure(e);
    }
    return !hasFailed;
  }

  private void apply(Event.Edit edit) {
    State present = state();
    if (present instanceof GuardedState guarded) {
      guarded.applyAgain(edit.opsJson(), edit.seq(), !edit.with().isEmpty());
    } else {
      hasFailed |= present.apply(edit.opsJson(), edit.seq()).isPresent();
    }
    hash = edit.hash();
    millis = edit.timeMillis();
    hasFailed |= !present.hash().equals(hash);
  }

  private State state() {
    if (state == null) {
      state =
          app instanceof GuardedApp own ? own.fromBackup(base.json()) : app.restore(base.json());
      if (state instanceof ReusedNames own) {
        own.recordReusedNames();
      }
      hasFailed |= !state.hash().equals(hash);
    }
    return state;
  }

  /** Returns the state that has been reached, or null if it is not the one that the board had. */
  Answer.@Nullable Past result(long seq) {
    try {
      State reached = state();
      return hasFailed
          ? null
          : new Answer.Past(board, app.name(), seq, hash, millis, reached.toJson());
    } catch (RuntimeException e) {
      onFailure(e);
      return null;
    }
  }

  private void onFailure(RuntimeException cause) {
    hasFailed = true;
    LOG.debug("a past state of board {} cannot be rebuilt", board, cause);
  }
}
