package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.base.Counter;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.link.DeficitRoundRobin.ScheduledChannel;

/**
 * Splits a session's messages into frames, which a {@link SendWindow} keeps until they are
 * acknowledged. Its limits provide flow control: the peer's {@link ReceiveBuffer} never holds more
 * than they allow.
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
   * While all of a server's send buffers together hold this much, each starts a message only if it
   * holds less than {@link #SHARE_BYTES}.
   */
  static final int TOTAL_SOFT_LIMIT_BYTES = 4 << 20;

  static final int SHARE_BYTES = 32 << 10;

  /** What remains to be framed of a message that did not fit in one datagram. */
  private static final class Remainder {
    final long stream;
    final int messageBytes;
    final byte[] bytes;
    int offset;

    Remainder(long stream, int messageBytes, byte[] bytes) {
      this.stream = stream;
      this.messageBytes = messageBytes;
      this.bytes = bytes;
    }
  }

  private final int softLimitBytes;
  private final SendWindow window;
  private final Member peer;
  private final DeficitRoundRobin scheduler;
  private final Encoder message;
  private final Counter allHeldBytes;

  /**
   * Partly sent messages. They are keyed by stream, so that two channels on one stream cannot
   * interleave their fragments.
   */
  private final Map<Long, Remainder> splitByStream = new LinkedHashMap<>();

  private long splitBytes;
  private long unframedBytes;

  SendBuffer(SendWindow window, Member peer, DeficitRoundRobin scheduler, LocalEndpoint endpoint) {
    this.softLimitBytes = TOTAL_SOFT_LIMIT_BYTES / endpoint.lanes;
    this.window = window;
    this.peer = peer;
    this.scheduler = scheduler;
    this.message = endpoint.message;
    this.allHeldBytes = endpoint.metrics.heldBytes;
  }

  /**
   * Adds a frame of at most {@code room} bytes to the window and returns its number, if flow
   * control allows it and a source has data. Otherwise it returns {@link SendWindow#NONE}.
   */
  long next(int room) {
    if (isWindowFull()) {
      return SendWindow.NONE;
    }
    if (!mayBegin()) {
      return splitByStream.isEmpty()
          ? SendWindow.NONE
          : nextFragment(splitByStream.values().iterator().next(), room);
    }
    for (var channel = scheduler.next(); channel != null; channel = scheduler.next()) {
      long frame = nextOf(channel, room);
      if (frame != SendWindow.NONE) {
        return frame;
      }
    }
    return SendWindow.NONE;
  }

  /** Works like {@link #next}, but passes over the streams that have frames to send again. */
  long nextBeside(Retransmissions lost, int room) {
    long frame = SendWindow.NONE;
    int passes = isWindowFull() || !mayBegin() ? -1 : lost.streams();
    while (frame == SendWindow.NONE && passes >= 0) {
      ScheduledChannel channel = scheduler.next();
      if (channel == null) {
        break;
      } else if (lost.hasFramesOf(channel.stream())) {
        channel.pass();
        passes--;
      } else {
        frame = nextOf(channel, room);
      }
    }
    return frame;
  }

  private boolean isWindowFull() {
    return window.frames() >= StreamFrame.WINDOW || window.bytes() >= WINDOW_BYTES;
  }

  private long nextOf(ScheduledChannel channel, int room) {
    Remainder remainder = splitByStream.isEmpty() ? null : splitByStream.get(channel.stream());
    if (remainder == null && !channel.poll(peer, message.clear())) {
      return SendWindow.NONE;
    }
    long frame =
        remainder != null ? nextFragment(remainder, room) : firstFragment(channel.stream(), room);
    channel.charge(window.length(frame) + StreamFrame.MAX_OVERHEAD_BYTES);
    return frame;
  }

  /** See {@link SendWindow#release}. */
  void release(long below) {
    allHeldBytes.add(-window.release(below));
  }

  boolean isEmpty() {
    return window.frames() == 0 && splitByStream.isEmpty();
  }

  long heldBytes() {
    return window.bytes() + unframedBytes;
  }

  private boolean mayBegin() {
    return splitBytes < MAX_SPLIT_BYTES
        && (allHeldBytes.value() < softLimitBytes || heldBytes() < SHARE_BYTES);
  }

  /** Frames the message that has just been polled, and sets aside what does not fit. */
  private long firstFragment(long stream, int room) {
    int size = message.size();
    invariant(size <= Links.MAX_MESSAGE_BYTES, "a message keeps to the size limit");
    allHeldBytes.add(size);
    if (size > room) {
      byte[] rest = Arrays.copyOfRange(message.buffer(), room, size);
      splitByStream.put(stream, new Remainder(stream, size, rest));
      splitBytes += size;
      unframedBytes += rest.length;
    }
    return window.add(stream, size <= room, message.buffer(), 0, Math.min(size, room));
  }

  private long nextFragment(Remainder remainder, int room) {
    int offset = remainder.offset;
    int length = Math.min(room, remainder.bytes.length - offset);
    boolean last = offset + length == remainder.bytes.length;
    if (last) {
      splitByStream.remove(remainder.stream);
      splitBytes -= remainder.messageBytes;
    }
    remainder.offset += length;
    unframedBytes -= length;
    return window.add(remainder.stream, last, remainder.bytes, offset, length);
  }
}
