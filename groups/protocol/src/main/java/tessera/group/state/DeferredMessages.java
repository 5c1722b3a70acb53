package tessera.group.state;

import tessera.group.api.Application;
import tessera.base.Prefetch;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.schedule.DeferredDeliveries;

/**
 * Consecutive messages that one replica has taken from its log, and has not yet given to its
 * application. They are safe and logged, so a crash loses nothing by losing them.
 */
final class DeferredMessages implements DeferredDeliveries.Holder {
  /** Receives the messages in order. */
  interface Receiver {
    void onMessage(long position, byte[] message);
  }

  private final DeferredDeliveries shared;
  private final Application application;
  private final Receiver receiver;
  private final Runnable onAgeLimit;
  private @Nullable Encoder batch;
  
  /** The first message, if it was copied out of the batch for the application to prefetch by. */
  private byte @Nullable [] first;

  private long firstPosition;
  private boolean hasDeadline;

  /** The listener must {@link #drain} the messages. */
  DeferredMessages(DeferredDeliveries shared, Application application, Receiver receiver, Runnable onAgeLimit) {
    this.shared = shared;
    this.application = application;
    this.receiver = receiver;
    this.onAgeLimit = onAgeLimit;
  }

  @Override
  public void onAgeLimit() {
    hasDeadline = false;
    onAgeLimit.run();
  }

  /** Reads what a {@link #drain} needs. */
  @Override
  public int prefetch(int depth) {
    if (depth < APPLICATION_DEPTH - 1 || batch == null) {
      return prefetchBatch(depth);
    }
    if (depth < APPLICATION_DEPTH) {
      return Prefetch.of(batch.buffer(), batch.size());
    }
    if (first == null) {
      first = new Decoder(batch.buffer(), 0, batch.size()).bytes();
    }
    return application.prefetch(depth - APPLICATION_DEPTH, first);
  }

  /** Reads what an {@link #offer} needs. */
  int prefetchBatch(int depth) {
    if (depth == 0 || batch == null) {
      return (int) firstPosition + Prefetch.field(first);
    }
    return depth == 1 ? batch.size() : batch.buffer()[batch.size()];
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
      shared.atAgeLimit(this);
    }
    return true;
  }

  /** Removes all messages. The receiver finds this object empty already. */
  void drain() {
    drainTo(receiver);
  }

  private void drainTo(Receiver receiver) {
    Encoder drained = batch;
    if (drained != null) {
      batch = null;
      long position = firstPosition;
      var in = new Decoder(drained.buffer(), 0, drained.size());
      byte[] copied = first;
      first = null;
      if (copied != null) {
        in.skipBytes();
        receiver.onMessage(position++, copied);
      }
      while (in.remaining() > 0) {
        receiver.onMessage(position++, in.bytes());
      }
      shared.release(drained, position - firstPosition);
    }
  }

  void discard() {
    drainTo((position, message) -> {});
  }
}
