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
 * Keeps busy groups from sharing a sequencer. A server's <em>load</em> is the entries that it
 * orders a second, and rides on its heartbeats. Twice a second it gives busy tokens to members that
 * would still be clearly less loaded than itself, so every move lowers the higher of two loads and
 * tokens come to rest. Nobody coordinates this, and a server that orders nothing has no timer.
 */
public final class SequencerBalancer {
  public static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);
  private static final long WINDOWS_A_SECOND = SECONDS.toNanos(1) / WINDOW_NANOS;

  /**
   * A move must leave the taker lighter by this part of the giver's load, so noise moves nothing.
   */
  private static final int MARGIN_DIVISOR = 5;

  /** A token that can be moved. */
  public interface TokenLoad {
    /** It was busy in the last window. Gives the servers that could take it. */
    List<ServerId> onBusy();

    void moveTo(ServerId taker);
  }

  /** Counts what is ordered under one token. */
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

  /** Load that was given away, and that its taker's heartbeats may not show yet. */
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
    load = windowEntries * WINDOWS_A_SECOND;
    handovers.removeIf(handover -> handover.window() <= currentWindow - 3);
    // The lightest first: a token that outweighs all the rest does best to be left alone.
    busy.sort(Comparator.comparingLong(tally -> tally.entries));
    busy.forEach(this::lighten);
    liveness.announceLoad(load);
    if (windowEntries > 0) {
      timer.setAfter(WINDOW_NANOS);
    }
    busy.clear();
    windowEntries = 0;
    currentWindow++;
  }

  private void lighten(Tally token) {
    long weight = token.entries * WINDOWS_A_SECOND;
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
