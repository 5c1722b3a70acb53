package tessera.sim.swarm;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;

/**
 * Limits disk faults to those that {@code testing/spec/README.md} assumes, and allows all of those.
 *
 * <p>A group has at most one old disk among all the servers that ever held it. Its old disks, its
 * lost disks and the founders that never took part together form a minority of every roster: the
 * installed one, an intended one, and each former one until all of its servers have recorded that
 * it is superseded. A bad disk counts until a later process on its server has durably completed a
 * flush. In a former roster it counts until it learns again that the roster is superseded.
 *
 * <p>The lanes of a host share one disk. A fault of one lane's files counts as one of all.
 *
 * <p>A newcomer's empty disk does not count as lost, although no quorum counts it either.
 *
 * <p>Wherever the directory is, one seed server keeps its disk, because an empty server trusts only
 * the seeds.
 *
 * <p>No rule here waits for a sequencer or for a healthy network.
 */
final class DiskAssumption implements Observer {
  /** The condition of one server's disk with respect to one group. */
  private static final class DiskState {
    boolean isFlushed;
    boolean isSpoiled;
    boolean isOld;

    /** The disk records that all rosters below this epoch are superseded. */
    long epoch;

    boolean isBadIn(Roster roster) {
      return epoch <= roster.epoch() && (isSpoiled || (roster.epoch() == 0 && !isFlushed));
    }
  }

  /** One group's rosters that still matter, and the servers that have had a replica of it. */
  private static final class RosterHistory {
    final Set<Roster> rosters = new LinkedHashSet<>();
    final Map<ServerId, DiskState> disks = new HashMap<>();
    long installed;
    long overBelow;
    boolean wasHalfEmpty;

    DiskState disk(ServerId server) {
      return disks.getOrDefault(server, new DiskState());
    }

    Stream<DiskState> disksOn(ServerId host) {
      return disks.keySet().stream().filter(host::sameHost).map(this::disk);
    }

    /** Returns the installed roster, unless it is over, and those that may follow it. */
    Stream<Roster> current() {
      return rosters.stream().filter(roster -> roster.epoch() >= installed);
    }

    void add(Roster roster) {
      if (roster.epoch() >= overBelow) {
        rosters.add(roster);
      }
    }

    /** Records an installed roster. Competing rosters can no longer be installed. */
    void install(Roster roster) {
      rosters.removeIf(other -> other.epoch() == roster.epoch() && !other.equals(roster));
      installed = Math.max(installed, roster.epoch());
      add(roster);
    }

    /** Permanently drops the superseded rosters, oldest first. */
    void dropWhatIsOver() {
      for (Roster roster :
          rosters.stream().sorted(Comparator.comparingLong(Roster::epoch)).toList()) {
        if (roster.servers().stream().anyMatch(server -> disk(server).epoch <= roster.epoch())) {
          return;
        }
        rosters.remove(roster);
        overBelow = roster.epoch() + 1;
      }
    }

    boolean bears(ServerId victim, boolean old) {
      boolean isSecondOld =
          old
              && disksOn(victim).findAny().isPresent()
              && disks.entrySet().stream()
                  .anyMatch(other -> !other.getKey().sameHost(victim) && other.getValue().isOld);
      return !isSecondOld
          && rosters.stream()
              .filter(roster -> roster.laneOn(victim) != null)
              .allMatch(roster -> bears(victim, roster));
    }

    private boolean bears(ServerId victim, Roster roster) {
      List<DiskState> others =
          roster.servers().stream()
              .filter(server -> !server.sameHost(victim))
              .map(this::disk)
              .toList();
      long bad = 1 + others.stream().filter(other -> other.isBadIn(roster)).count();
      return 2 * bad < roster.size();
    }

    boolean isHalfEmpty(Roster roster) {
      return 2
              * roster.servers().stream()
                  .map(this::disk)
                  .filter(disk -> disk.isBadIn(roster) || !disk.isFlushed)
                  .count()
          >= roster.size();
    }
  }

  private final Map<GroupId, RosterHistory> histories = new HashMap<>();

  /** Each server's incarnation number, which starts at 1. */
  private final Map<ServerId, Integer> incarnations = new HashMap<>();

  private final Map<ServerId, Integer> spoiledInIncarnation = new HashMap<>();

  private final Map<ServerId, Integer> timesAged = new HashMap<>();

  /** Servers that an operator has vouched for. */
  private final Set<ServerId> neverOld = new HashSet<>();

  /** Servers of which a second process may be running, so that no flush makes their disk good. */
  private final Set<ServerId> held = new HashSet<>();

  private final Set<ServerId> soundSeeds;
  private final List<ServerId> seeds;
  private final Predicate<GroupId> matters;
  private Consumer<ServerId> listener = server -> {};

  /** The predicate {@code matters} is false for a group whose founding was abandoned. */
  DiskAssumption(List<ServerId> seeds, Predicate<GroupId> matters) {
    this.matters = matters;
    this.seeds = seeds;
    this.soundSeeds = new HashSet<>(seeds);
    history(new GroupId(0)).add(new Roster(seeds));
  }

  @Override
  public void onOpened(ReplicaId copy) {
    RosterHistory history = history(copy.group());
    if (copy.roster().epoch() == 0) {
      // The seeds may have chosen a different order among themselves.
      history.install(copy.roster());
    }
    history.disks.computeIfAbsent(copy.server(), unused -> new DiskState());
  }

  @Override
  public void onStarted(ServerId server, int incarnation) {
    incarnations.put(server, incarnation);
  }

  @Override
  public void onIntended(ReplicaId copy, Roster next) {
    if (next.epoch() > history(copy.group()).installed) {
      history(copy.group()).add(next);
    }
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    history(copy.group()).install(view.roster());
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    if (installed.isDecreed()) {
      history(copy.group()).add(installed);
    }
  }

  /** The lost servers may hear of an era before its survivors do, whose disks it depends on. */
  @Override
  public void onEraIssued(GroupId group, Roster first) {
    history(group).add(first);
  }

  @Override
  public void onFlushed(ReplicaId copy) {
    DiskState disk = stakeOf(copy);
    if (isTrusted(copy)) {
      disk.isFlushed = true;
      disk.isSpoiled = false;
      disk.isOld = false;
      if (seeds.contains(copy.server())) {
        soundSeeds.add(copy.server());
      }
    }
  }

  @Override
  public void onRetired(ReplicaId copy, Roster installed) {
    stakeOf(copy).isFlushed = false;
  }

  @Override
  public void onRemembers(ReplicaId copy, long epoch) {
    if (isTrusted(copy)) {
      RosterHistory history = history(copy.group());
      DiskState disk = stakeOf(copy);
      disk.epoch = Math.max(disk.epoch, epoch);
      history.dropWhatIsOver();
    }
  }

  /** The listener is told of each disk that goes bad. */
  void setListener(Consumer<ServerId> listener) {
    this.listener = listener;
  }

  /** Whether the server's process has started since its disk last went bad. */
  boolean hasRestarted(ServerId server) {
    return !held.contains(server)
        && incarnations.getOrDefault(server, 1) > spoiledInIncarnation.getOrDefault(server, 0);
  }

  /** If the disk may be emptied now, counts it as lost and returns true. */
  boolean allowsLosing(ServerId server) {
    return allows(server, false);
  }

  /** Like {@link #allowsLosing}, but counts the disk as {@link #damage damaged}. */
  boolean allowsDamaging(ServerId server) {
    boolean isAllowed = canLose(server);
    if (isAllowed) {
      damage(server);
    }
    return isAllowed;
  }

  /** Keeps a bad disk bad until {@link #release}, and until a process that starts after that. */
  void hold(ServerId server) {
    held.add(server);
  }

  boolean isHeld(ServerId server) {
    return held.contains(server);
  }

  void release(ServerId server) {
    held.remove(server);
    damage(server);
  }

  /** Returns whether the disk may be emptied or damaged now, and counts nothing. */
  boolean canLose(ServerId server) {
    return bears(server, false);
  }

  /**
   * Counts a disk as lost to damage that recovery will detect. The damage may miss any group's log,
   * so the disk stays old in each group in which it was old.
   */
  void damage(ServerId victim) {
    spoil(victim, disk -> disk.isOld);
  }

  /** If the disk may silently lose synced data now, counts it as old and returns true. */
  boolean allowsAgeing(ServerId server) {
    boolean isAllowed = !neverOld.contains(server) && allows(server, true);
    if (isAllowed) {
      timesAged.merge(server, 1, Integer::sum);
    }
    return isAllowed;
  }

  int timesAged(ServerId server) {
    return timesAged.getOrDefault(server, 0);
  }

  /**
   * If an operator may truthfully vouch for the disk, returns true and never lets it become old.
   */
  boolean allowsVouching(ServerId server) {
    if (!isOld(server)) {
      neverOld.add(server);
    }
    return !isOld(server);
  }

  /** The same for one group, in which a disk may be good although it is still old in another. */
  boolean allowsVouching(GroupId group, ServerId server) {
    if (!isOld(history(group), server)) {
      neverOld.add(server);
    }
    return !isOld(history(group), server);
  }

  /** Whether every server of the group's installed roster has a good disk, and has taken part. */
  boolean isSound(GroupId group) {
    RosterHistory history = history(group);
    return history.disks.values().stream().noneMatch(disk -> disk.isOld)
        && history
            .current()
            .flatMap(roster -> roster.servers().stream())
            .map(history::disk)
            .allMatch(disk -> disk.isFlushed && !disk.isSpoiled);
  }

  /**
   * Whether the group is {@link #isSound sound}, and has enough servers to outvote a wrong state. A
   * forced roster counts from the moment of the command, before any view has brought it in.
   */
  boolean canOutvote(GroupId group) {
    return isSound(group) && history(group).current().allMatch(roster -> roster.size() >= 3);
  }

  /** Returns whether the bad and the empty disks have ever made up half of a roster. */
  boolean wasHalfEmpty(GroupId group) {
    return history(group).wasHalfEmpty;
  }

  /**
   * Returns whether none of these servers has completed a flush since it joined or its disk went
   * bad.
   */
  boolean areEmpty(GroupId group, List<ServerId> servers) {
    return servers.stream()
        .map(history(group)::disk)
        .allMatch(disk -> disk.isSpoiled || !disk.isFlushed);
  }

  /** Whether some disk may be from before a wipe, or be that of a machine that was replaced. */
  boolean mayHaveSupplantedLog() {
    return !held.isEmpty() || incarnations.keySet().stream().anyMatch(this::isOld);
  }

  boolean isSpoiled(GroupId group, ServerId server) {
    return history(group).disksOn(server).anyMatch(disk -> disk.isSpoiled);
  }

  boolean leavesASeed(List<ServerId> victims) {
    return !victims.containsAll(soundSeeds);
  }

  /** Counts a disk as emptied. If the assumption does not allow it, an operator must intervene. */
  void lose(ServerId victim) {
    spoil(victim, disk -> false);
  }

  private boolean allows(ServerId victim, boolean old) {
    boolean isAllowed = bears(victim, old);
    if (isAllowed) {
      spoil(victim, disk -> old);
    }
    return isAllowed;
  }

  private boolean bears(ServerId victim, boolean old) {
    return leavesASeed(List.of(victim))
        && histories.entrySet().stream()
            .allMatch(
                entry -> !matters.test(entry.getKey()) || entry.getValue().bears(victim, old));
  }

  private void spoil(ServerId victim, Predicate<DiskState> isOld) {
    listener.accept(victim);
    soundSeeds.remove(victim);
    spoiledInIncarnation.put(victim, incarnations.getOrDefault(victim, 1));
    for (RosterHistory history : histories.values()) {
      for (DiskState disk : history.disksOn(victim).toList()) {
        disk.isSpoiled = true;
        disk.isOld = isOld.test(disk) || (disk.isOld && held.contains(victim));
        disk.epoch = 0;
      }
      history.wasHalfEmpty |=
          history.rosters.stream()
              .anyMatch(
                  roster ->
                      (roster.epoch() > 0 || held.contains(victim))
                          && roster.laneOn(victim) != null
                          && history.isHalfEmpty(roster));
    }
  }

  boolean isOld(ServerId server) {
    return histories.values().stream().anyMatch(history -> isOld(history, server));
  }

  private static boolean isOld(RosterHistory history, ServerId host) {
    return history.disksOn(host).anyMatch(disk -> disk.isOld);
  }

  private boolean isTrusted(ReplicaId copy) {
    return !held.contains(copy.server().host())
        && copy.incarnation() > spoiledInIncarnation.getOrDefault(copy.server().host(), 0);
  }

  private DiskState stakeOf(ReplicaId copy) {
    return history(copy.group()).disks.computeIfAbsent(copy.server(), unused -> new DiskState());
  }

  private RosterHistory history(GroupId group) {
    return histories.computeIfAbsent(group, unused -> new RosterHistory());
  }
}
