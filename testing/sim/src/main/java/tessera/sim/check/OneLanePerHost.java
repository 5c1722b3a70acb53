package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks that no machine has two votes in a group. No roster names two lanes of one host, and nor
 * do a roster and its successor together, since both are in force while one replaces the other. A
 * swap may replace a lane that its host no longer has, which is then no member of the view.
 */
final class OneLanePerHost implements Observer {
  private static final String PROMISE = "two replicas of a board never count on one host";

  private final Set<ServerId> goneLanes = new HashSet<>();

  @Override
  public void onLaneGone(ServerId lane) {
    goneLanes.add(lane);
  }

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
    Roster former = view.configuration().installed();
    List<ServerId> members = view.members().stream().map(Member::server).toList();
    Predicate<ServerId> isSwappedOut =
        lane ->
            view.configuration().isSwap() && goneLanes.contains(lane) && !members.contains(lane);
    var counted = new Roster(former.servers().stream().filter(isSwappedOut.negate()).toList());
    check(copy, List.of(former));
    check(copy, List.of(new Roster(members)));
    check(copy, List.of(counted, view.roster()));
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
