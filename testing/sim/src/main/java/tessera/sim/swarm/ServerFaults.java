package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.List;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedArchive;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Faults of processes, clocks and disks. */
final class ServerFaults {
  private static final long USUAL_CLOCK_ERROR_MILLIS = 20_000;
  private static final long WILD_CLOCK_ERROR_MILLIS = Duration.ofDays(2).toMillis();
  private static final long LONGEST_SKIP_MILLIS = Duration.ofMinutes(7).toMillis();
  private static final Duration OUTCOME_LIFE = Duration.ofMinutes(11);

  private ServerFaults() {}

  static void crash(FaultContext context, SimulatedServer victim) {
    crashFor(context, victim, context.outage());
  }

  /** Restarts the victim before any peer suspects it. */
  static void restartQuickly(FaultContext context, SimulatedServer victim) {
    crashFor(context, victim, context.random.scaled(10 * MICROS, 20 * MILLIS));
  }

  static void crashEverything(FaultContext context, SimulatedServer unused) {
    boolean together = context.random.oneIn(2);
    for (SimulatedServer server : context.fleet.servers()) {
      server.crash();
      context.later(together ? context.random.below(5 * MILLIS) : context.outage(), server::start);
    }
  }

  /**
   * Cuts all servers' power in the middle of a write. From then on, every torn write destroys all
   * the sectors that it touches.
   */
  static void tearEveryWrite(FaultContext context, SimulatedServer victim) {
    for (SimulatedServer server : context.fleet.servers()) {
      server.folder().disks().forEach(SimulatedDisk::garbleEveryTornWrite);
      server.stallDisk(true);
    }
    context.workload.burst();
    context.later(
        context.random.scaled(1 * MILLIS, 50 * MILLIS),
        () -> {
          crashEverything(context, victim);
          context.fleet.servers().forEach(server -> server.stallDisk(false));
        });
  }

  static void pause(FaultContext context, SimulatedServer victim) {
    victim.pause();
    context.later(
        context.outage(),
        () -> {
          // When it resumes, its clients already know what the other servers have done meanwhile.
          context.workload.askAt(victim.id());
          context.later(100 * MICROS, victim::resume);
        });
  }

  /**
   * Makes one clock jump in either direction, or all clocks jump ahead together, which makes edits
   * expire.
   */
  static void jumpClock(FaultContext context, SimulatedServer victim) {
    if (context.random.oneIn(3)) {
      skipTime(context);
    } else {
      boolean wild = victim.id().equals(context.wildClock);
      long errorMillis =
          context.random.scaled(100, wild ? WILD_CLOCK_ERROR_MILLIS : USUAL_CLOCK_ERROR_MILLIS);
      victim.setClock(
          context.skippedMillis + (context.random.oneIn(2) ? errorMillis : -errorMillis));
    }
  }

  /**
   * A jump raises the boards' floors, but they forget outcomes only after minutes have really
   * passed.
   */
  static void skipTime(FaultContext context) {
    leap(context, context.random.below(LONGEST_SKIP_MILLIS));
    if (context.random.oneIn(2)) {
      context.workload.burst();
      context.later(
          context.random.scaled(10 * MILLIS, 300 * MILLIS), () -> outliveOutcomes(context));
    }
  }

  static void outliveOutcomes(FaultContext context) {
    if (!context.isInTruce()) {
      leap(context, OUTCOME_LIFE.toMillis());
      context.fleet.lapse(OUTCOME_LIFE.toNanos());
    }
  }

  private static void leap(FaultContext context, long millis) {
    context.skippedMillis += millis;
    context.fleet.servers().forEach(server -> server.setClock(context.skippedMillis));
  }

  /**
   * Stalls the disk. Sometimes the power fails before it resumes, and all its pending writes are
   * lost.
   */
  static void stallDisk(FaultContext context, SimulatedServer victim) {
    victim.stallDisk(true);
    context.later(
        context.outage(),
        () -> {
          if (context.random.oneIn(3)) {
            restartQuickly(context, victim);
          }
          victim.stallDisk(false);
        });
  }

  static void fillDisk(FaultContext context, SimulatedServer victim) {
    victim.fillDisk(true);
    context.later(3 * context.outage(), () -> victim.fillDisk(false));
  }

  /**
   * A flip in the newest write cannot be told from a torn tail, so the disk counts as an old one. A
   * flip under a running server stays hidden until it is read, and counts until a restart.
   */
  static void flipBit(FaultContext context, SimulatedServer victim) {
    boolean inLastWrite = context.random.oneIn(4);
    if (!(inLastWrite
        ? context.disks.allowsAgeing(victim.id())
        : context.disks.allowsDamaging(victim.id()))) {
      return;
    }
    // Hidden damage could later affect a group that does not exist yet, and would not be counted.
    if (context.isFounding() || !context.random.oneIn(3)) {
      victim.crash();
    }
    SimulatedDisk disk = LaneFaults.anyDisk(context, victim);
    if (inLastWrite ? disk.flipBitInLastWrite() : disk.flipBit()) {
      context
          .fleet
          .world()
          .fault("flip a bit on " + victim.id() + (inLastWrite ? ", in its last write" : ""));
    }
    context.later(briefOrNot(context), victim::start);
  }

  /** Peers mend an archive, and no quorum depends on it. */
  static void damageArchive(FaultContext context, SimulatedServer victim) {
    SimulatedArchive folder = victim.disk().archive();
    for (String name : context.random.some(Math.min(2, folder.names().size()), folder.names())) {
      context.history.onArchiveDamaged(victim.id());
      folder.damage(name, context.fleet.world().newRandom());
      context.fleet.world().fault("damage " + name + " on " + victim.id());
    }
  }

  /** No file can be made, as without a free inode. That tends to hit all servers together. */
  static void blockArchives(FaultContext context, SimulatedServer victim) {
    List<SimulatedServer> victims =
        context.random.oneIn(2) ? List.of(victim) : List.copyOf(context.fleet.servers());
    long outage = 3 * context.outage();
    victims.forEach(server -> setArchivesUnwritable(context, server, true));
    context.workload.burst();
    context.later(outage / 2, context.workload::burst);
    context.later(
        outage,
        () -> {
          boolean isEndedByRestart = context.random.oneIn(3);
          for (SimulatedServer server : victims) {
            if (isEndedByRestart) {
              restartQuickly(context, server);
            }
            setArchivesUnwritable(context, server, false);
          }
        });
  }

  private static void setArchivesUnwritable(
      FaultContext context, SimulatedServer server, boolean isUnwritable) {
    context
        .fleet
        .world()
        .fault((isUnwritable ? "block" : "unblock") + " the archive of " + server.id());
    server.folder().disks().forEach(disk -> disk.archive().setUnwritable(isUnwritable));
  }

  static void bringBackOldDisk(FaultContext context, SimulatedServer victim) {
    context.oldImage(victim, any -> true).ifPresent(victim::restoreDisk);
    crashFor(context, victim, briefOrNot(context));
  }

  static void wipe(FaultContext context, SimulatedServer victim) {
    if (context.disks.allowsLosing(victim.id())) {
      victim.wipe();
    }
    crashFor(context, victim, briefOrNot(context));
  }

  private static long briefOrNot(FaultContext context) {
    return context.random.oneIn(3)
        ? context.outage()
        : context.random.scaled(10 * MICROS, 20 * MILLIS);
  }

  private static void crashFor(FaultContext context, SimulatedServer victim, long downNanos) {
    victim.crash();
    if (context.random.oneIn(2)) {
      // Its last messages reach only some members, which is what leaves a view half installed.
      for (ServerId other : NetworkFaults.someOthers(context, victim)) {
        context.network().cutOneWay(victim.id(), other);
        context.later(
            Math.min(downNanos, 1 * MILLIS),
            () -> context.network().repairOneWay(victim.id(), other));
      }
    }
    context.later(downNanos, victim::start);
  }
}
