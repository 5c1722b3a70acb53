package tessera.routing;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;

/**
 * One stream to and from one peer. It queues messages of any size and splits them into frames that
 * the link can carry. Each frame is a byte of flags followed by a fragment of the message.
 */
final class RpcStream implements Links.Source {
  static final int FRAME_BYTES = 64 << 10;

  /** The largest message that is reassembled. The whole directory must fit. */
  static final int MAX_MESSAGE_BYTES = 256 << 20;

  /** A stream that has this much queued is full. One message may overshoot the limit. */
  static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final int FIRST = 1;
  private static final int LAST = 2;

  /** A queued message. */
  final class QueuedMessage {
    private final boolean expendable;
    private final Counter total;
    private byte @Nullable [] bytes;
    private int sentBytes;
    private boolean sent;

    private QueuedMessage(byte[] bytes, boolean expendable, Counter total) {
      this.total = total;
      this.bytes = bytes;
      this.expendable = expendable;
    }

    /**
     * Cancels the message if its last frame has not been sent.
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

    boolean isWaiting() {
      return bytes != null;
    }

    private void account(int change) {
      queuedBytes += change;
      total.add(change);
    }
  }

  private final Links.Channel channel;

  private final boolean isUrgent;
  private final ArrayDeque<QueuedMessage> queue = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable ByteArrayOutputStream arriving;

  RpcStream(Links links, ServerId peer, int stream) {
    this.isUrgent = stream == RpcStreams.CALLS;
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
   * Queues a message, and counts its bytes in {@code total} until it is sent. {@link #shed} may
   * drop an expendable one.
   */
  QueuedMessage send(byte[] message, boolean expendable, Counter total) {
    var queued = new QueuedMessage(message, expendable, total);
    queue.add(queued);
    queued.account(message.length);
    if (isUrgent) {
      // All calls share this stream. Without priority it would wait behind every group's stream on
      // a full link.
      channel.wakeUrgently();
    } else {
      channel.wake();
    }
    return queued;
  }

  /** Drops the expendable messages, to free memory when the peer is gone. */
  void shed() {
    queue.removeIf(queued -> (queued.expendable || queued.bytes == null) && queued.withdraw());
  }

  /** Discards everything that belonged to the previous session. */
  void reset() {
    queue.forEach(QueuedMessage::withdraw);
    queue.clear();
    arriving = null;
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    for (QueuedMessage queued = queue.peek(); queued != null; queued = queue.peek()) {
      byte[] bytes = queued.bytes;
      if (bytes != null) {
        writeFrame(queued, bytes, out);
        return true;
      }
      queue.remove();
    }
    return false;
  }

  private void writeFrame(QueuedMessage queued, byte[] bytes, Encoder out) {
    int length = Math.min(FRAME_BYTES, bytes.length - queued.sentBytes);
    queued.sent = queued.sentBytes + length == bytes.length;
    out.number((queued.sentBytes == 0 ? FIRST : 0) | (queued.sent ? LAST : 0));
    out.raw(bytes, queued.sentBytes, length);
    queued.sentBytes += length;
    if (queued.sent) {
      queued.account(-bytes.length);
      queued.bytes = null;
      queue.remove();
    }
  }

  /** Accepts a frame from the peer, and returns the message that it completes, if any. */
  @Nullable Decoder onFrame(byte[] frame) {
    if (frame.length == 0) {
      throw new MalformedException("an empty frame");
    }
    boolean last = (frame[0] & LAST) != 0;
    if ((frame[0] & FIRST) != 0) {
      // This also discards a message that its sender withdrew part way through.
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
