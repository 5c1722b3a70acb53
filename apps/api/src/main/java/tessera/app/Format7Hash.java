package tessera.app;

/**
 * A built-in state whose hash was another up to disk format 7. Checkpoints, logs and backups of
 * that time carry the former hash, and must not be taken for corrupt.
 */
public interface Format7Hash {
  /** Returns the former hash. It may take as long as {@link State#toJson}. */
  StateHash hashInFormat7();

  static StateHash of(State state) {
    return state instanceof Format7Hash former ? former.hashInFormat7() : state.hash();
  }

  /** Returns whether the state has a hash that was stored in an unknown format. */
  static boolean matches(State state, StateHash stored) {
    return state.hash().equals(stored) || of(state).equals(stored);
  }
}
