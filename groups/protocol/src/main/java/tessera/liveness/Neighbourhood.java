package tessera.liveness;

import java.util.Collection;
import java.util.List;
import tessera.base.ServerId;
import tessera.liveness.Liveness.Verdict;

/** Compares this server with the neighbours that would get its work if it declared itself slow. */
final class Neighbourhood {
  /** A disk is late only if it is this many times later than the neighbours' median. */
  private static final int LATE_DISK_FACTOR = 4;

  private final List<HeartbeatMonitor> takers;

  Neighbourhood(ServerId self, Collection<HeartbeatMonitor> neighbours) {
    List<HeartbeatMonitor> well =
        neighbours.stream()
            .filter(it -> it.flapDamper().verdict() == Verdict.ALIVE && !it.isSlow())
            .filter(it -> !it.server().sameHost(self))
            .toList();
    // A token goes to a member that has lately failed only if there is no other.
    List<HeartbeatMonitor> steady = well.stream().filter(it -> it.flapDamper().isSteady()).toList();
    this.takers = steady.isEmpty() ? well : steady;
  }

  /**
   * Returns whether this server is saturated by work for which the others have no time either. If
   * it shed that work, the next server would be saturated and shed its own, until the last one had
   * all the tokens.
   *
   * @param ownLoad see {@link Liveness#announceLoad}
   */
  boolean hasNoRoomFor(Vitals own, long ownLoad) {
    double sparePercent = 0;
    double movablePercent = 0;
    double load = 0;
    for (HeartbeatMonitor taker : takers) {
      sparePercent += taker.vitals().sparePercent();
      movablePercent += taker.vitals().movablePercent();
      load += taker.load();
    }
    // What fills a throttled machine may be little to the others.
    double neededPercent =
        load == 0
            ? own.movablePercent()
            : Math.min(own.movablePercent(), movablePercent * ownLoad / load);
    return own.isSaturated() && sparePercent <= neededPercent;
  }

  /** Returns whether this server's disk is far later than the others'. */
  boolean hasQuickerDisks(Vitals own) {
    if (takers.isEmpty()) {
      return false;
    }
    int[] millis = takers.stream().mapToInt(it -> it.vitals().diskMillis()).sorted().toArray();
    return own.diskMillis() >= LATE_DISK_FACTOR * millis[millis.length / 2];
  }
}
