package tessera.routing;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.CopyRoom;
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

  /** Edits, their events and pages of history are smaller, and are never cut short. */
  private static final int LARGE_BYTES = 2 << 20;

  /** A message that has had no frame for so many {@linkplain #review reviews} loses its room. */
  static final int MAX_SILENT_REVIEWS = 15;

  private static final int FIRST = 1;
  private static final int LAST = 2;

  /** A queued message. */
  final class QueuedMessage {
    private final boolean expendable;
    private final Counter total;
    private final CopyRoom.Claim room;
    private byte @Nullable [] bytes;
    private int sentBytes;
    private boolean sent;

    private QueuedMessage(byte[] bytes, boolean expendable, Counter total, CopyRoom.Claim room) {
      this.total = total;
      this.room = room;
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
        room.release();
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

  /** The frames of the message that is arriving, or only its first if it is cut short. */
  private final List<byte[]> arriving = new ArrayList<>(0);

  private final Function<Decoder, CopyRoom.Claim> claimForArrival;
  private CopyRoom.@Nullable Claim arrivalRoom;
  private int silentReviews;
  private int arrivedBytes;
  private boolean isCutShort;

  /**
   * @param claimForArrival gives the claim for a large message that begins with these bytes
   */
  RpcStream(
      Links links, ServerId peer, int stream, Function<Decoder, CopyRoom.Claim> claimForArrival) {
    this.claimForArrival = claimForArrival;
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
    return queuedBytes == 0 && arriving.isEmpty();
  }

  /**
   * Queues a message, and counts its bytes in {@code total} until it is sent. {@link #shed} may
   * drop an expendable one.
   */
  QueuedMessage send(byte[] message, boolean expendable, Counter total) {
    return send(message, expendable, total, CopyRoom.Claim.UNCOUNTED);
  }

  /** Works like the other form, and releases the room once the message has left the queue. */
  QueuedMessage send(byte[] message, boolean expendable, Counter total, CopyRoom.Claim room) {
    var queued = new QueuedMessage(message, expendable, total, room);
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

  /**
   * Drops the expendable messages, to free memory when the peer is gone.
   *
   * @return whether a part of one had been sent
   */
  boolean shed() {
    QueuedMessage first = queue.peek();
    boolean wasPartlySent = first != null && first.expendable && first.sentBytes > 0;
    queue.removeIf(queued -> (queued.expendable || queued.bytes == null) && queued.withdraw());
    if (mayCutShort()) {
      cutShort();
    }
    return wasPartlySent;
  }

  /** Discards everything that belonged to the previous session. */
  void reset() {
    queue.forEach(QueuedMessage::withdraw);
    queue.clear();
    dropArriving();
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
      queued.withdraw();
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
      dropArriving();
      isCutShort = false;
      if (last) {
        return new Decoder(frame, 1, frame.length - 1);
      }
    }
    boolean isOfNone = (frame[0] & FIRST) == 0 && arriving.isEmpty();
    if (isOfNone || arrivedBytes + frame.length > MAX_MESSAGE_BYTES) {
      dropArriving();
      throw new MalformedException("a frame of no message, or of too long a one");
    }
    arrivedBytes += frame.length - 1;
    silentReviews = 0;
    if (!isCutShort) {
      arriving.add(frame);
      // Joining the frames, and then decoding them, takes as much again. A lane joins one message
      // at a time, so the others that are arriving count only once.
      if (mayCutShort() && !tryHoldArrival(last ? 2L * arrivedBytes : arrivedBytes)) {
        cutShort();
      }
    }
    return last ? takeArriving() : null;
  }

  private boolean tryHoldArrival(long bytes) {
    if (arrivalRoom == null) {
      byte[] first = arriving.get(0);
      arrivalRoom = claimForArrival.apply(new Decoder(first, 1, first.length - 1));
    }
    return arrivalRoom.tryHold(bytes);
  }

  boolean holdsRoomForArrival() {
    return arrivalRoom != null;
  }

  /** Is called periodically. A sender may drop the rest of a message without a word. */
  void review() {
    if (holdsRoomForArrival() && ++silentReviews > MAX_SILENT_REVIEWS) {
      cutShort();
    }
  }

  /** Returns whether {@link #onFrame} gave only the start of its last message, for lack of room. */
  boolean wasCutShort() {
    return isCutShort;
  }

  private boolean mayCutShort() {
    return !isUrgent && arrivedBytes > LARGE_BYTES;
  }

  private void cutShort() {
    isCutShort = true;
    arriving.subList(1, arriving.size()).clear();
    releaseArrival();
  }

  private void releaseArrival() {
    if (arrivalRoom != null) {
      arrivalRoom.release();
      arrivalRoom = null;
    }
  }

  private Decoder takeArriving() {
    var whole = ByteBuffer.allocate(isCutShort ? arriving.get(0).length - 1 : arrivedBytes);
    arriving.forEach(frame -> whole.put(frame, 1, frame.length - 1));
    dropArriving();
    return new Decoder(whole.array());
  }

  private void dropArriving() {
    if (!arriving.isEmpty()) {
      arriving.clear();
      arrivedBytes = 0;
      releaseArrival();
    }
  }
}
