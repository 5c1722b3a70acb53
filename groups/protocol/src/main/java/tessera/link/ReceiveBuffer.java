package tessera.link;

import java.io.ByteArrayOutputStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import tessera.base.Counter;

/**
 * Reassembles each stream's messages from a session's frames, which may arrive out of order or
 * duplicated. It keeps no state for a stream that has no frame outstanding.
 */
final class ReceiveBuffer {
  /**
   * Receives each complete message once, in stream order. The bytes are valid only during the call.
   */
  interface Delivery {
    void deliver(StreamFrame message);
  }

  /**
   * The most bytes of incomplete messages that a sender within its flow-control limits can cause.
   */
  private static final int MAX_PIECES_BYTES =
      SendBuffer.MAX_SPLIT_BYTES + SendBuffer.WINDOW_BYTES + 2 * Links.MAX_MESSAGE_BYTES;

  private final Delivery delivery;
  private final Counter malformed;

  // Both hold fewer than StreamFrame.WINDOW entries, and are empty unless a frame is missing.
  private final LongHashSet deliveredEarly = new LongHashSet();
  private final Long2ObjectHashMap<StreamFrame> waitingByPrevious = new Long2ObjectHashMap<>();

  private final Long2ObjectHashMap<ByteArrayOutputStream> piecesByStream =
      new Long2ObjectHashMap<>();
  private long piecesBytes;
  private long deliveredBelow;

  ReceiveBuffer(long deliveredBelow, Delivery delivery, Counter malformed) {
    this.deliveredBelow = deliveredBelow;
    this.delivery = delivery;
    this.malformed = malformed;
  }

  /** Returns the number below which every frame has been delivered. */
  long deliveredBelow() {
    return deliveredBelow;
  }

  boolean isEmpty() {
    return deliveredEarly.isEmpty() && waitingByPrevious.isEmpty() && piecesByStream.isEmpty();
  }

  /** Returns whether the sender has kept to the limits that bound this buffer's memory. */
  boolean hasRoomFor(StreamFrame frame) {
    return frame.number() - deliveredBelow < StreamFrame.WINDOW && piecesBytes <= MAX_PIECES_BYTES;
  }

  void onFrame(StreamFrame frame) {
    if (isDelivered(frame.number())) {
      return;
    }
    if (!isDelivered(frame.previous())) {
      waitingByPrevious.put(frame.previous(), frame.copy());
      return;
    }
    for (StreamFrame next = frame; next != null; next = waitingByPrevious.remove(next.number())) {
      markDelivered(next.number());
      assemble(next);
    }
  }

  private boolean isDelivered(long number) {
    return number < deliveredBelow || deliveredEarly.contains(number);
  }

  private void markDelivered(long number) {
    if (number != deliveredBelow) {
      deliveredEarly.add(number);
      return;
    }
    do {
      deliveredBelow++;
    } while (deliveredEarly.remove(deliveredBelow));
  }

  private void assemble(StreamFrame frame) {
    ByteArrayOutputStream pieces = piecesByStream.get(frame.stream());
    if (pieces == null && frame.last()) {
      delivery.deliver(frame);
      return;
    }
    if (pieces == null) {
      pieces = new ByteArrayOutputStream(2 * frame.length());
      piecesByStream.put(frame.stream(), pieces);
    }
    pieces.write(frame.bytes(), frame.offset(), frame.length());
    piecesBytes += frame.length();
    if (frame.last()) {
      piecesByStream.remove(frame.stream());
      piecesBytes -= pieces.size();
      if (pieces.size() <= Links.MAX_MESSAGE_BYTES) {
        delivery.deliver(frame.with(pieces.toByteArray()));
      } else {
        malformed.increment();
      }
    }
  }
}
