package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.ObservedReplica;
import tessera.sim.world.SimulatedServer;

/**
 * Gives a server up for dead while it is only frozen or cut off, starts it again on another
 * machine, and later lets the first process meet some of the others.
 *
 * <p>A group may rightly take the first process back, and then depends on a disk that is about to
 * be thrown away. A mere proposal to do so discounts the successor, as soon as one member has
 * logged it. So the server's disk counts as bad from the time at which the first process wakes,
 * until that has ended and each group has had all of its roster in one view.
 */
final class Replacements {
  private static final int MOST_ASLEEP = 3;

  private final FaultContext context;

  /** Frozen machines, whose servers do not count as bad once their successors have caught up. */
  private final List<SimulatedServer> asleep = new ArrayList<>();

  /** How often each frozen machine's server had been given an old disk when it was replaced. */
  private final Map<SimulatedServer, Integer> timesAged = new HashMap<>();

  private final List<SimulatedServer> awake = new ArrayList<>();

  /** The servers whose first processes have ended, and whose disks still count as bad. */
  private final Set<ServerId> discounted = new TreeSet<>();

  Replacements(FaultContext context) {
    this.context = context;
  }

  static void replace(FaultContext context, SimulatedServer victim) {
    if (context.random.oneIn(4)) {
      context.replacements.vouchAndReplace(victim);
    } else {
      context.replacements.replace(victim, context.random.oneIn(5));
    }
  }

  static void wake(FaultContext context, SimulatedServer victim) {
    if (!context.replacements.releaseIfWhole()) {
      context.replacements.wake(victim);
    }
  }

  /** Switches off the machines that are awake, since all wires are about to be mended. */
  void endAwake() {
    List.copyOf(awake).forEach(this::end);
  }

  void endAll() {
    endAwake();
    asleep.forEach(SimulatedServer::crash);
    asleep.clear();
  }

  /** The operator first vouches for a server that is cut off, and then starts a copy of it. */
  private void vouchAndReplace(SimulatedServer victim) {
    List<ServerId> alone = List.of(victim.id());
    context.network().partition(alone);
    context.fleet.restart(victim.id());
    context.later(100 * MILLIS, () -> vouchIfTrue(victim));
    context.later(
        200 * MILLIS,
        () -> {
          replace(victim, true);
          context.network().rejoin(alone);
        });
  }

  private void vouchIfTrue(SimulatedServer server) {
    if (server.isRunning()
        && !context.disks.isOld(server.id())
        && !context.disks.isHeld(server.id())) {
      for (ObservedReplica replica : server.replicas()) {
        server.inNextTurn(replica.copy().server().lane(), () -> replica.group().vouch());
      }
    }
  }

  private void replace(SimulatedServer victim, boolean copiesDisk) {
    if (!victim.isUp()
        || victim.isTerminating()
        || victim.folder().isDamaged()
        || context.isFounding()
        || asleep.size() >= MOST_ASLEEP
        || context.disks.isHeld(victim.id())
        || !(copiesDisk
            ? context.disks.allowsAgeing(victim.id())
            : context.disks.allowsLosing(victim.id()))) {
      return;
    }
    SimulatedServer former = victim.replace(copiesDisk);
    if (!context.random.oneIn(3)) {
      former.ignoreNotices();
    }
    if (copiesDisk || context.random.oneIn(3)) {
      count(former);
      context.network().confine(former, someOthers(former));
      context.later(context.random.below(3 * SECONDS), () -> letLoose(former));
    } else {
      former.pause();
      asleep.add(former);
      timesAged.put(former, context.disks.timesAged(former.id()));
    }
    context.later(context.random.scaled(1 * MILLIS, 300 * MILLIS), victim::start);
  }

  private void wake(SimulatedServer victim) {
    if (asleep.isEmpty()) {
      return;
    }
    SimulatedServer former = context.random.pick(asleep);
    if (isEverythingSound()
        && asleep.stream().noneMatch(this::mayHaveBeenCopied)
        && !context.random.oneIn(4)) {
      ambush(victim.id());
    } else if (context.random.oneIn(3)
        && !context.disks.isHeld(former.id())
        && (mayHaveBeenCopied(former)
            ? context.disks.allowsAgeing(former.id())
            : context.disks.allowsDamaging(former.id()))) {
      asleep.remove(former);
      count(former);
      letLoose(former);
    }
  }

  /**
   * An old disk that its successor was given may be an image of this machine's. The machine then
   * counts as the one old disk when it wakes, and may not wake together with others.
   */
  private boolean mayHaveBeenCopied(SimulatedServer former) {
    return context.disks.timesAged(former.id()) > timesAged.getOrDefault(former, 0);
  }

  /** Puts the machine on one side of a partition and its successor on the other, or heals it. */
  private void letLoose(SimulatedServer former) {
    long outageNanos = 1_500 * MILLIS + context.outage();
    if (context.random.oneIn(4)) {
      context.network().confine(former, context.fleet.serverIds());
    } else {
      List<ServerId> side = someOthers(former);
      context.network().confine(former, side);
      context.network().partition(side);
      context.later(outageNanos, () -> context.network().rejoin(side));
    }
    former.resume();
    context.later(outageNanos, () -> end(former));
  }

  /**
   * Wakes all frozen machines beside one server that is cut off from the rest, and that has
   * restarted, so that its links have forgotten them. They are too few to be taken back, but may be
   * proposed.
   */
  private void ambush(ServerId witness) {
    context.runExclusively(4 * SECONDS);
    context.fleet.restart(witness);
    context.later(
        1 * SECONDS,
        () -> {
          context.network().partition(List.of(witness));
          List<SimulatedServer> ambushing = List.copyOf(asleep);
          asleep.clear();
          ambushing.forEach(this::count);
          ambushing.forEach(former -> context.network().confine(former, List.of(witness)));
          context.network().join(ambushing);
          ambushing.forEach(SimulatedServer::resume);
        });
    context.later(3 * SECONDS, () -> context.workload.askAt(witness));
  }

  private boolean isEverythingSound() {
    return awake.isEmpty()
        && discounted.isEmpty()
        && context.groups().stream()
            .allMatch(board -> board.group().filter(context.disks::isSound).isPresent());
  }

  private List<ServerId> someOthers(SimulatedServer former) {
    List<ServerId> others = context.others(former);
    return context.random.some(context.random.between(0, others.size() / 2), others);
  }

  private void count(SimulatedServer former) {
    awake.add(former);
    context.disks.hold(former.id());
  }

  private void end(SimulatedServer former) {
    if (awake.remove(former)) {
      former.crash();
      context.disks.damage(former.id());
      discounted.add(former.id());
    }
  }

  /** The successors restart, because a disk counts as good again only in a later process. */
  private boolean releaseIfWhole() {
    if (discounted.isEmpty() || !context.groups().stream().allMatch(SimulatedBoard::isInOneView)) {
      return false;
    }
    for (ServerId server : discounted) {
      context.disks.release(server);
      context.fleet.restart(server);
    }
    discounted.clear();
    return true;
  }
}
