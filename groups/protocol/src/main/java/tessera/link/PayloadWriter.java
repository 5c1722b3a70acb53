package tessera.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import tessera.link.DatagramPayload.Item;
import tessera.runtime.Network;

/**
 * Encodes one {@link DatagramPayload} at a time into a reused buffer, in the format that {@code
 * Decoder} reads.
 */
final class PayloadWriter {
  private static final int MAX_BYTES =
      Network.MAX_DATAGRAM_BYTES - DatagramHeader.MIN_DATAGRAM_BYTES;

  /**
   * Space reserved for the items that follow the frames: a signal, an ack request, a gap and a
   * format.
   */
  private static final int TRAILER_BYTES = SignalHandler.MAX_SIGNAL_BYTES + 9;

  /**
   * Space reserved for the largest ack, so that any frame still fits when it is retransmitted in a
   * later datagram.
   */
  private static final int LEADER_BYTES = 44 + 8 * Ack.MAX_RANGES;

  /** Any frame fits an ordinary datagram, even if it is first sent in a jumbo one. */
  static final int MAX_FRAME_CONTENT_BYTES =
      MAX_BYTES - LEADER_BYTES - TRAILER_BYTES - StreamFrame.MAX_OVERHEAD_BYTES;

  private final byte[] buffer = new byte[Network.JUMBO_DATAGRAM_BYTES];
  private int size;

  /** The numbers of the frames written so far. A frame takes at least five bytes. */
  private final long[] frames = new long[Network.JUMBO_DATAGRAM_BYTES / 5];

  private int frameCount;

  void begin(long cluster, Ack ack) {
    size = 0;
    frameCount = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      buffer[size++] = (byte) (cluster >>> shift);
    }
    long[] ranges = ack.ranges();
    number(ranges.length / 2);
    for (int i = 0; i < ranges.length; i++) {
      number(i == 0 ? ranges[0] : ranges[i - 1] - ranges[i]);
    }
    number(ack.highest() - ack.timed());
    number(ack.heldMicros());
    number(ack.framesBelow());
  }

  /**
   * Returns how many bytes of content one more frame may have. The result is negative if even an
   * empty frame does not fit.
   */
  int roomWithin(int datagramBytes) {
    int most = datagramBytes - DatagramHeader.MIN_DATAGRAM_BYTES;
    int free = most - size - TRAILER_BYTES - StreamFrame.MAX_OVERHEAD_BYTES;
    return Math.min(free, MAX_FRAME_CONTENT_BYTES);
  }

  void frame(SendWindow window, long frame) {
    long previous = window.previous(frame);
    int length = window.length(frame);
    number((window.isLast(frame) ? Item.LAST_FRAME : Item.PARTIAL_FRAME).ordinal());
    number(frame);
    number(previous == SendWindow.NONE ? 0 : frame - previous);
    number(window.stream(frame));
    number(length);
    window.copyContent(frame, buffer, size);
    size += length;
    frames[frameCount++] = frame;
  }

  boolean hasFrames() {
    return frameCount > 0;
  }

  long[] frames() {
    return Arrays.copyOf(frames, frameCount);
  }

  /** Fills the datagram with zeros, as far as frames could fill it. */
  void padTo(int datagramBytes) {
    number(Item.PADDING.ordinal());
    int length = datagramBytes - DatagramHeader.MIN_DATAGRAM_BYTES - TRAILER_BYTES - size - 2;
    number(length);
    Arrays.fill(buffer, size, size + length, (byte) 0);
    size += length;
  }

  void signal(byte[] signal) {
    number(Item.SIGNAL.ordinal());
    number(signal.length);
    System.arraycopy(signal, 0, buffer, size, signal.length);
    size += signal.length;
  }

  void ackUrgency(AckUrgency urgency) {
    if (urgency != AckUrgency.LAZY) {
      number((urgency == AckUrgency.NOW ? Item.ACK_NOW : Item.ACK_SOON).ordinal());
    }
  }

  void gap(long nanos) {
    number(Item.GAP.ordinal());
    number(NANOSECONDS.toMicros(nanos));
  }

  void format(int format) {
    number(Item.FORMAT.ordinal());
    number(format);
  }

  int size() {
    return size;
  }

  /** Encrypts the payload into {@code datagram}, and returns the datagram's length. */
  int seal(SessionCipher cipher, long number, byte[] datagram) {
    return cipher.seal(number, buffer, size, datagram);
  }

  private void number(long value) {
    while ((value & ~0x7fL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
  }
}
