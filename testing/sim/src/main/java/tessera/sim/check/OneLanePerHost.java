package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks that no machine has two votes in a group. No roster names two lanes of one host, and nor
 * do a roster and its successor together, since both are in force while one replaces the other.
 */
final class OneLanePerHost implements Observer {
  private static final String PROMISE = "two replicas of a board never count on one host";

  @Override
  public void onOpened(ReplicaId copy) {
    check(copy, List.of(copy.roster()));
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    check(copy, List.of(installed));
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    check(copy, List.of(view.configuration().installed(), view.roster()));
  }

  @Override
  public void onEraIssued(GroupId group, Roster first) {
    check(group, List.of(first));
  }

  private static void check(Object holder, List<Roster> inForce) {
    var laneByHost = new HashMap<String, String>();
    for (Roster roster : inForce) {
      for (ServerId server : roster.servers()) {
        String lane = server.name();
        String first = laneByHost.computeIfAbsent(lane.replaceFirst("#.*", ""), unused -> lane);
        require(first.equals(lane), PROMISE, "%s counts %s and %s", holder, first, lane);
      }
    }
  }
}
