package tessera.sim.swarm;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;

/**
 * Keeps disk faults to what {@code testing/spec/README.md} assumes, and no fewer. A group has at
 * most one old disk, on any server that ever held it. Its old and lost disks, and founders that
 * never took part, are a minority of every roster: the installed one, an intended one, and each
 * former one until all of its servers remember that it is over. A bad disk counts until a later
 * life of its server has durably been through a flush, or in a former roster until it has heard
 * again that that is over.
 *
 * <p>A newcomer's empty disk is not lost, though no quorum counts it either.
 *
 * <p>Wherever the directory is, one seed keeps its disk: an empty server believes nobody else.
 *
 * <p>Nothing waits for a sequencer, or for the network to be well.
 */
final class DiskAssumption implements Observer {
  /** What one server's disk is worth to one group. */
  private static final class Stake {
    boolean isFlushed;
    boolean isSpoiled;
    boolean isOld;

    /** It remembers that the rosters below this are over. */
    long epoch;

    boolean isBadIn(Roster roster) {
      return epoch <= roster.epoch() && (isSpoiled || (roster.epoch() == 0 && !isFlushed));
    }
  }

  /** One group's rosters that still count, and the servers that have had a replica of it. */
  private static final class Lineage {
    final Set<Roster> rosters = new LinkedHashSet<>();
    final Map<ServerId, Stake> stakes = new HashMap<>();
    long installed;
    long overBelow;
    boolean wasHalfEmpty;

    Stake stake(ServerId server) {
      return stakes.getOrDefault(server, new Stake());
    }

    void add(Roster roster) {
      if (roster.epoch() >= overBelow) {
        rosters.add(roster);
      }
    }

    /** Rivals of the roster can never be installed now. */
    void install(Roster roster) {
      rosters.removeIf(other -> other.epoch() == roster.epoch() && !other.equals(roster));
      installed = Math.max(installed, roster.epoch());
      add(roster);
    }

    /** For good, and oldest first. */
    void dropWhatIsOver() {
      for (Roster roster :
          rosters.stream().sorted(Comparator.comparingLong(Roster::epoch)).toList()) {
        if (roster.servers().stream().anyMatch(server -> stake(server).epoch <= roster.epoch())) {
          return;
        }
        rosters.remove(roster);
        overBelow = roster.epoch() + 1;
      }
    }

    boolean bears(ServerId victim, boolean old) {
      boolean isSecondOld =
          old
              && stakes.containsKey(victim)
              && stakes.entrySet().stream()
                  .anyMatch(other -> !other.getKey().equals(victim) && other.getValue().isOld);
      return !isSecondOld
          && rosters.stream()
              .filter(roster -> roster.contains(victim))
              .allMatch(roster -> bears(victim, roster));
    }

    private boolean bears(ServerId victim, Roster roster) {
      List<Stake> others =
          roster.servers().stream()
              .filter(server -> !server.equals(victim))
              .map(this::stake)
              .toList();
      long bad = 1 + others.stream().filter(other -> other.isBadIn(roster)).count();
      return 2 * bad < roster.size();
    }

    boolean isHalfEmpty(Roster roster) {
      return 2
              * roster.servers().stream()
                  .map(this::stake)
                  .filter(stake -> stake.isBadIn(roster) || !stake.isFlushed)
                  .count()
          >= roster.size();
    }
  }

  private final Map<GroupId, Lineage> lineages = new HashMap<>();

  /** Lives are numbered from 1. */
  private final Map<ServerId, Integer> lives = new HashMap<>();

  private final Map<ServerId, Integer> spoiledInLife = new HashMap<>();

  /** Servers that an operator has vouched for, or that were once a roster's only hope. */
  private final Set<ServerId> neverOld = new HashSet<>();

  private final Set<ServerId> soundSeeds;
  private final List<ServerId> seeds;
  private final Predicate<GroupId> matters;

  /** {@code matters} is false of a founding that was given up. */
  DiskAssumption(List<ServerId> seeds, Predicate<GroupId> matters) {
    this.matters = matters;
    this.seeds = seeds;
    this.soundSeeds = new HashSet<>(seeds);
    lineage(new GroupId(0)).add(new Roster(seeds));
  }

  @Override
  public void onOpened(ReplicaId copy) {
    Lineage lineage = lineage(copy.group());
    if (copy.roster().epoch() == 0) {
      // The seeds may have put themselves in another order.
      lineage.install(copy.roster());
    }
    lineage.stakes.computeIfAbsent(copy.server(), unused -> new Stake());
  }

  @Override
  public void onStarted(ServerId server, int life) {
    lives.put(server, life);
  }

  @Override
  public void onIntended(ReplicaId copy, Roster next) {
    if (next.epoch() > lineage(copy.group()).installed) {
      lineage(copy.group()).add(next);
    }
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    lineage(copy.group()).install(view.roster());
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    if (installed.isDecreed()) {
      lineage(copy.group()).add(installed);
    }
  }

  /** An old copy of a sole survivor would be a whole roster by itself, however much later. */
  @Override
  public void onDecreed(ReplicaId copy, List<ServerId> survivors) {
    neverOld.addAll(survivors);
  }

  @Override
  public void onFlushed(ReplicaId copy) {
    Stake stake = stakeOf(copy);
    if (isTrusted(copy)) {
      stake.isFlushed = true;
      stake.isSpoiled = false;
      stake.isOld = false;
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
      Lineage lineage = lineage(copy.group());
      Stake stake = stakeOf(copy);
      stake.epoch = Math.max(stake.epoch, epoch);
      lineage.dropWhatIsOver();
    }
  }

  /** If the disk may be emptied now, counts it as lost and returns true. */
  boolean allowsLosing(ServerId server) {
    return allows(server, false);
  }

  /** As {@link #allowsLosing}, for damage that recovery will notice. An old disk stays old. */
  boolean allowsDamaging(ServerId server) {
    return allows(server, isOld(server));
  }

  /** If the disk may silently forget something now, counts it as old and returns true. */
  boolean allowsAgeing(ServerId server) {
    return !neverOld.contains(server) && allows(server, true);
  }

  /** If an operator may truthfully vouch for the disk, keeps that true and returns true. */
  boolean allowsVouching(ServerId server) {
    if (!isOld(server)) {
      neverOld.add(server);
    }
    return !isOld(server);
  }

  /** Whether every server of the group's installed roster has a good disk, and has taken part. */
  boolean isSound(GroupId group) {
    Lineage lineage = lineage(group);
    return lineage.stakes.values().stream().noneMatch(stake -> stake.isOld)
        && lineage.rosters.stream()
            .filter(roster -> roster.epoch() >= lineage.installed)
            .flatMap(roster -> roster.servers().stream())
            .map(lineage::stake)
            .allMatch(stake -> stake.isFlushed && !stake.isSpoiled);
  }

  /** Whether a disk has gone bad that made, with the empty ones, half of a roster. */
  boolean wasHalfEmpty(GroupId group) {
    return lineage(group).wasHalfEmpty;
  }

  /** Whether none of these servers has been flushed since it joined, or its disk went bad. */
  boolean areEmpty(GroupId group, List<ServerId> servers) {
    return servers.stream()
        .map(lineage(group)::stake)
        .allMatch(stake -> stake.isSpoiled || !stake.isFlushed);
  }

  boolean leavesASeed(List<ServerId> victims) {
    return !victims.containsAll(soundSeeds);
  }

  /** Counts a disk as lost beyond what the assumption allows. An operator will have to step in. */
  void lose(ServerId victim) {
    spoil(victim, false);
  }

  private boolean allows(ServerId victim, boolean old) {
    boolean isAllowed =
        leavesASeed(List.of(victim))
            && lineages.entrySet().stream()
                .allMatch(
                    entry -> !matters.test(entry.getKey()) || entry.getValue().bears(victim, old));
    if (isAllowed) {
      spoil(victim, old);
    }
    return isAllowed;
  }

  private void spoil(ServerId victim, boolean old) {
    soundSeeds.remove(victim);
    spoiledInLife.put(victim, lives.getOrDefault(victim, 1));
    for (Lineage lineage : lineages.values()) {
      Stake stake = lineage.stake(victim);
      stake.isSpoiled = true;
      stake.isOld = old;
      stake.epoch = 0;
      lineage.wasHalfEmpty |=
          lineage.rosters.stream()
              .anyMatch(
                  roster ->
                      roster.epoch() > 0 && roster.contains(victim) && lineage.isHalfEmpty(roster));
    }
  }

  private boolean isOld(ServerId server) {
    return lineages.values().stream().anyMatch(lineage -> lineage.stake(server).isOld);
  }

  private boolean isTrusted(ReplicaId copy) {
    return copy.life() > spoiledInLife.getOrDefault(copy.server(), 0);
  }

  private Stake stakeOf(ReplicaId copy) {
    return lineage(copy.group()).stakes.computeIfAbsent(copy.server(), unused -> new Stake());
  }

  private Lineage lineage(GroupId group) {
    return lineages.computeIfAbsent(group, unused -> new Lineage());
  }
}
