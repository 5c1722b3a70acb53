package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Spreads the sequencers of busy groups over the servers. A server's <em>load</em> is the number of
 * entries that it orders per second, and is piggybacked on its heartbeats. Twice a second, the
 * server passes busy tokens to members that would still be clearly less loaded than itself. Every
 * move therefore lowers the higher of two loads, and the placement converges. There is no
 * coordinator, and a server that orders nothing runs no timer.
 */
public final class SequencerBalancer {
  public static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);
  private static final long WINDOWS_PER_SECOND = SECONDS.toNanos(1) / WINDOW_NANOS;

  /**
   * After a move, the taker's load must be below the giver's previous load by the giver's load
   * divided by this. The margin keeps noise from moving tokens.
   */
  private static final int MARGIN_DIVISOR = 5;

  /** A token that can be moved. */
  public interface TokenLoad {
    /**
     * Is called if the token was busy in the last window. Returns the servers that could take it.
     */
    List<ServerId> onBusy();

    void moveTo(ServerId taker);
  }

  /** Counts the entries that are ordered with one token in the current window. */
  public final class Tally {
    private final TokenLoad tokenLoad;
    private long window;
    private long entries;

    private Tally(TokenLoad tokenLoad) {
      this.tokenLoad = tokenLoad;
    }

    public void add(long ordered) {
      if (window != currentWindow) {
        window = currentWindow;
        entries = 0;
      }
      if (entries < busyEntries && entries + ordered >= busyEntries) {
        busy.add(this);
      }
      entries += ordered;
      if (windowEntries == 0) {
        timer.setWithin(WINDOW_NANOS);
      }
      windowEntries += ordered;
    }
  }

  /** Load that was handed over, and that the taker's heartbeats may not reflect yet. */
  private record Handover(ServerId taker, long load, long window) {}

  private final int busyEntries;
  private final Liveness liveness;
  private final Clock.Timer timer;
  private final List<Tally> busy = new ArrayList<>();
  private final List<Handover> handovers = new ArrayList<>();
  private long currentWindow;
  private long windowEntries;
  private long load;

  public SequencerBalancer(int busyEntries, Liveness liveness, Clock clock, Metrics metrics) {
    this.busyEntries = busyEntries;
    this.liveness = liveness;
    this.timer = clock.timer(this::onWindowEnded);
    metrics.gauge("sequencer_load", "Entries that this server orders a second.", () -> load);
  }

  public Tally tally(TokenLoad tokenLoad) {
    return new Tally(tokenLoad);
  }

  private void onWindowEnded() {
    load = windowEntries * WINDOWS_PER_SECOND;
    handovers.removeIf(handover -> handover.window() <= currentWindow - 3);
    // Move the lightest tokens first. A token that is busier than all the others together is best
    // left here by itself.
    busy.sort(Comparator.comparingLong(tally -> tally.entries));
    busy.forEach(this::tryHandOver);
    liveness.announceLoad(load);
    if (windowEntries > 0) {
      timer.setAfter(WINDOW_NANOS);
    }
    busy.clear();
    windowEntries = 0;
    currentWindow++;
  }

  private void tryHandOver(Tally token) {
    long weight = token.entries * WINDOWS_PER_SECOND;
    token.tokenLoad.onBusy().stream()
        .min(Comparator.comparingLong(this::loadOf))
        .filter(taker -> loadOf(taker) + weight <= load - load / MARGIN_DIVISOR)
        .ifPresent(
            taker -> {
              token.tokenLoad.moveTo(taker);
              handovers.add(new Handover(taker, weight, currentWindow));
              load -= weight;
            });
  }

  private long loadOf(ServerId server) {
    return liveness.load(server)
        + handovers.stream()
            .filter(handover -> handover.taker().equals(server))
            .mapToLong(Handover::load)
            .sum();
  }
}
