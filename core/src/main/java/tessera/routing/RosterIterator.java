package tessera.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
  /**
   * The pass monitors one member at first, and one more after each such delay without an answer. A
   * healthy roster thus hears from the caller at one member only, and a dead one is still detected
   * in little more than one timeout.
   */
  private static final long HEDGE_NANOS = MILLISECONDS.toNanos(40);

  private final long startNanos;
  private final MonitoredServers monitoredServers;
  private final List<ServerId> untried;
  private boolean keepsOrder;

  RosterIterator(Roster roster, int firstRank, ServerId self, MonitoredServers monitoredServers) {
    this.monitoredServers = monitoredServers;
    this.startNanos = monitoredServers.nanos();
    this.untried = new ArrayList<>(roster.size());
    for (int i = 0; i < roster.size(); i++) {
      ServerId server = roster.server((firstRank + i) % roster.size());
      if (!server.equals(self)) {
        untried.add(server);
      }
    }
  }

  /** Has the pass wait briefly for a verdict on its first member, instead of taking another. */
  void keepOrder() {
    keepsOrder = true;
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
    long wanted = 1 + (monitoredServers.nanos() - startNanos) / HEDGE_NANOS;
    for (int i = 0; i < untried.size() && wanted > 0; i++) {
      ServerId server = untried.get(i);
      monitoredServers.use(server);
      if (!monitoredServers.isDown(server) && !monitoredServers.isSlow(server)) {
        wanted--;
        if (!monitoredServers.isAlive(server)) {
          monitoredServers.wakeWithin(HEDGE_NANOS);
          if (keepsOrder && monitoredServers.nanos() - startNanos < HEDGE_NANOS) {
            return null;
          }
        }
      }
    }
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
