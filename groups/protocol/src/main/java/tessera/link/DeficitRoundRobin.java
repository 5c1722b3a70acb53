package tessera.link;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.link.Links.Channel;
import tessera.link.Links.Source;
import tessera.runtime.Network;

/**
 * Shares one link among its woken channels by deficit round robin (Shreedhar and Varghese, 1995).
 * An urgent wake buys one quantum ahead of the round, so urgency can't be used to take the link.
 */
final class DeficitRoundRobin {
  private static final int QUANTUM_BYTES = Network.MAX_DATAGRAM_BYTES;

  private final Runnable onWake;

  // A lane is in each at most once. One that has gone to rest is skipped when its turn comes.
  private final ArrayDeque<Lane> urgent = new ArrayDeque<>();
  private final ArrayDeque<Lane> round = new ArrayDeque<>();

  private @Nullable Supplier<DeficitRoundRobin> successor;

  DeficitRoundRobin(Runnable onWake) {
    this.onWake = onWake;
  }

  Channel channel(long stream, Source source) {
    return new Lane(this, stream, true, source);
  }

  Channel unorderedChannel(long firstStream, Source source) {
    return new Lane(this, firstStream, false, source);
  }

  boolean isIdle() {
    return urgent.isEmpty() && round.isEmpty();
  }

  /** The link is being put away. A channel that is woken later moves to the one that it becomes. */
  void retire(Supplier<DeficitRoundRobin> next) {
    successor = next;
  }

  /** The lane whose turn it is. That stays so until it rests or has spent its quantum. */
  @Nullable Lane next() {
    while (!urgent.isEmpty()) {
      Lane lane = urgent.getFirst();
      if (lane.awake && lane.deficitBytes > 0) {
        return lane;
      }
      urgent.removeFirst().inUrgent = false;
      if (lane.awake) {
        lane.joinRound();
      }
    }
    while (!round.isEmpty()) {
      Lane lane = round.getFirst();
      if (lane.awake && lane.deficitBytes > 0) {
        return lane;
      }
      round.removeFirst().inRound = false;
      if (lane.awake) {
        lane.joinRound();
      }
    }
    return null;
  }

  /** A channel, as the link sees it. It outlasts sessions, and their dormancy. */
  static final class Lane implements Channel {
    private final boolean isOrdered;
    private final Source source;
    private long stream;
    private DeficitRoundRobin home;
    private int deficitBytes;
    private boolean awake;
    private boolean inUrgent;
    private boolean inRound;

    private Lane(DeficitRoundRobin home, long stream, boolean isOrdered, Source source) {
      this.isOrdered = isOrdered;
      this.home = home;
      this.stream = stream;
      this.source = source;
    }

    @Override
    public void wake() {
      findHome();
      awake = true;
      if (!inUrgent && !inRound) {
        joinRound();
      }
      home.onWake.run();
    }

    @Override
    public void wakeUrgently() {
      findHome();
      awake = true;
      if (!inUrgent) {
        inUrgent = true;
        deficitBytes = QUANTUM_BYTES;
        home.urgent.addLast(this);
      }
      home.onWake.run();
    }

    long stream() {
      return stream;
    }

    byte @Nullable [] poll(Member peer) {
      // Cleared first, so that a wake from within the poll is not lost.
      awake = false;
      byte[] message = source.poll(peer);
      awake |= message != null;
      if (message != null && !isOrdered) {
        stream = StreamKey.next(stream);
      }
      return message;
    }

    void charge(int bytes) {
      deficitBytes -= bytes;
    }

    private void findHome() {
      if (home.successor != null) {
        home = home.successor.get();
      }
    }

    private void joinRound() {
      // A debt is carried over, but credit is not saved up.
      deficitBytes = Math.min(deficitBytes, 0) + QUANTUM_BYTES;
      if (!inRound) {
        inRound = true;
        home.round.addLast(this);
      }
    }
  }
}
