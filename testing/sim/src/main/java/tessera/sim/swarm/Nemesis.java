package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFleet;

/** Decides when faults strike, and whom. */
final class Nemesis {
  private final FaultContext context;
  private final SimulatedFleet fleet;
  private final Swarm swarm;
  private final RandomChoices dice;
  private final FaultTrigger ambush;

  Nemesis(SimulatedFleet fleet, Swarm swarm, Workload workload) {
    this.context = new FaultContext(fleet, swarm, workload);
    this.fleet = fleet;
    this.swarm = swarm;
    this.dice = context.dice;
    this.ambush = new FaultTrigger(fleet);
    fleet.world().observe(ambush);
  }

  void start() {
    fleet.network().setWeather(swarm.conditions());
    fleet.servers().forEach(context::keepImage);
    if (swarm.roughStart()) {
      layAmbush();
    }
    fleet.world().after(dice.below(swarm.faultGapNanos()), this::onTurn);
  }

  /** Ends all faults for good. */
  void stop() {
    context.close();
    fleet.servers().forEach(server -> server.setClock(context.skippedMillis));
  }

  /**
   * Has the operator do what nobody else can, and waits until it is known which boards there are.
   */
  void finishOrders() {
    MajorityLossFault.rescueTheHalfEmpty(context);
    fleet.runUntil(() -> !context.deletions.areUnderWay());
    MajorityLossFault.putBackAfterRecovery(context);
  }

  private void onTurn() {
    if (context.isOver()) {
      return;
    }
    if (swarm.faults().contains(Fault.OLD_DISK)) {
      context.keepImage(dice.pick(fleet.servers()));
    }
    // A fault matters most to edits that are half way, so some set out just before it.
    if (dice.oneIn(2)) {
      context.workload.burst();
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
    TriggerPoint cue = dice.pick(swarm.cues());
    int toLetPass =
        (int)
                dice.scaled(
                    1,
                    cue == TriggerPoint.TURN_BETWEEN_VIEWS
                        ? 100
                        : cue == TriggerPoint.ROSTER_PROPOSED ? 2 : 8)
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
    return dice.oneIn(2)
        ? anyone
        : context.boardOf(fleet.server(anyone)).sequencer().orElse(anyone);
  }

  private void strike(ServerId victim) {
    if (!context.isInTruce()) {
      dice.pick(swarm.faults()).strike(context, fleet.server(victim));
    }
  }
}
