package tessera.liveness;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import tessera.base.ServerId;
import tessera.liveness.Liveness.Verdict;

/** Compares this server with its neighbours, which would get the work that it sheds. */
final class Neighbourhood {
  private final ServerId self;
  private final Collection<HeartbeatMonitor> neighbours;
  private final List<HeartbeatMonitor> takers;

  Neighbourhood(ServerId self, Collection<HeartbeatMonitor> neighbours) {
    this.self = self;
    this.neighbours = neighbours;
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
   * Returns whether the others have time for this server's work. If it shed that work regardless,
   * the next server would fall behind and shed its own, until the last one had all the tokens.
   *
   * @param ownLoad see {@link Liveness#announceLoad}
   */
  boolean haveTimeFor(Vitals own, long ownLoad) {
    double sparePercent = 0;
    double movablePercent = 0;
    double load = 0;
    for (HeartbeatMonitor taker : takers) {
      // Only the other members of a group with heavy traffic can take its work.
      if (Liveness.isReserved(ownLoad) && !Liveness.isReserved(taker.load())) {
        continue;
      }
      sparePercent += taker.vitals().sparePercent();
      movablePercent += taker.vitals().movablePercent();
      load += taker.load();
    }
    // What fills a throttled machine may be little to the others.
    double neededPercent =
        load == 0
            ? own.movablePercent()
            : Math.min(own.movablePercent(), movablePercent * ownLoad / load);
    // Tokens go to any member, and not only to the few that may have time.
    boolean areMostFull = median(Vitals::busyPercent) >= Vitals.SATURATED_PERCENT;
    return sparePercent > neededPercent && !areMostFull;
  }

  /** Until an upgrade is finalized they do not, and all of them then seem idle. */
  boolean tellVitals() {
    return neighbours.stream().anyMatch(HeartbeatMonitor::tellsVitals);
  }

  /** Returns a figure's median on the other hosts that are alive, or more than any if none is. */
  int median(ToIntFunction<Vitals> figure) {
    int[] theirs =
        neighbours.stream()
            .filter(it -> it.flapDamper().verdict() == Verdict.ALIVE && !it.server().sameHost(self))
            .mapToInt(it -> figure.applyAsInt(it.vitals()))
            .sorted()
            .toArray();
    return theirs.length == 0 ? Short.MAX_VALUE : theirs[theirs.length / 2];
  }

  /** One troubled machine must not outvote the others by the number of its lanes. */
  int countHosts(Predicate<HeartbeatMonitor> test) {
    var hosts = new HashSet<ServerId>();
    for (HeartbeatMonitor neighbour : neighbours) {
      if (test.test(neighbour)) {
        hosts.add(neighbour.server().host());
      }
    }
    return hosts.size();
  }

  /** The last heartbeat of a neighbour that has since failed says nothing of the present. */
  boolean hasChokedHost() {
    return neighbours.stream()
        .filter(it -> it.isChoked() && !it.server().sameHost(self))
        .anyMatch(it -> it.flapDamper().verdict() == Verdict.ALIVE);
  }

  int countSlowHosts() {
    return countHosts(it -> it.isSlow() && !it.server().sameHost(self));
  }
}
