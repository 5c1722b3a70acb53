package tessera.link;

import java.util.Arrays;

/**
 * A message or a fragment of one. Frames are numbered from 1 across all of a session's streams, and
 * keep their number when they are retransmitted.
 *
 * @param previous the frame to deliver before this one, or zero if the sender knows that the stream
 *     has none outstanding. This orders each stream without a table of streams.
 * @param last whether this fragment ends its message
 */
record StreamFrame(
    long number, long previous, long stream, boolean last, byte[] bytes, int offset, int length) {

  /** The most that a frame adds to its content on the wire. */
  static final int MAX_OVERHEAD_BYTES = 20;

  /** How far past its oldest unacknowledged frame a sender may go. */
  static final int WINDOW = 8192;

  /** Returns this frame with the first bytes of the given array as its content. */
  StreamFrame with(byte[] content, int contentBytes) {
    return new StreamFrame(number, previous, stream, last, content, 0, contentBytes);
  }

  /** Returns a copy that stays valid after the datagram's buffer is reused. */
  StreamFrame copy() {
    return with(Arrays.copyOfRange(bytes, offset, offset + length), length);
  }
}
