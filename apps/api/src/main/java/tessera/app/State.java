package tessera.app;

import java.util.Optional;

/** One replica's copy of one board. */
public interface State {
  /**
   * Applies a validated edit atomically, or rejects it and changes nothing.
   *
   * @param seq the board's sequence number if this edit is applied. A state that keeps it as a
   *     version must be a {@link VersionedState}
   * @return why the edit was rejected, or empty if it was applied
   */
  Optional<Rejection> apply(byte[] opsJson, long seq);

  /**
   * Checks this board's part of a multi-board edit, and reserves what the part needs. This changes
   * neither {@link #toJson} nor the hash, and frees nothing until the part is applied.
   *
   * <p>A hold guarantees that its part will apply, whichever other holds are applied or released
   * first, and whatever edits come in between. {@link #apply} and this method must therefore reject
   * with {@link Rejection#HELD} any edit that could break a hold, and any edit that might succeed
   * once a hold has ended. Holds are not part of a snapshot. A restored state is asked for the same
   * holds again, oldest first, and must grant them and then behave like the original.
   */
  HoldAttempt hold(byte[] opsJson);

  /**
   * Returns a hash that depends only on {@link #toJson}. It is called after every edit, so maintain
   * it incrementally.
   */
  StateHash hash();

  /** Returns the whole state, as clients read it and as snapshots store it. */
  byte[] toJson();
}
