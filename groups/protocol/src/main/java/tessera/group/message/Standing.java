package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What a replica says about itself so that others can tell, from their {@link Admissions}, whether
 * it has been replaced.
 *
 * @param copy identifies the replica's log from its creation to its erasure, across restarts. It is
 *     {@link #UNKNOWN_COPY} for a server that has no replica, or has not been heard
 * @param flushedView the latest view that this log was flushed into, or 0
 * @param flushedEpoch the epoch of that view's latest roster
 * @param isVouched whether an operator has vouched for the log since then
 */
public record Standing(long copy, long flushedView, long flushedEpoch, boolean isVouched) {
  public static final long UNKNOWN_COPY = 0;
  public static final Standing UNKNOWN = new Standing(UNKNOWN_COPY, 0, 0, false);

  static Standing read(Decoder in) {
    return new Standing(in.fixed64(), in.number(), in.number(), in.flag());
  }

  void write(Encoder out) {
    out.fixed64(copy).number(flushedView).number(flushedEpoch).flag(isVouched);
  }
}
