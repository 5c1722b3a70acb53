package tessera.log;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The payload of a {@link LedgerOperation.Kind#LISTED} operation: where a ledger's checkpoint and
 * the records after it lie, in whatever order. Each frame takes a few bytes.
 */
record FrameList(long @Nullable [] checkpoint, List<long[]> records) {
  private static final int IS_BEHIND = 1;
  private static final int CONTINUES = 2;
  private static final int FLAG_BITS = 2;

  static FrameList of(LedgerContents contents) {
    var records = new ArrayList<long[]>();
    for (long index = contents.checkpointIndex() + 1; contents.records().has(index); index++) {
      records.add(contents.records().placesOf(index));
    }
    return new FrameList(contents.checkpoint(), records);
  }

  byte[] encode(long oldestSegment) {
    var payloads = new ArrayList<>(records);
    if (checkpoint != null) {
      payloads.add(0, checkpoint);
    }
    var out = new Encoder().flag(checkpoint != null);
    long end = 0;
    for (long[] places : payloads) {
      for (int i = 0; i < places.length; i++) {
        long position = FrameLocation.position(places[i], oldestSegment);
        int length = FrameLocation.length(places[i]);
        int flags = (position < end ? IS_BEHIND : 0) | (i + 1 < places.length ? CONTINUES : 0);
        out.number(Math.abs(position - end)).number((long) length << FLAG_BITS | flags);
        end = position + length;
      }
    }
    return out.toBytes();
  }

  static FrameList decode(byte[] payload) {
    var in = new Decoder(payload);
    var payloads = new ArrayList<long[]>();
    var places = new LongArrayList();
    try {
      boolean hasCheckpoint = in.flag();
      long end = 0;
      do {
        long distance = in.number();
        int tagged = in.int31();
        int length = tagged >>> FLAG_BITS;
        long position = (tagged & IS_BEHIND) == 0 ? end + distance : end - distance;
        if (length < LogFrame.HEADER_BYTES || length != FrameLocation.length(length)) {
          throw new MalformedException("it names no frame");
        }
        places.addLong(FrameLocation.of(position, length));
        end = position + length;
        if ((tagged & CONTINUES) == 0) {
          payloads.add(places.toLongArray());
          places.clear();
        }
      } while (in.remaining() > 0 || !places.isEmpty());
      return new FrameList(hasCheckpoint ? payloads.remove(0) : null, payloads);
    } catch (MalformedException e) {
      throw UnreadableLogException.impossible("a list of frames");
    }
  }
}
