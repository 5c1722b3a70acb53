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
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedServer;

/** The objects that faults act on, and the state that is carried from one fault to the next. */
final class FaultContext {
  private static final int IMAGES_KEPT = 4;

  /** An image, and how often the directory had been recovered when it was taken. */
  private record KeptImage(SimulatedFolder.Image image, int generation) {}

  final SimulatedFleet fleet;
  final Swarm swarm;
  final RandomChoices random;
  final Workload workload;
  final DiskAssumption disks;
  final WholeHistoryCheck history;
  final Deletions deletions;
  final Replacements replacements = new Replacements(this);

  /** The one server whose clock may be wrong by days. */
  final ServerId wildClock;

  final Set<String> tamperedBoards = new HashSet<>();

  /** How far all clocks have jumped ahead together. */
  long skippedMillis;

  boolean hasHadCatastrophe;
  boolean hasGivenUpWrites;

  /** How many groups the operator is still repeating {@code accept-loss} for. */
  int lossesUnderWay;

  /** Images of the lost disks that held edits which the survivors lack. */
  final Map<ServerId, SimulatedFolder.Image> lostDisks = new HashMap<>();

  private final Map<ServerId, List<KeptImage>> images = new HashMap<>();
  private final Map<ServerId, Integer> oldestGenerationsGiven = new HashMap<>();
  private int generation;
  private final FaultTrigger lookout;
  private long truceEndNanos;
  private Runnable owed = () -> {};
  private int era;
  private boolean isOver;

  FaultContext(SimulatedFleet fleet, Swarm swarm, Workload workload) {
    this.fleet = fleet;
    this.swarm = swarm;
    this.workload = workload;
    this.random = new RandomChoices(fleet.world().newRandom());
    this.disks = new DiskAssumption(fleet.directory().roster(), this::matters);
    this.history = new WholeHistoryCheck(fleet, disks::hasRestarted, tamperedBoards);
    disks.setListener(history::onDiskSpoiled);
    this.wildClock = random.pick(fleet.serverIds());
    this.lookout = new FaultTrigger(fleet);
    this.deletions = new Deletions(fleet);
    fleet.world().observe(disks);

    fleet.world().observe(lookout);
  }

  SimulatedNetwork network() {
    return fleet.network();
  }

  /** Draws a fault's duration, which is too short to be noticed about half of the time. */
  long outage() {
    long longest = swarm.longestOutageNanos();
    return random.oneIn(3) ? random.scaled(1 * MILLIS, longest) : random.below(longest);
  }

  /** Schedules the next step of a fault. It is skipped if all faults are cancelled before then. */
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

  /** Like {@link #later}, but the step is run at once if all faults are cancelled before then. */
  void owe(long delayNanos, Runnable step) {
    owed = step;
    later(delayNanos, this::payDebt);
  }

  private void payDebt() {
    Runnable step = owed;
    owed = () -> {};
    step.run();
  }

  /**
   * Like {@link #later}, but runs the step at the next trigger point, with the server on which it
   * occurred. Only one step can wait in this way at a time.
   */
  void upon(TriggerPoint point, Consumer<ServerId> step) {
    int eraThen = era;
    lookout.await(
        point,
        0,
        server -> {
          if (era == eraThen) {
            later(0, () -> step.accept(server));
          }
        });
  }

  /**
   * Cancels every fault in progress, repairs everything, and blocks new faults for the duration.
   */
  void suspendFaults(long durationNanos) {
    callOffFaults(durationNanos);
    // A process that is still handing over would exit while faults are suspended.
    fleet.servers().stream().filter(SimulatedServer::isTerminating).forEach(SimulatedServer::crash);
    fleet.heal();
  }

  private void callOffFaults(long durationNanos) {
    payDebt();
    era++;
    replacements.endAwake();
    truceEndNanos = fleet.world().nanos() + durationNanos;
  }

  /**
   * Suspends other faults for a multi-step fault that they would disturb, and repairs everything
   * afterwards.
   */
  void runExclusively(long durationNanos) {
    suspendFaults(durationNanos);
    later(
        durationNanos,
        () -> {
          suspendFaults(0);
          network().setConditions(swarm.conditions());
        });
  }

  /**
   * Permanently ends all faults and commands. A server that is handing over must exit by itself.
   */
  void close() {
    isOver = true;
    replacements.endAll();
    callOffFaults(Long.MAX_VALUE / 2);
    fleet.heal();
    Terminations.awaitExits(fleet);
    // Each exit has scheduled a restart, which would revive a server that a later check kills.
    callOffFaults(Long.MAX_VALUE / 2);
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
    return held.isEmpty() ? fleet.directory() : random.pick(held);
  }

  /** Saves an image of the disk, and discards an earlier image if there are many. */
  void keepImage(SimulatedServer server) {
    List<KeptImage> kept = images.computeIfAbsent(server.id(), unused -> new ArrayList<>());
    if (kept.size() == IMAGES_KEPT) {
      kept.remove(random.between(0, IMAGES_KEPT - 1));
    }
    kept.add(new KeptImage(server.image(), generation()));
  }

  /** Picks an image that the caller will put back, if it fits and the disk may become old. */
  Optional<SimulatedFolder.Image> oldImage(
      SimulatedServer server, Predicate<SimulatedFolder.Image> fits) {
    Optional<KeptImage> picked =
        Optional.ofNullable(images.get(server.id()))
            .map(random::pick)
            .filter(kept -> fits.test(kept.image()) && disks.allowsAgeing(server.id()));
    picked.ifPresent(
        kept -> oldestGenerationsGiven.merge(server.id(), kept.generation(), Math::min));
    return picked.map(KeptImage::image);
  }

  /** Whether the server was given an image from before the directory's latest recovery. */
  boolean gotDiskOfEarlierDirectory(ServerId server) {
    return oldestGenerationsGiven.getOrDefault(server, Integer.MAX_VALUE) < generation();
  }

  private int generation() {
    for (SimulatedServer server : fleet.servers()) {
      if (server.isRunning()) {
        generation = Math.max(generation, server.identity().clusterId().generation());
      }
    }
    return generation;
  }

  boolean isFounding() {
    return fleet.boardsRequested() < swarm.replicas().size() + deletions.replacements()
        || !fleet.boards().stream().allMatch(SimulatedBoard::isCreated);
  }

  private boolean matters(GroupId group) {
    // An abandoned founding looks like one that may still succeed, until one has succeeded.
    return deletions.include(group)
        || groups().stream()
            .anyMatch(board -> !board.isCreated() || board.group().equals(Optional.of(group)));
  }
}
