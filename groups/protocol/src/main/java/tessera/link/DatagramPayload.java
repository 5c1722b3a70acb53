package tessera.link;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.MalformedException;

/**
 * The plaintext of a sealed datagram: the sender's cluster id, an ack, and then any number of
 * items.
 *
 * @param cluster repeated here because a session can begin before either end knows its cluster
 * @param gapMicros the minimum interval between datagrams that the sender requests
 * @param format the sender's active format, or 0 if the recipient is known to have been told
 */
record DatagramPayload(
    long cluster,
    Ack ack,
    List<StreamFrame> frames,
    byte @Nullable [] signal,
    AckUrgency ackUrgency,
    int gapMicros,
    int format) {

  /** The tag before each item. */
  enum Item {
    LAST_FRAME,
    PARTIAL_FRAME,
    SIGNAL,
    ACK_NOW,
    GAP,
    ACK_SOON,
    FORMAT,
    PADDING
  }

  private static final Item[] ITEMS = Item.values();

  /** Reads what a {@link PayloadWriter} wrote. The frames point into {@code bytes}. */
  static DatagramPayload read(byte[] bytes, int length) {
    var in = new Decoder(bytes, 0, length);
    long cluster = in.fixed64();
    Ack ack = readAck(in);
    var frames = new ArrayList<StreamFrame>();
    byte[] signal = null;
    AckUrgency ackUrgency = AckUrgency.LAZY;
    int gapMicros = 0;
    int format = 0;
    while (in.remaining() > 0) {
      switch (in.choice(ITEMS)) {
        case LAST_FRAME -> frames.add(readFrame(in, bytes, true));
        case PARTIAL_FRAME -> frames.add(readFrame(in, bytes, false));
        case SIGNAL -> signal = in.bytes();
        case ACK_NOW -> ackUrgency = AckUrgency.NOW;
        case ACK_SOON -> ackUrgency = AckUrgency.SOON;
        case GAP -> gapMicros = in.int31();
        case FORMAT -> format = in.int31();
        case PADDING -> in.skipBytes();
      }
    }
    return new DatagramPayload(cluster, ack, frames, signal, ackUrgency, gapMicros, format);
  }

  boolean callsForAck() {
    return ackUrgency == AckUrgency.NOW || !frames.isEmpty();
  }

  private static Ack readAck(Decoder in) {
    int count = in.int31();
    if (count > Ack.MAX_RANGES) {
      throw new MalformedException("an ack has too many ranges");
    }
    long[] ranges = new long[2 * count];
    for (int i = 0; i < ranges.length; i++) {
      ranges[i] = i == 0 ? in.number() : ranges[i - 1] - in.number();
    }
    long highest = count == 0 ? 0 : ranges[0];
    return new Ack(ranges, highest - in.number(), in.int31(), in.number());
  }

  private static StreamFrame readFrame(Decoder in, byte[] bytes, boolean last) {
    long number = in.number();
    int distance = in.int31();
    long stream = in.number();
    int length = in.skipBytes();
    if (number <= distance) {
      throw new MalformedException("a frame points back past the first");
    }
    long previous = distance == 0 ? 0 : number - distance;
    return new StreamFrame(number, previous, stream, last, bytes, in.offset() - length, length);
  }
}
