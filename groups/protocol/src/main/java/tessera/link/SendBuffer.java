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
 * Cuts a session's messages into frames, and keeps each until it is acknowledged. Its limits are
 * the flow control: the peer's {@link ReceiveBuffer} never holds more than they allow.
 */
final class SendBuffer {
  /** The most content between the oldest unacknowledged frame and the newest. */
  static final int WINDOW_BYTES = 2 << 20;

  /** While this much is half sent, messages are finished, oldest first, instead of begun. */
  static final int MAX_SPLIT_BYTES = 8 << 20;

  /** While all outboxes together hold this much, each begins a message only within its share. */
  static final int EASY_BYTES = 4 << 20;

  static final int SHARE_BYTES = 32 << 10;

  /** A frame that has been sent at least once. */
  static final class Sent {
    final StreamFrame frame;
    boolean acked;
    boolean awaitsRepair;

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

  /** For the streams that have a frame in the window; any other gives zero. */
  private final Long2LongHashMap newestFrameByStream = new Long2LongHashMap(0);

  /** By stream and not by channel, so that two channels on one stream can't mix their pieces. */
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

  /** A new frame with at most {@code room} bytes, if flow control allows and a source has one. */
  @Nullable Sent next(int room) {
    if (window.size() >= StreamFrame.WINDOW || windowBytes >= WINDOW_BYTES) {
      return null;
    }
    if (!mayBegin()) {
      return splitByStream.isEmpty() ? null : cut(splitByStream.values().iterator().next(), room);
    }
    for (var lane = scheduler.next(); lane != null; lane = scheduler.next()) {
      Cursor cursor = splitByStream.isEmpty() ? null : splitByStream.get(lane.stream());
      if (cursor == null) {
        byte[] message = lane.poll(peer);
        if (message == null) {
          continue;
        }
        invariant(message.length <= Links.MAX_MESSAGE_BYTES, "a message keeps to the size limit");
        cursor = new Cursor(lane.stream(), message);
        unframedBytes += message.length;
        allHeldBytes.add(message.length);
      }
      Sent sent = cut(cursor, room);
      lane.charge(sent.frame.length() + StreamFrame.MAX_OVERHEAD_BYTES);
      return sent;
    }
    return null;
  }

  /** Lets go of the oldest frames, as far as they were acknowledged singly or by {@code below}. */
  void release(long below) {
    while (!window.isEmpty()
        && (window.getFirst().acked || window.getFirst().frame.number() < below)) {
      Sent sent = window.removeFirst();
      sent.acked = true;
      windowBytes -= sent.frame.length();
      allHeldBytes.add(-sent.frame.length());
      // Not when it is acknowledged: until all before it have arrived, it may still be waiting.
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
        && (allHeldBytes.value() < EASY_BYTES || heldBytes() < SHARE_BYTES);
  }

  private Sent cut(Cursor cursor, int room) {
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
