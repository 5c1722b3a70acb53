package tessera.group.state;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.schedule.DeferredDeliveries;

/**
 * Consecutive messages that one replica has taken from its log, and has not yet given to its
 * application. They are safe and logged, so a crash loses nothing by losing them.
 */
final class DeferredMessages {
  /** Receives the messages in order. */
  interface Receiver {
    void onMessage(long position, byte[] message);
  }

  private final DeferredDeliveries shared;
  private final Runnable onAgeLimit;
  private @Nullable Encoder batch;
  private long firstPosition;
  private boolean hasDeadline;

  /** The listener must {@link #drain} the messages. */
  DeferredMessages(DeferredDeliveries shared, Runnable onAgeLimit) {
    this.shared = shared;
    this.onAgeLimit =
        () -> {
          hasDeadline = false;
          onAgeLimit.run();
        };
  }

  boolean isEmpty() {
    return batch == null;
  }

  /** Adds the message that follows the last one. Returns false if there is no room for it. */
  boolean offer(long position, byte[] message) {
    if (!DeferredDeliveries.fits(batch, message)) {
      return false;
    }
    if (batch == null) {
      batch = shared.acquire();
      firstPosition = position;
      if (batch == null) {
        return false;
      }
    }
    batch.bytes(message);
    if (!hasDeadline) {
      hasDeadline = true;
      shared.atAgeLimit(onAgeLimit);
    }
    return true;
  }

  /** Removes all messages. The receiver finds this object empty already. */
  void drain(Receiver receiver) {
    Encoder drained = batch;
    if (drained != null) {
      batch = null;
      long position = firstPosition;
      for (var in = new Decoder(drained.buffer(), 0, drained.size()); in.remaining() > 0; ) {
        receiver.onMessage(position++, in.bytes());
      }
      shared.release(drained, position - firstPosition);
    }
  }

  void discard() {
    drain((position, message) -> {});
  }
}
