package tessera.link;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Prefetch;
import tessera.link.Links.Channel;
import tessera.link.Links.Source;
import tessera.runtime.Network;

/**
 * Shares one link among its active channels by deficit round robin (Shreedhar and Varghese, 1995).
 * An urgent wake gives a channel only one quantum ahead of the round, so it cannot monopolise the
 * link.
 */
final class DeficitRoundRobin {
  private static final int QUANTUM_BYTES = Network.MAX_DATAGRAM_BYTES;

  private final Runnable onWake;

  // A channel is in each queue at most once. An idle one is dropped when it reaches the head.
  private final ArrayDeque<ScheduledChannel> urgent = new ArrayDeque<>();
  private final ArrayDeque<ScheduledChannel> round = new ArrayDeque<>();

  private @Nullable Supplier<DeficitRoundRobin> successor;
  private boolean isPrompt;

  DeficitRoundRobin(Runnable onWake) {
    this.onWake = onWake;
  }

  Channel channel(long stream, Source source) {
    return new ScheduledChannel(this, stream, true, source);
  }

  Channel unorderedChannel(long firstStream, Source source) {
    return new ScheduledChannel(this, firstStream, false, source);
  }

  boolean isIdle() {
    return urgent.isEmpty() && round.isEmpty();
  }

  /** Returns whether the awake channels are to be served now, because not all of them are lazy. */
  boolean isPrompt() {
    return isPrompt;
  }

  /** Ends the wait of the lazy channels. */
  void expedite() {
    isPrompt = true;
  }

  /**
   * Called when the link becomes dormant. A channel that is woken later moves to the scheduler that
   * {@code next} supplies.
   */
  void retire(Supplier<DeficitRoundRobin> next) {
    successor = next;
  }

  /** Returns the channel to serve. It stays the same until it is idle or has used its quantum. */
  @Nullable ScheduledChannel next() {
    while (!urgent.isEmpty()) {
      ScheduledChannel channel = urgent.getFirst();
      if (channel.awake && channel.deficitBytes > 0) {
        return channel;
      }
      urgent.removeFirst().inUrgent = false;
      if (channel.awake) {
        channel.joinRound();
      }
    }
    while (!round.isEmpty()) {
      ScheduledChannel channel = round.getFirst();
      if (channel.awake && channel.deficitBytes > 0) {
        return channel;
      }
      round.removeFirst().inRound = false;
      if (channel.awake) {
        channel.joinRound();
      }
    }
    isPrompt = false;
    return null;
  }

  /** The scheduler's state for one channel. It survives new sessions and dormant periods. */
  static final class ScheduledChannel implements Channel {
    private final boolean isOrdered;
    private final Source source;
    private long stream;
    private DeficitRoundRobin scheduler;
    private int deficitBytes;
    private boolean awake;
    private boolean inUrgent;
    private boolean inRound;

    private ScheduledChannel(
        DeficitRoundRobin scheduler, long stream, boolean isOrdered, Source source) {
      this.isOrdered = isOrdered;
      this.scheduler = scheduler;
      this.stream = stream;
      this.source = source;
    }

    @Override
    public void wake() {
      wakeLazily();
      scheduler.expedite();
    }

    @Override
    public void wakeLazily() {
      followSuccessor();
      awake = true;
      if (!inUrgent && !inRound) {
        joinRound();
      }
      scheduler.onWake.run();
    }

    @Override
    public void wakeUrgently() {
      followSuccessor();
      awake = true;
      if (!inUrgent) {
        inUrgent = true;
        deficitBytes = QUANTUM_BYTES;
        scheduler.urgent.addLast(this);
      }
      scheduler.expedite();
      scheduler.onWake.run();
    }

    @Override
    public int prefetch() {
      return deficitBytes + Prefetch.field(scheduler);
    }

    long stream() {
      return stream;
    }

    boolean poll(Member peer, Encoder out) {
      // The flag is cleared first, so that a wake from within the poll is not lost.
      awake = false;
      boolean hasMessage = source.poll(peer, out);
      awake |= hasMessage;
      if (hasMessage && !isOrdered) {
        stream = StreamKey.next(stream);
      }
      return hasMessage;
    }

    void charge(int bytes) {
      deficitBytes -= bytes;
    }

    /** Gives up the rest of this turn. */
    void pass() {
      deficitBytes = 0;
    }

    private void followSuccessor() {
      if (scheduler.successor != null) {
        scheduler = scheduler.successor.get();
      }
    }

    private void joinRound() {
      // An overdraft carries over to the next round, but unused credit does not.
      deficitBytes = Math.min(deficitBytes, 0) + QUANTUM_BYTES;
      if (!inRound) {
        inRound = true;
        scheduler.round.addLast(this);
      }
    }
  }
}
