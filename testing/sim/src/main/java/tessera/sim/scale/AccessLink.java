package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import tessera.sim.world.EventQueue;

/** The link between one machine and the rest of the network. It is used only between ticks. */
record AccessLink(Way in, Way out) {
  static final AccessLink WIDE = new AccessLink(AccessLink::passAtOnce, AccessLink::passAtOnce);

  /** The directions in which a link is narrow. */
  enum Narrowed {
    BOTH,
    IN,
    OUT
  }

  /** One direction of the link. */
  interface Way {
    /** Lets a packet arrive after those before it, or returns false if it is dropped. */
    boolean pass(int bytes, Runnable arrival);
  }

  static AccessLink narrow(SceneOptions options, EventQueue timeline) {
    return new AccessLink(
        options.narrowed == Narrowed.OUT ? WIDE.in : new Bottleneck(options, timeline),
        options.narrowed == Narrowed.IN ? WIDE.out : new Bottleneck(options, timeline));
  }

  private static boolean passAtOnce(int bytes, Runnable arrival) {
    arrival.run();
    return true;
  }

  /** A token bucket behind a queue, which drops what does not fit. */
  private static final class Bottleneck implements Way {
    private static final long BURST_BYTES = 8 << 10;

    /** About what Ethernet, IP and the transport add to a packet. */
    private static final int HEADER_BYTES = 50;

    /** A longer message is many packets, and is taken whole if the first fits. */
    private static final int PACKET_BYTES = 1_500;

    private final EventQueue timeline;
    private final long bytesPerSecond;
    private final long queueNanos;
    private long spentUntilNanos;

    Bottleneck(SceneOptions options, EventQueue timeline) {
      this.timeline = timeline;
      this.bytesPerSecond = options.narrowKbits * 125L;
      this.queueNanos = options.queueMillis * MILLIS;
    }

    @Override
    public boolean pass(int bytes, Runnable arrival) {
      long nowNanos = timeline.nanos();
      long fromNanos = Math.max(spentUntilNanos, nowNanos - nanosFor(BURST_BYTES));
      if (fromNanos + nanosFor(Math.min(bytes + HEADER_BYTES, PACKET_BYTES))
          > nowNanos + queueNanos) {
        return false;
      }
      spentUntilNanos = fromNanos + nanosFor(bytes + HEADER_BYTES);
      timeline.after(Math.max(0, spentUntilNanos - nowNanos), arrival);
      return true;
    }

    private long nanosFor(long bytes) {
      return bytes * SECONDS / bytesPerSecond;
    }
  }
}
