package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedServer;

/** What faults have to work with, and what they remember from one to the next. */
final class FaultContext {
  private static final int IMAGES_KEPT = 4;

  final SimulatedFleet fleet;
  final Swarm swarm;
  final RandomChoices dice;
  final Workload workload;
  final DiskAssumption disks;
  final Deletions deletions;

  /** The one server whose clock may be wrong by days. */
  final ServerId wildClock;

  final Set<String> tamperedBoards = new HashSet<>();

  /** How far all clocks have leapt ahead together. */
  long skippedMillis;

  boolean hasHadCatastrophe;

  /** What the disks held that were lost with edits that the survivors lack. */
  final Map<ServerId, SimulatedDisk.Image> lostDisks = new HashMap<>();

  private final Map<ServerId, List<SimulatedDisk.Image>> images = new HashMap<>();
  private final FaultTrigger lookout;
  private long truceEndNanos;
  private int era;
  private boolean isOver;

  FaultContext(SimulatedFleet fleet, Swarm swarm, Workload workload) {
    this.fleet = fleet;
    this.swarm = swarm;
    this.workload = workload;
    this.dice = new RandomChoices(fleet.world().newRandom());
    this.disks = new DiskAssumption(fleet.directory().roster(), this::matters);
    this.wildClock = dice.pick(fleet.serverIds());
    this.lookout = new FaultTrigger(fleet);
    this.deletions = new Deletions(fleet);
    fleet.world().observe(disks);

    fleet.world().observe(lookout);
  }

  SimulatedNetwork network() {
    return fleet.network();
  }

  /** How long a fault lasts: as often too short to be noticed as long enough. */
  long outage() {
    long longest = swarm.longestOutageNanos();
    return dice.oneIn(3) ? dice.scaled(1 * MILLIS, longest) : dice.below(longest);
  }

  /** Does the next step of a fault, unless all faults have been called off by then. */
  void later(long delayNanos, Runnable step) {
    int eraThen = era;
    fleet
        .world()
        .after(
            delayNanos,
            () -> {
              if (era == eraThen) {
                step.run();
              }
            });
  }

  /** As {@link #later}, at the next cue and with the server where it came. One step may wait so. */
  void upon(TriggerPoint cue, Consumer<ServerId> step) {
    int eraThen = era;
    lookout.await(
        cue,
        0,
        server -> {
          if (era == eraThen) {
            later(0, () -> step.accept(server));
          }
        });
  }

  /** Calls off every fault under way, mends everything, and allows no new fault for a time. */
  void truce(long durationNanos) {
    callOffFaults(durationNanos);
    // A process that is still handing over would exit in the middle of the truce.
    fleet.servers().stream().filter(SimulatedServer::isTerminating).forEach(SimulatedServer::crash);
    fleet.heal();
  }

  private void callOffFaults(long durationNanos) {
    era++;
    truceEndNanos = fleet.world().nanos() + durationNanos;
  }

  /** Clears the stage for a plot that other faults would spoil, and mends everything after it. */
  void interlude(long durationNanos) {
    truce(durationNanos);
    later(
        durationNanos,
        () -> {
          truce(0);
          network().setWeather(swarm.conditions());
        });
  }

  /** Ends all faults and orders for good. A server that is handing over must exit by itself. */
  void close() {
    isOver = true;
    callOffFaults(Long.MAX_VALUE / 2);
    fleet.heal();
    Terminations.awaitExits(fleet);
    fleet.heal();
  }

  boolean isOver() {
    return isOver;
  }

  /** The directory and the boards. */
  List<SimulatedBoard> groups() {
    return Stream.concat(Stream.of(fleet.directory()), fleet.boards().stream()).toList();
  }

  boolean isInTruce() {
    return fleet.world().nanos() < truceEndNanos;
  }

  List<ServerId> others(SimulatedServer server) {
    return fleet.serverIds().stream().filter(other -> !other.equals(server.id())).toList();
  }

  /** A board that the server holds, or else the directory. */
  SimulatedBoard boardOf(SimulatedServer server) {
    List<SimulatedBoard> held =
        fleet.boards().stream().filter(board -> board.roster().contains(server.id())).toList();
    return held.isEmpty() ? fleet.directory() : dice.pick(held);
  }

  /** Remembers what the disk holds now, forgetting some earlier image if there are many. */
  void keepImage(SimulatedServer server) {
    List<SimulatedDisk.Image> kept =
        images.computeIfAbsent(server.id(), unused -> new ArrayList<>());
    if (kept.size() == IMAGES_KEPT) {
      kept.remove(dice.between(0, IMAGES_KEPT - 1));
    }
    kept.add(server.disk().image());
  }

  Optional<SimulatedDisk.Image> oldImage(SimulatedServer server) {
    return Optional.ofNullable(images.get(server.id())).map(dice::pick);
  }

  boolean isFounding() {
    return fleet.boardsRequested() < swarm.replicas().size() + deletions.replacements()
        || !fleet.boards().stream().allMatch(SimulatedBoard::isCreated);
  }

  private boolean matters(GroupId group) {
    // Nothing tells a founding that was given up from one that may yet succeed, until one has.
    return deletions.include(group)
        || groups().stream()
            .anyMatch(board -> !board.isCreated() || board.group().equals(Optional.of(group)));
  }
}
