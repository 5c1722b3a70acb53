package tessera.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Roster;

/**
 * One pass over the other members of a roster, which yields each at most once, and only while it is
 * known to be alive.
 *
 * <p>Sending to a server that merely is not suspected would be quicker on first contact. But then a
 * server that was cut off long ago would send its first edit into the void, and would have to call
 * it unknown where the contract wants it refused.
 */
final class RosterIterator {
  private final MonitoredServers monitoredServers;
  private final List<ServerId> untried;

  RosterIterator(Roster roster, int firstRank, ServerId self, MonitoredServers monitoredServers) {
    this.monitoredServers = monitoredServers;
    this.untried = new ArrayList<>(roster.size());
    for (int i = 0; i < roster.size(); i++) {
      ServerId server = roster.server((firstRank + i) % roster.size());
      if (!server.equals(self)) {
        untried.add(server);
      }
    }
  }

  /**
   * The next member to try, or null if there is none for now. A slow one is the last resort, so it
   * waits for the verdicts on the others. Were each taken as it was first heard, the same news that
   * it is slow would end the attempt, and a round could use up a roster that is all alive.
   */
  @Nullable ServerId next() {
    ServerId brisk = nextBrisk();
    return brisk != null || !areAllJudged() ? brisk : take(monitoredServers::isAlive);
  }

  private boolean areAllJudged() {
    return untried.stream()
        .allMatch(each -> monitoredServers.isAlive(each) || monitoredServers.isDown(each));
  }

  /** As {@link #next}, but never one that is slow. */
  @Nullable ServerId nextBrisk() {
    // All at once, so that a dead roster takes one timeout to find out and not one each.
    untried.forEach(monitoredServers::use);
    return take(server -> monitoredServers.isAlive(server) && !monitoredServers.isSlow(server));
  }

  private @Nullable ServerId take(Predicate<ServerId> test) {
    for (int i = 0; i < untried.size(); i++) {
      if (test.test(untried.get(i))) {
        return untried.remove(i);
      }
    }
    return null;
  }

  /** Whether every member is tried or down. Otherwise a verdict is worth waiting for. */
  boolean isOver() {
    return untried.stream().allMatch(monitoredServers::isDown);
  }
}
