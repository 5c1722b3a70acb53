package tessera.app;

import java.util.Optional;

/** One replica's copy of one board. */
public interface State {
  /**
   * Applies a validated edit whole, or rejects it and changes nothing.
   *
   * @param seq the board's sequence number if this edit is applied
   * @return why the edit was rejected, or nothing if it was applied
   */
  Optional<Rejection> apply(byte[] opsJson, long seq);

  /**
   * Checks this board's part of a multi-board edit, and holds what the part needs. That changes
   * neither {@link #toJson} nor the hash, and frees nothing until the part is applied.
   *
   * <p>A hold guarantees that its part will apply, whichever other holds are applied or released
   * first, and whatever edits come between. So {@link #apply} and this method reject as {@link
   * Rejection#HELD} whatever could break a hold, and what might fit once one has ended. Holds are
   * not part of a snapshot: a restored state is asked for the same holds again, oldest first, and
   * must grant them and then behave alike.
   */
  HoldAttempt hold(byte[] opsJson);

  /** A function of {@link #toJson} alone. Asked after every edit, so keep it incrementally. */
  StateHash hash();

  /** The whole state, as clients read it and as snapshots keep it. */
  byte[] toJson();
}
