package tessera.link;

import java.util.Arrays;

/**
 * A message, or a piece of one. Frames are numbered from 1 across all of a session's streams, and
 * keep their number when they are sent again.
 *
 * @param previous the frame to be delivered before this one, or zero if the sender knows that its
 *     stream has none outstanding. This is what orders a stream without a table of streams.
 * @param last whether this piece ends its message
 */
record StreamFrame(
    long number, long previous, long stream, boolean last, byte[] bytes, int offset, int length) {

  /** The most that a frame adds to its content on the wire. */
  static final int MAX_OVERHEAD_BYTES = 20;

  /** How far past its oldest unacknowledged frame a sender may go. */
  static final int WINDOW = 8192;

  /** The same frame with other content, which is all of the array. */
  StreamFrame with(byte[] content) {
    return new StreamFrame(number, previous, stream, last, content, 0, content.length);
  }

  /** One that outlasts the datagram that it came in. */
  StreamFrame copy() {
    return with(Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
