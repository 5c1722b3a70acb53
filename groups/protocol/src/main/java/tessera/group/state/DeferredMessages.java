package tessera.group.state;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Prefetch;
import tessera.group.api.Application;
import tessera.group.schedule.DeferredDeliveries;
import tessera.group.schedule.DeliveryForecast;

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

  /** The messages of the batch, if they have been copied out for a {@link DeliveryForecast}. */
  private byte @Nullable [][] unpacked;

  private int count;
  private long firstPosition;
  private boolean hasDeadline;

  /** The listener must {@link #drain} the messages. */
  DeferredMessages(
      DeferredDeliveries shared, Application application, Receiver receiver, Runnable onAgeLimit) {
    this.receiver = receiver;
    this.shared = shared;
    this.application = application;
    this.onAgeLimit = onAgeLimit;
  }

  @Override
  public void onAgeLimit() {
    hasDeadline = false;
    onAgeLimit.run();
  }

  @Override
  public int prefetch(int depth) {
    if (depth == 0 || batch == null) {
      return count + Prefetch.field(unpacked);
    }
    return depth == 1 ? batch.size() : batch.buffer()[batch.size()];
  }

  @Override
  public void addTo(DeliveryForecast forecast) {
    if (batch != null) {
      unpacked = unpack(batch);
      for (byte[] message : unpacked) {
        forecast.add(application, message);
      }
    }
  }

  private byte[][] unpack(Encoder packed) {
    if (unpacked != null) {
      return unpacked;
    }
    var in = new Decoder(packed.buffer(), 0, packed.size());
    byte[][] messages = new byte[count][];
    for (int i = 0; i < count; i++) {
      messages[i] = in.bytes();
    }
    return messages;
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
    count++;
    unpacked = null;
    if (!hasDeadline) {
      hasDeadline = true;
      shared.atAgeLimit(this);
    }
    return true;
  }

  /** Removes all messages. The receiver finds this object empty already. */
  void drain() {
    if (batch != null) {
      byte[][] messages = unpack(batch);
      long position = firstPosition;
      discard();
      for (byte[] message : messages) {
        receiver.onMessage(position++, message);
      }
    }
  }

  void discard() {
    if (batch != null) {
      shared.release(batch, count);
      batch = null;
      unpacked = null;
      count = 0;
    }
  }
}
