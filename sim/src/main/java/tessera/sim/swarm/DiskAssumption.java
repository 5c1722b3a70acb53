package tessera.sim.swarm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.sim.check.Copy;
import tessera.sim.check.Observer;

/**
 * Keeps disk faults to what the design assumes, and no fewer. In each group at most one disk is
 * old, and the old, the lost and those that never took part are together a minority. Each counts
 * until a later life of its server has durably been through a flush of that group.
 *
 * <p>Nothing waits for a sequencer, or for the network to be well.
 */
final class DiskAssumption implements Observer {
  /** Lives are numbered from 1. */
  private static final class History {
    final Map<GroupId, Integer> flushedInLife = new HashMap<>();
    int life = 1;
    int trustedFromLife = 1;
    boolean old;

    boolean isBad(GroupId group) {
      return flushedInLife.getOrDefault(group, 0) < trustedFromLife;
    }
  }

  private final Map<GroupId, List<ServerId>> rosters = new HashMap<>();
  private final Map<ServerId, History> histories = new HashMap<>();
  private final Predicate<GroupId> matters;

  /** {@code matters} is false of a founding that was given up. */
  DiskAssumption(List<ServerId> seeds, Predicate<GroupId> matters) {
    this.matters = matters;
    rosters.put(new GroupId(0), seeds);
  }

  @Override
  public void onOpened(Copy copy) {
    rosters.put(copy.group(), copy.roster().servers());
  }

  @Override
  public void onStarted(ServerId server, int life) {
    history(server).life = life;
  }

  @Override
  public void onFlushed(Copy copy) {
    history(copy.server()).flushedInLife.put(copy.group(), copy.life());
  }

  /** If the disk may be emptied now, counts it as lost and returns true. */
  boolean allowsLosing(ServerId server) {
    return allows(server, false);
  }

  /** As {@link #allowsLosing}, for damage that recovery will notice. An old disk stays old. */
  boolean allowsDamaging(ServerId server) {
    History history = history(server);
    return allows(
        server,
        history.old
            && rosters.entrySet().stream()
                .anyMatch(
                    entry -> entry.getValue().contains(server) && history.isBad(entry.getKey())));
  }

  /** If the disk may silently forget something now, counts it as old and returns true. */
  boolean allowsAgeing(ServerId server) {
    return allows(server, true);
  }

  private boolean allows(ServerId victim, boolean old) {
    for (var entry : rosters.entrySet()) {
      GroupId group = entry.getKey();
      List<ServerId> roster = entry.getValue();
      if (roster.contains(victim) && matters.test(group)) {
        List<History> otherBad =
            roster.stream()
                .filter(server -> !server.equals(victim))
                .map(this::history)
                .filter(other -> other.isBad(group))
                .toList();
        if (2 * (otherBad.size() + 1) >= roster.size()
            || (old && otherBad.stream().anyMatch(other -> other.old))) {
          return false;
        }
      }
    }
    History history = history(victim);
    history.trustedFromLife = history.life + 1;
    history.old = old;
    return true;
  }

  private History history(ServerId server) {
    return histories.computeIfAbsent(server, unused -> new History());
  }
}
