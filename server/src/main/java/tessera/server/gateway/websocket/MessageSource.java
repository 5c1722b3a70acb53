package tessera.server.gateway.websocket;

import org.jspecify.annotations.Nullable;

/** Has messages for one WebSocket, and waits in the queue of its {@link WebSocketWriteBuffer}. */
abstract class MessageSource {
  /** The memory of a waiting message, excluding its text. */
  private static final int OVERHEAD_BYTES = 80;

  /** The queue is linked, because an array would keep its largest size, which nobody pays for. */
  @Nullable MessageSource nextInQueue;

  /** Returns the memory that a waiting message takes. */
  static long chargeFor(byte[] json) {
    return (long) OVERHEAD_BYTES + json.length;
  }

  /** Returns the next message. After it has returned null, the source is no longer queued. */
  abstract byte @Nullable [] peek();

  /** Lets go of the message that {@link #peek} has returned. */
  abstract void advance();

  /**
   * Returns whether so many connections get its messages that they must wait for the background.
   */
  boolean isInCrowd() {
    return false;
  }
}
