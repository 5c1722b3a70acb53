package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks promise 5 on the replicas: views contain a majority of the roster, view numbers increase,
 * and the rosters form one chain that adds, removes or swaps one server at a time.
 */
final class MajorityViews implements Observer {
  private static final String PROMISE = "promise 5, only a majority of the roster makes a view";

  private static final int LEAST_ROSTER = 3;
  private static final int GUESTS = 1;

  private final Map<GroupId, TreeMap<Long, Roster>> chains = new HashMap<>();
  private final Map<GroupId, TreeMap<Long, Long>> numberByPosition = new HashMap<>();
  private final Map<GroupId, TreeMap<Long, Long>> epochByPosition = new HashMap<>();
  private final Set<ServerId> goneLanes = new HashSet<>();

  @Override
  public void onLaneGone(ServerId lane) {
    goneLanes.add(lane);
  }

  @Override
  public void onOpened(ReplicaId copy) {
    link(copy, copy.roster());
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    Roster former = view.configuration().installed();
    link(copy, former);
    link(copy, view.roster());
    requireInTurn(copy, position, view);
    var servers = new HashSet<ServerId>();
    view.members().forEach(member -> servers.add(member.server()));
    require(
        servers.size() == view.members().size()
            && servers.stream().filter(each -> !view.configuration().includes(each)).count()
                <= (view.configuration().next() == null ? GUESTS : 0)
            && isMajority(servers, former)
            && isMajority(servers, view.roster()),
        PROMISE,
        "%s delivered %s",
        copy,
        view);
    // A lane that its host no longer has takes no copy with it.
    boolean dropsGoneLane =
        former.servers().stream()
            .anyMatch(lane -> goneLanes.contains(lane) && !view.roster().contains(lane));
    require(
        dropsGoneLane || view.roster().size() >= Math.min(LEAST_ROSTER, former.size()),
        "only a decree leaves a board with fewer than three copies",
        "%s delivered %s",
        copy,
        view);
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

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    numberByPosition.getOrDefault(group, new TreeMap<>()).tailMap(position, false).clear();
    epochByPosition.getOrDefault(group, new TreeMap<>()).tailMap(position, false).clear();
  }

  /**
   * A majority of a superseded roster does not count, nor does one of a roster two changes ahead.
   */
  private void requireInTurn(ReplicaId copy, long position, View view) {
    var epochs = epochByPosition.computeIfAbsent(copy.group(), unused -> new TreeMap<>());
    Map.Entry<Long, Long> previous = epochs.lowerEntry(position);
    Roster former = view.configuration().installed();
    long epoch = view.roster().epoch();
    require(
        epoch - former.epoch() <= 1
            && (previous == null
                || (previous.getValue() <= epoch
                    && (former.isDecreed() || epoch <= previous.getValue() + 1))),
        PROMISE,
        "%s delivered %s after position=epoch %s",
        copy,
        view,
        previous);
    epochs.put(position, epoch);
  }

  private void link(ReplicaId copy, Roster roster) {
    var chain = chains.computeIfAbsent(copy.group(), unused -> new TreeMap<>());
    Roster same = chain.computeIfAbsent(roster.epoch(), unused -> roster);
    require(same.equals(roster), PROMISE, "%s has %s, and others %s", copy, roster, same);
    Roster former = chain.get(roster.epoch() - 1);
    require(
        roster.epoch() == 0 || roster.isDecreed() || (former != null && isOneStep(former, roster)),
        PROMISE,
        "%s has %s after %s",
        copy,
        roster,
        former);
  }

  private static boolean isOneStep(Roster former, Roster next) {
    return next.swapView() == null
        ? countDiffering(former, next) <= 1
        : countDiffering(former, next) == 2
            && former.size() == next.size()
            && next.size() >= LEAST_ROSTER;
  }

  private static long countDiffering(Roster one, Roster other) {
    return Stream.concat(one.servers().stream(), other.servers().stream())
        .filter(each -> one.contains(each) != other.contains(each))
        .count();
  }

  static boolean isMajority(Set<ServerId> servers, Roster roster) {
    return 2 * roster.servers().stream().filter(servers::contains).count() > roster.size();
  }
}
