package tessera.link;

import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * The frames that are to be sent again. Their streams take turns, so that a short answer does not
 * wait for a large transfer's lost window. A frame is here at most once, so the {@link SendWindow}
 * bounds their number.
 */
final class Retransmissions {
  private record Stream(long key, LongArrayQueue frames) {}

  private final SendWindow sent;
  private final Long2ObjectHashMap<Stream> byKey = new Long2ObjectHashMap<>();
  private final ArrayDeque<Stream> round = new ArrayDeque<>();

  Retransmissions(SendWindow sent) {
    this.sent = sent;
  }

  void add(long frame) {
    if (sent.isAcked(frame) || sent.awaitsRetransmission(frame)) {
      return;
    }
    sent.setAwaitsRetransmission(frame, true);
    Stream stream = byKey.get(sent.stream(frame));
    if (stream == null) {
      stream = new Stream(sent.stream(frame), new LongArrayQueue());
      byKey.put(stream.key, stream);
      round.addLast(stream);
    }
    stream.frames.addLong(frame);
  }

  int streams() {
    return round.size();
  }

  boolean hasFramesOf(long stream) {
    return byKey.containsKey(stream);
  }

  /** Also drops the frames that have been acknowledged after all, as far as they come first. */
  boolean isEmpty() {
    while (!round.isEmpty()) {
      LongArrayQueue frames = round.getFirst().frames;
      while (!frames.isEmpty() && sent.isAcked(frames.peekLong())) {
        frames.pollLong();
      }
      if (!frames.isEmpty()) {
        return false;
      }
      byKey.remove(round.removeFirst().key);
    }
    return true;
  }

  /**
   * Takes the next frame, if there is one and it has at most {@code room} bytes, or else returns
   * {@link SendWindow#NONE}.
   */
  long next(int room) {
    if (isEmpty() || sent.length(round.getFirst().frames.peekLong()) > room) {
      return SendWindow.NONE;
    }
    Stream stream = round.removeFirst();
    long frame = stream.frames.pollLong();
    if (stream.frames.isEmpty()) {
      byKey.remove(stream.key);
    } else {
      round.addLast(stream);
    }
    sent.setAwaitsRetransmission(frame, false);
    return frame;
  }
}
