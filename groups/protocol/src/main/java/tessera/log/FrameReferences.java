package tessera.log;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The payload of a {@link LedgerOperation.Kind#REFERENCES} operation, which names earlier frames.
 * Each takes a few bytes: its distance from the end of the one before, and its length.
 */
final class FrameReferences {
  static final int USUAL_BYTES = 6;

  private final long[] positions;
  private final long[] places;

  private FrameReferences(long[] positions, long[] places) {
    this.positions = positions;
    this.places = places;
  }

  static byte[] encode(long[] places, long oldestSegment) {
    var out = new Encoder();
    long end = 0;
    for (long place : places) {
      long position = FrameLocation.position(place, oldestSegment);
      out.number(position - end).number(FrameLocation.length(place));
      end = position + FrameLocation.length(place);
    }
    return out.toBytes();
  }

  /** Reads the references of the change at this position. */
  static FrameReferences decode(byte[] payload, long changePosition) {
    var in = new Decoder(payload);
    var positions = new LongArrayList();
    var places = new LongArrayList();
    try {
      long end = 0;
      do {
        long gap = in.number();
        int length = in.int31();
        if (gap < 0 || gap > changePosition - end - length || length < LogFrame.HEADER_BYTES) {
          throw new MalformedException("it does not name an earlier frame");
        }
        positions.addLong(end + gap);
        places.addLong(FrameLocation.of(end + gap, length));
        end += gap + length;
      } while (in.remaining() > 0);
    } catch (MalformedException e) {
      throw UnreadableLogException.impossible("a reference");
    }
    return new FrameReferences(positions.toLongArray(), places.toLongArray());
  }

  long firstPosition() {
    return positions[0];
  }

  long[] places() {
    return places;
  }

  boolean areAllIn(LongPredicate isSegment) {
    return Arrays.stream(positions).map(LogOffset::segment).allMatch(isSegment);
  }
}
