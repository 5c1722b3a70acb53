package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks that no machine has two votes in a group. No roster names two lanes of one host. A swap
 * may exchange two lanes of one host, since each of its rosters needs a majority of its own.
 */
final class OneLanePerHost implements Observer {
  private static final String PROMISE = "two replicas of a board never count on one host";

  @Override
  public void onOpened(ReplicaId copy) {
    check(copy, copy.roster());
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    check(copy, installed);
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    check(copy, view.configuration().installed());
    check(copy, view.roster());
  }

  @Override
  public void onEraIssued(GroupId group, Roster first) {
    check(group, first);
  }

  private static void check(Object holder, Roster roster) {
    var laneByHost = new HashMap<String, String>();
    for (ServerId server : roster.servers()) {
      String lane = server.name();
      String first = laneByHost.computeIfAbsent(lane.replaceFirst("#.*", ""), unused -> lane);
      require(first.equals(lane), PROMISE, "%s counts %s and %s", holder, first, lane);
    }
  }
}
