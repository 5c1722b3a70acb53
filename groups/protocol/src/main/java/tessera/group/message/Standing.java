package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Roster;

/**
 * What a replica says about itself so that others can tell, from their {@link Admissions}, whether
 * it has been replaced.
 *
 * @param copy identifies the replica's log from its creation to its erasure, across restarts. It is
 *     {@link #UNKNOWN_COPY} for a server that has no replica, or has not been heard
 * @param flushedView the latest view that this log was flushed into, or 0
 * @param flushedEpoch the epoch of that view's latest roster
 * @param vouchedThrough if an operator has vouched for the log since then, a view number below that
 *     of any admission that follows the vouch, and otherwise {@link #NOT_VOUCHED}
 */
public record Standing(long copy, long flushedView, long flushedEpoch, long vouchedThrough) {
  public static final long NOT_VOUCHED = -1;

  /** Format 11 has room only for a flag, so its vouches excuse every admission. */
  public static final long UNDATED = Long.MAX_VALUE;

  public static final long UNKNOWN_COPY = 0;
  public static final Standing UNKNOWN = new Standing(UNKNOWN_COPY, 0, 0, NOT_VOUCHED);

  static Standing read(Decoder in) {
    return new Standing(in.fixed64(), in.number(), in.number(), vouchIn(in.number()));
  }

  /** The field is 0 or 1 as a flag, and otherwise the number plus 2. */
  private static long vouchIn(long field) {
    return field <= 0 ? NOT_VOUCHED : field == 1 ? UNDATED : field - 2;
  }

  void write(Encoder out) {
    long vouch = !isVouched() ? 0 : vouchedThrough == UNDATED ? 1 : vouchedThrough + 2;
    out.fixed64(copy).number(flushedView).number(flushedEpoch).number(vouch);
  }

  /**
   * Whether the log has taken over the admissions from before this roster. An earlier swap of the
   * same epoch came to nothing, although a majority of its servers may have been flushed into it.
   */
  boolean wasFlushedUnder(Roster roster) {
    Long swapView = roster.swapView();
    return flushedEpoch > roster.epoch()
        || (flushedEpoch == roster.epoch() && (swapView == null || flushedView >= swapView));
  }

  boolean isVouched() {
    return vouchedThrough != NOT_VOUCHED;
  }

  /** No process that was admitted up to this number has acknowledged what this log lacks. */
  long currentThrough() {
    return Math.max(flushedView, vouchedThrough);
  }
}
