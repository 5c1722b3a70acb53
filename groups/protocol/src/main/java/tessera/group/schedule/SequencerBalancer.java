package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.Group.Traffic;
import tessera.link.Distance;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.liveness.Vitals;
import tessera.runtime.Clock;

/**
 * Spreads the sequencers of busy groups over the servers. A server's <em>load</em> is the number of
 * entries that it orders per second, and is piggybacked on its heartbeats. Twice a second, the
 * server passes busy tokens to members that would still be clearly less loaded than itself. Every
 * move therefore lowers the higher of two loads, and the placement converges. There is no
 * coordinator, and a server that orders nothing runs no timer.
 *
 * <p>A server is <em>reserved</em> while it is a member of a group whose traffic is heavy and at
 * least half of the server's load, whether or not it is the sequencer. It passes the other tokens
 * that it uses to members that are not reserved, and those groups' clients follow the tokens. This
 * needs no view change. Only a server with a light load relieves it in that way. Otherwise one that
 * had lost its tokens in a failure would count as reserved, and leave them all to the busiest.
 */
public final class SequencerBalancer {
  public static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);
  private static final long WINDOWS_PER_SECOND = SECONDS.toNanos(1) / WINDOW_NANOS;

  /**
   * After a move, the taker's load must be below the giver's previous load by the giver's load
   * divided by this. The margin keeps noise from moving tokens.
   */
  private static final int MARGIN_DIVISOR = 5;

  /** A saturated server still takes tokens from one that is this much busier. */
  private static final int BUSY_MARGIN_PERCENT = 10;

  /** Heavy traffic is this many times the rate at which a group counts as busy. */
  private static final int HEAVY_FACTOR = 5;

  /** A server stays reserved for this many windows after the traffic has become light. */
  private static final int RESERVED_WINDOWS = 4;

  /** A token that can be moved. */
  public interface TokenLoad {
    /**
     * Is called if the token was busy in the last window, or was used at all on a reserved server.
     * Returns the servers that could take it.
     */
    List<ServerId> onBusy();

    void moveTo(ServerId taker);

    /** Is called when a message of a member that is far away has been ordered. */
    void onFarMessage(ServerId sender, long position);
  }

  /** Counts the entries that are ordered with one token in the current window. */
  public final class Tally {
    private final TokenLoad tokenLoad;
    private long window;
    private long entries;
    private boolean isListed;

    private Tally(TokenLoad tokenLoad) {
      this.tokenLoad = tokenLoad;
    }

    public int prefetch() {
      return (int) entries;
    }

    /** Notes that a message came from another member, and returns whether that is far away. */
    public boolean onMessageOf(ServerId sender, long position) {
      boolean isFar = isFar(sender);
      if (isFar) {
        tokenLoad.onFarMessage(sender, position);
      }
      return isFar;
    }

    public void add(long ordered) {
      if (window != currentWindow) {
        window = currentWindow;
        entries = 0;
      }
      entries += ordered;
      if (!isListed && (entries >= busyEntries || isReserved())) {
        isListed = true;
        busy.add(this);
      }
      if (windowEntries == 0) {
        timer.setWithin(WINDOW_NANOS);
      }
      windowEntries += ordered;
    }
  }

  /** Load that was handed over, and that the taker's heartbeats may not reflect yet. */
  private record Handover(ServerId taker, long load, long window) {}

  private final ServerId self;
  private final int busyEntries;
  private final Liveness liveness;
  private final Links links;
  private final Clock.Timer timer;
  private final List<Tally> busy = new ArrayList<>();
  private final List<Handover> handovers = new ArrayList<>();
  private long currentWindow;
  private long windowEntries;
  private long load;
  private long reservedUntilWindow;

  public SequencerBalancer(
      ServerId self,
      int busyEntries,
      Liveness liveness,
      Links links,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.links = links;
    this.busyEntries = busyEntries;
    this.liveness = liveness;
    this.timer = clock.timer(this::onWindowEnded);
    metrics.gauge(
        "sequencer_load",
        "Entries that this server orders a second.",
        Metrics.Merge.SUM,
        () -> load);
  }

  public Tally tally(TokenLoad tokenLoad) {
    return new Tally(tokenLoad);
  }

  /** Whether that server last reported that it is reserved for a group with heavy traffic. */
  private boolean isReserved(ServerId server) {
    return Liveness.isReserved(liveness.load(server));
  }

  /** Whether this server keeps the tokens that it could return, to relieve a reserved one. */
  public boolean relieves(ServerId server) {
    return isReserved(server) && isLight(load);
  }

  private boolean couldRelieve(ServerId taker) {
    return !isReserved(taker) && isLight(loadOf(taker));
  }

  private boolean isLight(long load) {
    return load < (long) HEAVY_FACTOR * busyEntries * WINDOWS_PER_SECOND;
  }

  /**
   * Whether a server has the time for another token. One that has just returned orders nothing, but
   * is saturated while it catches up and compiles its code, so it gets its tokens as it warms up.
   */
  public boolean hasTimeForTokens(ServerId taker) {
    Vitals theirs = liveness.vitals(taker);
    return !theirs.isSaturated()
        || theirs.busyPercent() < liveness.vitals(self).busyPercent() - BUSY_MARGIN_PERCENT;
  }

  public boolean isFar(ServerId server) {
    return links.distanceTo(server) == Distance.FAR;
  }

  /** Whether a server has room for a token of that load, and would not pass it back. */
  public boolean wouldKeep(ServerId taker, long weight) {
    long itsLoad = loadOf(taker) + weight;
    long busyLoad = busyEntries * WINDOWS_PER_SECOND;
    boolean isSlight = weight < busyLoad && itsLoad < HEAVY_FACTOR * busyLoad;
    return (isReserved() || !isReserved(taker))
        && (isSlight || load > itsLoad - itsLoad / MARGIN_DIVISOR);
  }

  private boolean isReserved() {
    return currentWindow < reservedUntilWindow;
  }

  Traffic trafficOf(long entriesInWindow) {
    long heavyEntries = (long) HEAVY_FACTOR * busyEntries;
    if (entriesInWindow >= heavyEntries) {
      return Traffic.HEAVY;
    }
    return entriesInWindow >= heavyEntries / 2 ? Traffic.MODERATE : Traffic.LIGHT;
  }

  void onTraffic(Traffic traffic, long entriesInWindow) {
    boolean isHeavy = traffic == Traffic.HEAVY || (traffic == Traffic.MODERATE && isReserved());
    // If the other tokens are the larger load, passing them all away would bury their takers.
    boolean dominates = 2 * entriesInWindow * WINDOWS_PER_SECOND >= load;
    if (isHeavy && dominates) {
      reservedUntilWindow = currentWindow + RESERVED_WINDOWS;
      timer.setWithin(WINDOW_NANOS);
    }
  }

  private void onWindowEnded() {
    load = windowEntries * WINDOWS_PER_SECOND;
    handovers.removeIf(handover -> handover.window() <= currentWindow - 3);
    // Move the lightest tokens first. A token that is busier than all the others together is best
    // left here by itself.
    busy.sort(Comparator.comparingLong(tally -> tally.entries));
    busy.forEach(this::tryHandOver);
    // The lowest bit of the announced figure says whether this server is reserved.
    liveness.announceLoad(2 * load + (isReserved() ? 1 : 0));
    if (windowEntries > 0 || isReserved()) {
      timer.setAfter(WINDOW_NANOS);
    }
    busy.clear();
    windowEntries = 0;
    currentWindow++;
  }

  private void tryHandOver(Tally token) {
    token.isListed = false;
    long weight = token.entries * WINDOWS_PER_SECOND;
    token.tokenLoad.onBusy().stream()
        // A server behind a slow link looks idle, but would order far less than this one does.
        .filter(taker -> !liveness.isDistant(taker) && hasTimeForTokens(taker))
        .min(
            Comparator.<ServerId, Boolean>comparing(taker -> !couldRelieve(taker))
                .thenComparingLong(this::loadOf))
        .filter(taker -> isBetterOff(token, taker, weight))
        .ifPresent(
            taker -> {
              token.tokenLoad.moveTo(taker);
              handovers.add(new Handover(taker, weight, currentWindow));
              load -= weight;
            });
  }

  private boolean isBetterOff(Tally token, ServerId taker, long weight) {
    if (isReserved() ? couldRelieve(taker) : relieves(taker)) {
      // All members of a heavy group are reserved, or are about to be.
      return isReserved() && trafficOf(token.entries) != Traffic.HEAVY;
    }
    return token.entries >= busyEntries && loadOf(taker) + weight <= load - load / MARGIN_DIVISOR;
  }

  private long loadOf(ServerId server) {
    return liveness.load(server) / 2
        + handovers.stream()
            .filter(handover -> handover.taker().equals(server))
            .mapToLong(Handover::load)
            .sum();
  }
}
