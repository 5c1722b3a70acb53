package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MICROS;
import static tessera.sim.world.Timeline.MILLIS;

import java.time.Duration;
import java.util.Optional;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Faults of processes, clocks and disks. */
final class ServerFaults {
  private static final long USUAL_CLOCK_ERROR_MILLIS = 20_000;
  private static final long WILD_CLOCK_ERROR_MILLIS = Duration.ofDays(2).toMillis();
  private static final long LONGEST_SKIP_MILLIS = Duration.ofMinutes(7).toMillis();
  private static final Duration OUTCOME_LIFE = Duration.ofMinutes(11);

  private ServerFaults() {}

  static void crash(Stage stage, SimulatedServer victim) {
    crashFor(stage, victim, stage.outage());
  }

  /** Back before anyone has missed it. */
  static void restartQuickly(Stage stage, SimulatedServer victim) {
    crashFor(stage, victim, stage.dice.scaled(10 * MICROS, 20 * MILLIS));
  }

  static void crashEverything(Stage stage, SimulatedServer unused) {
    boolean together = stage.dice.oneIn(2);
    for (SimulatedServer server : stage.fleet.servers()) {
      server.crash();
      stage.later(together ? stage.dice.below(5 * MILLIS) : stage.outage(), server::start);
    }
  }

  /** All lose power in the middle of a write, and from now on their disks tear as badly as any. */
  static void tearEveryWrite(Stage stage, SimulatedServer victim) {
    for (SimulatedServer server : stage.fleet.servers()) {
      server.disk().garbleEveryTornWrite();
      server.stallDisk(true);
    }
    stage.workload.burst();
    stage.later(
        stage.dice.scaled(1 * MILLIS, 50 * MILLIS),
        () -> {
          crashEverything(stage, victim);
          stage.fleet.servers().forEach(server -> server.stallDisk(false));
        });
  }

  static void pause(Stage stage, SimulatedServer victim) {
    victim.pause();
    stage.later(
        stage.outage(),
        () -> {
          // It wakes to clients who know what the others have done meanwhile.
          stage.workload.askAt(victim.id());
          stage.later(100 * MICROS, victim::resume);
        });
  }

  /** One clock jumps either way, or all leap ahead together, which makes edits expire. */
  static void jumpClock(Stage stage, SimulatedServer victim) {
    if (stage.dice.oneIn(3)) {
      skipTime(stage);
    } else {
      boolean wild = victim.id().equals(stage.wildClock);
      long errorMillis =
          stage.dice.scaled(100, wild ? WILD_CLOCK_ERROR_MILLIS : USUAL_CLOCK_ERROR_MILLIS);
      victim.setClock(stage.skippedMillis + (stage.dice.oneIn(2) ? errorMillis : -errorMillis));
    }
  }

  /**
   * A leap raises the boards' floors, but they forget only when minutes have really passed since.
   */
  static void skipTime(Stage stage) {
    leap(stage, stage.dice.below(LONGEST_SKIP_MILLIS));
    if (stage.dice.oneIn(2)) {
      stage.workload.burst();
      stage.later(stage.dice.scaled(10 * MILLIS, 300 * MILLIS), () -> outliveOutcomes(stage));
    }
  }

  static void outliveOutcomes(Stage stage) {
    if (!stage.isInTruce()) {
      leap(stage, OUTCOME_LIFE.toMillis());
      stage.fleet.lapse(OUTCOME_LIFE.toNanos());
    }
  }

  private static void leap(Stage stage, long millis) {
    stage.skippedMillis += millis;
    stage.fleet.servers().forEach(server -> server.setClock(stage.skippedMillis));
  }

  /** Sometimes the power goes before the disk wakes, and all that it had been given is lost. */
  static void stallDisk(Stage stage, SimulatedServer victim) {
    victim.stallDisk(true);
    stage.later(
        stage.outage(),
        () -> {
          if (stage.dice.oneIn(3)) {
            restartQuickly(stage, victim);
          }
          victim.stallDisk(false);
        });
  }

  static void fillDisk(Stage stage, SimulatedServer victim) {
    victim.fillDisk(true);
    stage.later(3 * stage.outage(), () -> victim.fillDisk(false));
  }

  /**
   * A flip in the newest write cannot be told from a torn tail, so the disk counts as an old one. A
   * flip under a running server stays hidden until it is read, and counts until a restart.
   */
  static void flipBit(Stage stage, SimulatedServer victim) {
    boolean inLastWrite = stage.dice.oneIn(4);
    if (!(inLastWrite
        ? stage.disks.allowsAgeing(victim.id())
        : stage.disks.allowsDamaging(victim.id()))) {
      return;
    }
    // Hidden damage could later cost a group that does not exist yet, and is not counted.
    if (stage.isFounding() || !stage.dice.oneIn(3)) {
      victim.crash();
    }
    if (inLastWrite ? victim.disk().flipBitInLastWrite() : victim.disk().flipBit()) {
      stage
          .fleet
          .world()
          .fault("flip a bit on " + victim.id() + (inLastWrite ? ", in its last write" : ""));
    }
    stage.later(briefOrNot(stage), victim::start);
  }

  static void bringBackOldDisk(Stage stage, SimulatedServer victim) {
    Optional<SimulatedDisk.Image> image = stage.oldImage(victim);
    if (image.isPresent() && stage.disks.allowsAgeing(victim.id())) {
      victim.restoreDisk(image.get());
    }
    crashFor(stage, victim, briefOrNot(stage));
  }

  static void wipe(Stage stage, SimulatedServer victim) {
    if (stage.disks.allowsLosing(victim.id())) {
      victim.wipe();
    }
    crashFor(stage, victim, briefOrNot(stage));
  }

  private static long briefOrNot(Stage stage) {
    return stage.dice.oneIn(3) ? stage.outage() : stage.dice.scaled(10 * MICROS, 20 * MILLIS);
  }

  private static void crashFor(Stage stage, SimulatedServer victim, long downNanos) {
    victim.crash();
    if (stage.dice.oneIn(2)) {
      // Its last words reach only some, which is what leaves a view half installed.
      for (ServerId other : NetworkFaults.someOthers(stage, victim)) {
        stage.network().cutOneWay(victim.id(), other);
        stage.later(
            Math.min(downNanos, 1 * MILLIS), () -> stage.network().mendOneWay(victim.id(), other));
      }
    }
    stage.later(downNanos, victim::start);
  }
}
