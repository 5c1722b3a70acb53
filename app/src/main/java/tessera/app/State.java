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

  /** A function of {@link #toJson} alone. Asked after every edit, so keep it incrementally. */
  StateHash hash();

  /** The whole state, as clients read it and as snapshots keep it. */
  byte[] toJson();
}
