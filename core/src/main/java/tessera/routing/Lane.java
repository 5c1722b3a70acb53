package tessera.routing;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;

/**
 * One stream to and from one peer. It queues messages of any size, and cuts them into frames that
 * the link can carry: a byte of flags, then a piece of the message.
 */
final class Lane implements Links.Source {
  static final int FRAME_BYTES = 64 << 10;

  /** The largest message that is put together again. The whole directory must fit. */
  static final int MAX_MESSAGE_BYTES = 256 << 20;

  /** A lane that holds this much has no room. One message may overshoot it. */
  static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final int FIRST = 1;
  private static final int LAST = 2;

  /** A queued message. */
  final class Parcel {
    private final boolean expendable;
    private final Counter total;
    private byte @Nullable [] bytes;
    private int sentBytes;
    private boolean sent;

    private Parcel(byte[] bytes, boolean expendable, Counter total) {
      this.total = total;
      this.bytes = bytes;
      this.expendable = expendable;
    }

    /**
     * Takes the message back if its last frame has not left.
     *
     * @return true if the peer will never see it
     */
    boolean withdraw() {
      if (bytes != null) {
        account(-bytes.length);
        bytes = null;
      }
      return !sent;
    }

    private void account(int change) {
      queuedBytes += change;
      total.add(change);
    }
  }

  private final Links.Channel channel;

  private final boolean isUrgent;
  private final ArrayDeque<Parcel> queue = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable ByteArrayOutputStream arriving;

  Lane(Links links, ServerId peer, int stream) {
    this.isUrgent = stream == Lanes.CALLS;
    this.channel = links.channel(peer, Links.Protocol.ROUTING, stream, this);
  }

  boolean hasRoom() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  boolean isIdle() {
    return queuedBytes == 0 && arriving == null;
  }

  /**
   * Queues a message, and counts it in {@code total} meanwhile. An expendable one is dropped by
   * {@link #shed}.
   */
  Parcel send(byte[] message, boolean expendable, Counter total) {
    var parcel = new Parcel(message, expendable, total);
    queue.add(parcel);
    parcel.account(message.length);
    if (isUrgent) {
      // Every call shares this one lane, which on a full link would wait behind each group in turn.
      channel.wakeUrgently();
    } else {
      channel.wake();
    }
    return parcel;
  }

  /** Frees what a peer that is gone can do without. */
  void shed() {
    queue.removeIf(parcel -> (parcel.expendable || parcel.bytes == null) && parcel.withdraw());
  }

  /** Forgets all that belonged to the last session. */
  void reset() {
    queue.forEach(Parcel::withdraw);
    queue.clear();
    arriving = null;
  }

  @Override
  public byte @Nullable [] poll(Member peer) {
    for (Parcel parcel = queue.peek(); parcel != null; parcel = queue.peek()) {
      byte[] bytes = parcel.bytes;
      if (bytes != null) {
        return nextFrame(parcel, bytes);
      }
      queue.remove();
    }
    return null;
  }

  private byte[] nextFrame(Parcel parcel, byte[] bytes) {
    int length = Math.min(FRAME_BYTES, bytes.length - parcel.sentBytes);
    var frame = new byte[1 + length];
    System.arraycopy(bytes, parcel.sentBytes, frame, 1, length);
    parcel.sent = parcel.sentBytes + length == bytes.length;
    frame[0] = (byte) ((parcel.sentBytes == 0 ? FIRST : 0) | (parcel.sent ? LAST : 0));
    parcel.sentBytes += length;
    if (parcel.sent) {
      parcel.account(-bytes.length);
      parcel.bytes = null;
      queue.remove();
    }
    return frame;
  }

  /** Takes a frame from the peer, and gives the message that it completes, if any. */
  @Nullable Decoder onFrame(byte[] frame) {
    if (frame.length == 0) {
      throw new MalformedException("an empty frame");
    }
    boolean last = (frame[0] & LAST) != 0;
    if ((frame[0] & FIRST) != 0) {
      // This also ends a message that its sender withdrew half way.
      arriving = last ? null : new ByteArrayOutputStream();
      if (last) {
        return new Decoder(frame, 1, frame.length - 1);
      }
    }
    ByteArrayOutputStream message = arriving;
    arriving = null;
    if (message == null || message.size() + frame.length > MAX_MESSAGE_BYTES) {
      throw new MalformedException("a frame of no message, or of too long a one");
    }
    message.write(frame, 1, frame.length - 1);
    if (last) {
      return new Decoder(message.toByteArray());
    }
    arriving = message;
    return null;
  }
}
