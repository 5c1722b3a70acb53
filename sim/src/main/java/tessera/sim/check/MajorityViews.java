package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.group.Roster;
import tessera.group.View;

/** Promise 5, seen from within: views hold a majority of the roster, and their numbers grow. */
final class MajorityViews implements Observer {
  private static final String PROMISE = "promise 5, only a majority of the roster makes a view";

  private final Map<GroupId, Roster> rosters = new HashMap<>();
  private final Map<GroupId, TreeMap<Long, Long>> numberByPosition = new HashMap<>();

  @Override
  public void onOpened(Copy copy) {
    Roster roster = rosters.computeIfAbsent(copy.group(), unused -> copy.roster());
    require(
        roster.equals(copy.roster()),
        PROMISE,
        "%s has %s, and others %s",
        copy,
        copy.roster(),
        roster);
  }

  @Override
  public void onView(Copy copy, long position, View view) {
    List<ServerId> roster = copy.roster().servers();
    var servers = new HashSet<ServerId>();
    view.members().forEach(member -> servers.add(member.server()));
    require(
        servers.size() == view.members().size()
            && roster.containsAll(servers)
            && 2 * servers.size() > roster.size(),
        PROMISE,
        "%s delivered %s, of %s",
        copy,
        view,
        roster);

    var numbers = numberByPosition.computeIfAbsent(copy.group(), unused -> new TreeMap<>());
    Map.Entry<Long, Long> previous = numbers.lowerEntry(position);
    require(
        previous == null || previous.getValue() < view.number(),
        PROMISE,
        "%s delivered %s after position=view %s",
        copy,
        view,
        previous);
    numbers.put(position, view.number());
  }
}
