package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Member;

/**
 * Splits a session's messages into frames and keeps each until it is acknowledged. Its limits
 * provide flow control: the peer's {@link ReceiveBuffer} never holds more than they allow.
 */
final class SendBuffer {
  /** The most bytes of content between the oldest unacknowledged frame and the newest. */
  static final int WINDOW_BYTES = 2 << 20;

  /**
   * While partly sent messages total this much, they are finished, oldest first, and no new one is
   * started.
   */
  static final int MAX_SPLIT_BYTES = 8 << 20;

  /**
   * While all send buffers together hold this much, each starts a message only if it holds less
   * than {@link #SHARE_BYTES}.
   */
  static final int TOTAL_SOFT_LIMIT_BYTES = 4 << 20;

  static final int SHARE_BYTES = 32 << 10;

  /** A frame that has been sent at least once. */
  static final class Sent {
    final StreamFrame frame;
    boolean acked;
    boolean awaitsRetransmission;

    Sent(StreamFrame frame) {
      this.frame = frame;
    }
  }

  /** A message, and how much of it has been framed. */
  private static final class Cursor {
    final long stream;
    final byte[] message;
    int offset;

    Cursor(long stream, byte[] message) {
      this.stream = stream;
      this.message = message;
    }
  }

  private final Member peer;
  private final DeficitRoundRobin scheduler;
  private final Counter allHeldBytes;
  private final ArrayDeque<Sent> window = new ArrayDeque<>();

  /** The newest frame of each stream that has one in the window. Any other stream maps to zero. */
  private final Long2LongHashMap newestFrameByStream = new Long2LongHashMap(0);

  /**
   * Partly sent messages. They are keyed by stream, so that two channels on one stream cannot
   * interleave their fragments.
   */
  private final Map<Long, Cursor> splitByStream = new LinkedHashMap<>();

  private long nextFrame;
  private long windowBytes;
  private long splitBytes;
  private long unframedBytes;

  SendBuffer(long nextFrame, Member peer, DeficitRoundRobin scheduler, Counter allHeldBytes) {
    this.allHeldBytes = allHeldBytes;
    this.nextFrame = nextFrame;
    this.peer = peer;
    this.scheduler = scheduler;
  }

  /**
   * Returns a new frame of at most {@code room} bytes, if flow control allows it and a source has
   * data.
   */
  @Nullable Sent next(int room) {
    if (window.size() >= StreamFrame.WINDOW || windowBytes >= WINDOW_BYTES) {
      return null;
    }
    if (!mayBegin()) {
      return splitByStream.isEmpty()
          ? null
          : nextFragment(splitByStream.values().iterator().next(), room);
    }
    for (var channel = scheduler.next(); channel != null; channel = scheduler.next()) {
      Cursor cursor = splitByStream.isEmpty() ? null : splitByStream.get(channel.stream());
      if (cursor == null) {
        byte[] message = channel.poll(peer);
        if (message == null) {
          continue;
        }
        invariant(message.length <= Links.MAX_MESSAGE_BYTES, "a message keeps to the size limit");
        cursor = new Cursor(channel.stream(), message);
        unframedBytes += message.length;
        allHeldBytes.add(message.length);
      }
      Sent sent = nextFragment(cursor, room);
      channel.charge(sent.frame.length() + StreamFrame.MAX_OVERHEAD_BYTES);
      return sent;
    }
    return null;
  }

  /**
   * Releases the oldest frames, as far as they were acknowledged individually or cumulatively by
   * {@code below}.
   */
  void release(long below) {
    while (!window.isEmpty()
        && (window.getFirst().acked || window.getFirst().frame.number() < below)) {
      Sent sent = window.removeFirst();
      sent.acked = true;
      windowBytes -= sent.frame.length();
      allHeldBytes.add(-sent.frame.length());
      // The entry cannot be removed as soon as the frame is acknowledged, because the receiver may
      // still be holding the frame until all earlier ones arrive.
      if (newestFrameByStream.get(sent.frame.stream()) == sent.frame.number()) {
        newestFrameByStream.remove(sent.frame.stream());
      }
    }
  }

  long nextFrame() {
    return nextFrame;
  }

  boolean isEmpty() {
    return window.isEmpty() && splitByStream.isEmpty();
  }

  boolean hasSentFramesBelow(long number) {
    return number <= nextFrame;
  }

  long heldBytes() {
    return windowBytes + unframedBytes;
  }

  private boolean mayBegin() {
    return splitBytes < MAX_SPLIT_BYTES
        && (allHeldBytes.value() < TOTAL_SOFT_LIMIT_BYTES || heldBytes() < SHARE_BYTES);
  }

  private Sent nextFragment(Cursor cursor, int room) {
    int offset = cursor.offset;
    int length = Math.min(room, cursor.message.length - offset);
    boolean last = offset + length == cursor.message.length;
    if (offset == 0 && !last) {
      splitByStream.put(cursor.stream, cursor);
      splitBytes += cursor.message.length;
    } else if (offset > 0 && last) {
      splitByStream.remove(cursor.stream);
      splitBytes -= cursor.message.length;
    }
    cursor.offset += length;
    unframedBytes -= length;

    long number = nextFrame++;
    long previous = newestFrameByStream.put(cursor.stream, number);
    var sent =
        new Sent(
            new StreamFrame(number, previous, cursor.stream, last, cursor.message, offset, length));
    window.addLast(sent);
    windowBytes += length;
    return sent;
  }
}
