package tessera.sim.swarm;

import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;

/** Injects faults that are never repaired, and tracks which servers they leave unaffected. */
final class PermanentFaults {
  private enum Kind {
    DEAD,
    PAUSED,
    STALLED_DISK,
    FULL_DISK,
    RESTARTED,
    WIRES_CUT,
    WIRES_MUTE,
    WIRES_DEAF,
    WIRES_SLOW
  }

  private static final int MOST_FILLERS = 40;

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final Set<ServerId> unfit = new HashSet<>();
  private final Set<ServerId> restarted = new HashSet<>();
  private final Set<Set<ServerId>> badWires = new HashSet<>();

  PermanentFaults(SimulatedFleet fleet, RandomChoices random) {
    this.fleet = fleet;
    this.random = random;
  }

  void dealOne() {
    ServerId anyone = random.pick(fleet.serverIds());
    ServerId victim =
        random.oneIn(2) ? anyone : random.pick(fleet.boards()).sequencer().orElse(anyone);
    Kind kind = random.pick(List.of(Kind.values()));
    switch (kind) {
      case DEAD -> disable(victim, () -> fleet.crash(victim));
      case PAUSED -> disable(victim, () -> fleet.pause(victim));
      case STALLED_DISK -> disable(victim, () -> fleet.server(victim).stallDisk(true));
      case FULL_DISK -> disable(victim, () -> fill(victim));
      case RESTARTED -> {
        restarted.add(victim);
        fleet.restart(victim);
      }
      default -> spoilWires(victim, kind);
    }
  }

  /**
   * Returns the servers that could lead the roster: each is healthy and connected to enough healthy
   * servers to satisfy a quorum rule. Those servers need not reach each other. A restarted server
   * is not counted as proven, although it may be by now.
   */
  List<ServerId> hubsOf(List<ServerId> roster) {
    List<ServerId> fit = roster.stream().filter(server -> !unfit.contains(server)).toList();
    int majority = roster.size() / 2 + 1;
    return fit.stream()
        .filter(
            hub -> {
              List<ServerId> reached = fit.stream().filter(other -> reaches(hub, other)).toList();
              return reached.size() > majority
                  || (reached.size() == majority
                      && reached.stream().noneMatch(restarted::contains));
            })
        .toList();
  }

  /** Returns whether a server that could lead one roster reaches one that could lead the other. */
  boolean connects(List<ServerId> roster, List<ServerId> otherRoster) {
    List<ServerId> others = hubsOf(otherRoster);
    return hubsOf(roster).stream()
        .anyMatch(hub -> others.stream().anyMatch(other -> reaches(hub, other)));
  }

  private boolean reaches(ServerId server, ServerId other) {
    return server.equals(other) || !badWires.contains(Set.of(server, other));
  }

  /** A disk is full only once its log needs a new segment, so this writes until it does. */
  private void fill(ServerId victim) {
    SimulatedServer server = fleet.server(victim);
    server.fillDisk(true);
    for (SimulatedBoard board : fleet.boards()) {
      for (int left = board.roster().contains(victim) ? MOST_FILLERS : 0;
          left > 0 && server.metric("log_disk_full") == 0;
          left--) {
        fleet.planner("filler").settling().withAttempts(1).submit(board, annotate("none", 4_000));
        fleet.runFor(Duration.ofMillis(2));
      }
    }
  }

  void disable(ServerId victim, Runnable fault) {
    unfit.add(victim);
    fault.run();
  }

  private void spoilWires(ServerId victim, Kind kind) {
    List<ServerId> others =
        fleet.serverIds().stream().filter(other -> !other.equals(victim)).toList();
    long delayNanos = random.scaled(10 * MILLIS, 1 * SECONDS);
    for (ServerId other :
        random.oneIn(3) ? others : random.some(random.between(1, others.size()), others)) {
      badWires.add(Set.of(victim, other));
      switch (kind) {
        case WIRES_MUTE -> fleet.network().cutOneWay(victim, other);
        case WIRES_DEAF -> fleet.network().cutOneWay(other, victim);
        case WIRES_SLOW -> fleet.network().delay(victim, other, delayNanos);
        default -> fleet.network().cut(victim, other);
      }
    }
  }
}
