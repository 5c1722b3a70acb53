package tessera.sim.swarm;

import static tessera.sim.world.Timeline.MICROS;
import static tessera.sim.world.Timeline.MILLIS;

import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFleet;

/** Decides when faults strike, and whom. */
final class Nemesis {
  private final Stage stage;
  private final SimulatedFleet fleet;
  private final Swarm swarm;
  private final Dice dice;
  private final Ambush ambush;

  Nemesis(SimulatedFleet fleet, Swarm swarm, Workload workload) {
    this.stage = new Stage(fleet, swarm, workload);
    this.fleet = fleet;
    this.swarm = swarm;
    this.dice = stage.dice;
    this.ambush = new Ambush(fleet);
    fleet.world().observe(ambush);
  }

  void start() {
    fleet.network().setWeather(swarm.weather());
    fleet.servers().forEach(stage::keepImage);
    if (swarm.roughStart()) {
      layAmbush();
    }
    fleet.world().after(dice.below(swarm.faultGapNanos()), this::onTurn);
  }

  /** Ends all faults for good. */
  void stop() {
    stage.close();
    fleet.servers().forEach(server -> server.setClock(stage.skippedMillis));
  }

  /**
   * Has the operator do what nobody else can, and waits until it is known which boards there are.
   */
  void finishOrders() {
    Catastrophe.rescueTheHalfEmpty(stage);
    fleet.runUntil(() -> !stage.deletions.areUnderWay());
    Catastrophe.putBackAfterRecovery(stage);
  }

  private void onTurn() {
    if (stage.isOver()) {
      return;
    }
    if (swarm.faults().contains(Fault.OLD_DISK)) {
      stage.keepImage(dice.pick(fleet.servers()));
    }
    // A fault matters most to edits that are half way, so some set out just before it.
    if (dice.oneIn(2)) {
      stage.workload.burst();
    }
    fleet
        .world()
        .after(
            dice.scaled(20 * MICROS, 2 * MILLIS),
            () -> {
              strike(anyVictim());
              layAmbush();
            });
    fleet.world().after(dice.gap(swarm.faultGapNanos()), this::onTurn);
  }

  private void layAmbush() {
    if (swarm.cues().isEmpty()) {
      return;
    }
    Cue cue = dice.pick(swarm.cues());
    int toLetPass =
        (int)
                dice.scaled(
                    1, cue == Cue.TURN_BETWEEN_VIEWS ? 100 : cue == Cue.ROSTER_PROPOSED ? 2 : 8)
            - 1;
    ambush.await(
        cue,
        toLetPass,
        server -> {
          long delayNanos = dice.oneIn(2) ? 0 : dice.scaled(10 * MICROS, 2 * MILLIS);
          fleet
              .world()
              .after(
                  delayNanos,
                  () -> {
                    strike(dice.oneIn(4) ? anyVictim() : server);
                    if (dice.oneIn(2)) {
                      layAmbush();
                    }
                  });
        });
  }

  private ServerId anyVictim() {
    ServerId anyone = dice.pick(fleet.serverIds());
    return dice.oneIn(2) ? anyone : stage.boardOf(fleet.server(anyone)).sequencer().orElse(anyone);
  }

  private void strike(ServerId victim) {
    if (!stage.isInTruce()) {
      dice.pick(swarm.faults()).strike(stage, fleet.server(victim));
    }
  }
}
