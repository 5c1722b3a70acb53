package tessera.sim.swarm;

import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** Faults that change a server's lanes, or that strike only one lane's part of its folder. */
final class LaneFaults {
  static final int MOST_LANES = 3;

  private LaneFaults() {}

  /** Restarts the victim on more cores. */
  static void addLanes(FaultContext context, SimulatedServer victim) {
    ServerFaults.restartQuickly(context, victim);
    victim.folder().growTo(context.random.between(2, MOST_LANES));
  }

  /** Gives the victim an empty machine, which may be smaller or larger. */
  static void resizeMachine(FaultContext context, SimulatedServer victim) {
    if (context.disks.allowsLosing(victim.id())) {
      victim.wipe(context.random.between(1, MOST_LANES));
    }
    ServerFaults.crash(context, victim);
    if (victim.folder().hasShrunk() && context.random.oneIn(2)) {
      // Its groups then need a report from every member, even from the lanes that are gone.
      context
          .others(victim)
          .forEach(other -> ServerFaults.crash(context, context.fleet.server(other)));
    }
  }

  static void wipeLane(FaultContext context, SimulatedServer victim) {
    if (context.disks.allowsDamaging(victim.id())) {
      if (strikesFront(context, victim)) {
        victim.spoilFront("an empty", SimulatedDisk::wipe);
      } else {
        victim.wipeLane(anyLane(context, victim));
      }
    }
    ServerFaults.crash(context, victim);
  }

  /** A copy of a running server's folder catches its lanes at different times. */
  static void ageLane(FaultContext context, SimulatedServer victim) {
    if (strikesFront(context, victim)) {
      ageFront(context, victim);
      return;
    }
    int lane = anyLane(context, victim);
    context
        .oldImage(victim, image -> lane < image.lanes().size())
        .ifPresent(image -> victim.restoreLane(lane, image.lanes().get(lane)));
    ServerFaults.crash(context, victim);
  }

  private static void ageFront(FaultContext context, SimulatedServer victim) {
    context
        .oldImage(victim, image -> image.front().isPresent())
        .flatMap(SimulatedFolder.Image::front)
        .ifPresent(image -> victim.spoilFront("an old", disk -> disk.restore(image)));
    ServerFaults.crash(context, victim);
  }

  static SimulatedDisk anyDisk(FaultContext context, SimulatedServer server) {
    return strikesFront(context, server)
        ? server.folder().front().orElseThrow()
        : server.folder().disk(anyLane(context, server));
  }

  private static boolean strikesFront(FaultContext context, SimulatedServer server) {
    return server.folder().front().isPresent() && context.random.oneIn(3);
  }

  private static int anyLane(FaultContext context, SimulatedServer server) {
    int lanes = server.folder().lanes();
    return lanes == 1 ? 0 : context.random.between(0, lanes - 1);
  }
}
