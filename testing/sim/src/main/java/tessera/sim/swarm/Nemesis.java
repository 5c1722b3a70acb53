package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MICROS;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Schedules the faults and chooses their victims, like Jepsen's nemesis. */
final class Nemesis {
  private final FaultContext context;
  private final SimulatedFleet fleet;
  private final Swarm swarm;
  private final RandomChoices random;
  private final FaultTrigger trigger;

  Nemesis(SimulatedFleet fleet, Swarm swarm, Workload workload) {
    this.context = new FaultContext(fleet, swarm, workload);
    this.fleet = fleet;
    this.swarm = swarm;
    this.random = context.random;
    this.trigger = new FaultTrigger(fleet);
    fleet.world().observe(trigger);
  }

  void start() {
    fleet.network().setConditions(swarm.conditions());
    fleet.servers().forEach(context::keepImage);
    if (swarm.hasOutages()) {
      context.later(
          random.below(swarm.faultGapNanos()),
          () ->
              (random.oneIn(3) ? Fault.LOST_SERVER : Fault.LOST_ZONE)
                  .inject(context, fleet.server(anyVictim())));
    }
    if (swarm.roughStart()) {
      armTrigger();
    }
    fleet.world().after(random.below(swarm.faultGapNanos()), this::onTurn);
  }

  /** Permanently ends all faults. */
  void stop() {
    context.close();
    fleet.servers().forEach(server -> server.setClock(context.skippedMillis));
  }

  /**
   * Has the operator perform the recoveries that need one, and waits until the set of boards is
   * known.
   */
  void finishOrders() {

    var supplanted = new SupplantedLogs(context);
    supplanted.attend();
    MajorityLossFault.rescueTheHalfEmpty(context);
    finishRecoveries(supplanted);
    fleet.runUntil(() -> !context.deletions.areUnderWay());
    MajorityLossFault.putBackAfterRecovery(context);
    finishRecoveries(supplanted);
  }

  void checkHistories() {
    context.history.run();
  }

  private void finishRecoveries(SupplantedLogs supplanted) {
    if (context.hasHadCatastrophe || context.lossesUnderWay > 0 || isFencedAfterGivingUp()) {
      new RecoveringOperator(fleet)
          .finishRecoveries(() -> context.lossesUnderWay > 0, supplanted::attend);
    }
  }

  /**
   * A write that is given up begins a new era, and a disk from before it may need adopting. Any
   * other fence is left up, and so fails the run.
   */
  private boolean isFencedAfterGivingUp() {
    List<ServerId> fenced =
        fleet.servers().stream()
            .filter(it -> it.isRunning() && it.metric("fenced") > 0)
            .map(SimulatedServer::id)
            .toList();
    return context.hasGivenUpWrites
        && !fenced.isEmpty()
        && fenced.stream().allMatch(context::gotDiskOfEarlierDirectory);
  }

  private void onTurn() {
    if (context.isOver()) {
      return;
    }
    if (swarm.faults().contains(Fault.OLD_DISK)) {
      context.keepImage(random.pick(fleet.servers()));
    }
    // A fault matters most to edits in progress, so some edits are sent just before it.
    if (random.oneIn(2)) {
      context.workload.burst();
    }
    fleet
        .world()
        .after(
            random.scaled(20 * MICROS, 2 * MILLIS),
            () -> {
              inject(anyVictim());
              armTrigger();
            });
    fleet.world().after(random.gap(swarm.faultGapNanos()), this::onTurn);
  }

  private void armTrigger() {
    if (swarm.triggerPoints().isEmpty()) {
      return;
    }
    TriggerPoint point = random.pick(swarm.triggerPoints());
    int toLetPass =
        (int)
                random.scaled(
                    1,
                    point == TriggerPoint.TURN_BETWEEN_VIEWS
                        ? 100
                        : point == TriggerPoint.ROSTER_PROPOSED ? 2 : 8)
            - 1;
    trigger.await(
        point,
        toLetPass,
        server -> {
          long delayNanos = random.oneIn(2) ? 0 : random.scaled(10 * MICROS, 2 * MILLIS);
          fleet
              .world()
              .after(
                  delayNanos,
                  () -> {
                    inject(random.oneIn(4) ? anyVictim() : server);
                    if (random.oneIn(2)) {
                      armTrigger();
                    }
                  });
        });
  }

  private ServerId anyVictim() {
    ServerId anyone = random.pick(fleet.serverIds());
    return random.oneIn(2)
        ? anyone
        : context.boardOf(fleet.server(anyone)).sequencer().orElse(anyone);
  }

  private void inject(ServerId victim) {
    context.history.noteReadyServers();
    if (!context.isInTruce()) {
      random.pick(swarm.faults()).inject(context, fleet.server(victim));
    }
  }
}
