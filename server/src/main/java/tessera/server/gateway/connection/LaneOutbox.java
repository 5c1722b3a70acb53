package tessera.server.gateway.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.server.runtime.ServiceThread;

/**
 * Collects what one lane posts to one event loop, and hands it over as one task when the lane's
 * turn ends. That lane owns it.
 */
public final class LaneOutbox {
  /** So many bytes of events may be on their way uncharged, which spares the lane the accounts. */
  private static final int FREE_BYTES = 128 << 10;

  /** The memory of a further delivery of the event that was posted last. */
  private static final int REPEAT_BYTES = 96;

  private final ServiceThread thread;
  private final Executor loop;
  private final Runnable afterBatch;
  private final Runnable handOver = this::handOver;
  private List<Runnable> deliveries = new ArrayList<>();
  private @Nullable Event lastEvent;
  private long freeBytesPosted;
  private volatile long freeBytesTaken;

  LaneOutbox(ServiceThread thread, Executor loop, Runnable afterBatch) {
    this.thread = thread;
    this.loop = loop;
    this.afterBatch = afterBatch;
  }

  /** Runs a delivery on the loop, after those that were added before it. */
  public void add(Runnable delivery) {
    if (deliveries.isEmpty()) {
      thread.afterTurn(handOver);
    }
    deliveries.add(delivery);
  }

  /** Adds the delivery of an event, for which the caller has paid {@link #chargeFor}. */
  public void add(Event event, Runnable delivery) {
    lastEvent = event;
    add(delivery);
  }

  /** Returns what must be charged while an event of that size is on its way, which is mostly 0. */
  public long chargeFor(Event event, long bytes) {
    long added = event.equals(lastEvent) ? REPEAT_BYTES : bytes;
    if (freeBytesPosted + added - freeBytesTaken > FREE_BYTES) {
      return added;
    }
    freeBytesPosted += added;
    return 0;
  }

  private void handOver() {
    loop.execute(new Batch(this, deliveries, freeBytesPosted));
    deliveries = new ArrayList<>(deliveries.size());
    lastEvent = null;
  }

  private record Batch(LaneOutbox outbox, List<Runnable> deliveries, long freeBytesPosted)
      implements Runnable {
    @Override
    public void run() {
      deliveries.forEach(ServiceBridge::orCrash);
      outbox.freeBytesTaken = freeBytesPosted;
      outbox.afterBatch.run();
    }
  }
}
