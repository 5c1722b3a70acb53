package tessera.link;

import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Encoder;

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

  /** A busy group's batches are seldom larger. */
  private static final int MAX_SPARE_BYTES = 16 << 10;

  private final Delivery delivery;
  private final Counter malformed;

  // Both hold fewer than StreamFrame.WINDOW entries, and are empty unless a frame is missing.
  private final LongHashSet deliveredEarly = new LongHashSet();
  private final Long2ObjectHashMap<StreamFrame> waitingByPrevious = new Long2ObjectHashMap<>();

  private final Long2ObjectHashMap<Encoder> piecesByStream = new Long2ObjectHashMap<>();

  /**
   * A small buffer for the next message in pieces. A full datagram usually ends in the middle of a
   * message, which the next one completes.
   */
  private @Nullable Encoder spare;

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
    if (isEmpty() && frame.number() == deliveredBelow && frame.last()) {
      // This is the usual case, and needs none of the tables.
      deliveredBelow++;
      delivery.deliver(frame);
      return;
    }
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
    Encoder pieces = piecesByStream.get(frame.stream());
    if (pieces == null && frame.last()) {
      delivery.deliver(frame);
      return;
    }
    if (pieces == null) {
      pieces = spare != null ? spare.clear() : new Encoder(2 * frame.length());
      spare = null;
      piecesByStream.put(frame.stream(), pieces);
    }
    pieces.raw(frame.bytes(), frame.offset(), frame.length());
    piecesBytes += frame.length();
    if (frame.last()) {
      piecesByStream.remove(frame.stream());
      piecesBytes -= pieces.size();
      if (pieces.size() <= Links.MAX_MESSAGE_BYTES) {
        delivery.deliver(frame.with(pieces.buffer(), pieces.size()));
      } else {
        malformed.increment();
      }
      if (pieces.size() <= MAX_SPARE_BYTES) {
        spare = pieces;
      }
    }
  }
}
