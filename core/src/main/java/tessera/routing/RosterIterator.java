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
 * <p>Sending to any server that is not suspected would be quicker on first contact. But then a
 * server that was partitioned long ago would send its first edit to an unreachable peer, and would
 * have to answer "unknown" where the contract requires "refused".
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
   * Returns the next member to try, or null if there is none for now. A slow member is the last
   * resort, and is returned only once all untried members have a verdict. If it were returned as
   * soon as it was first heard, the report that it is slow would also end the attempt, and a pass
   * could exhaust a roster whose members are all alive.
   */
  @Nullable ServerId next() {
    ServerId fast = nextNotSlow();
    return fast != null || !allHaveVerdicts() ? fast : take(monitoredServers::isAlive);
  }

  private boolean allHaveVerdicts() {
    return untried.stream()
        .allMatch(each -> monitoredServers.isAlive(each) || monitoredServers.isDown(each));
  }

  /** Like {@link #next}, but never returns a slow member. */
  @Nullable ServerId nextNotSlow() {
    // Monitor all at once, so that a dead roster is detected in one timeout and not one per
    // member.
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

  /**
   * Returns whether every member has been tried or is down. If not, the caller should wait for a
   * verdict.
   */
  boolean isOver() {
    return untried.stream().allMatch(monitoredServers::isDown);
  }
}
