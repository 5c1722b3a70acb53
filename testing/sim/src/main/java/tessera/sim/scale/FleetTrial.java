package tessera.sim.scale;

import static tessera.sim.check.Violation.require;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tessera.api.Service;

/** One fleet under its share of the peak, through calm, a pause, a death and the loss of a zone. */
final class FleetTrial {
  private static final long WARM_UP_NANOS = SECONDS;
  private static final long PAUSE_NANOS = 3 * SECONDS;
  private static final long ONLOOKERS_PATIENCE_NANOS = 500 * MILLIS;
  private static final double WATCHES_PER_BOARD = 0.9;

  /** One board in so many is among the busiest, and has as many more watchers as that. */
  private static final int BOARDS_PER_HOTTEST = 2_000;

  private static final int HOTTEST_WATCHERS = 10;
  private static final double MIB = 1 << 20;

  /**
   * What to run.
   *
   * @param phaseNanos how long the calm lasts, and the time after a death and a zone's loss
   */
  record Plan(
      int servers,
      int boardsPerServer,
      int busiestReplicas,
      long phaseNanos,
      long seed,
      int threads,
      int keepers,
      int datagramBudget) {}

  private final Plan plan;
  private final LockstepCluster fleet;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final PeakWorkload harbour;
  private final OpenLoopClients planners;
  private final List<WatchChecker> onlookers = new ArrayList<>();
  private final List<TrialPhase> phases = new ArrayList<>();
  private final Figures figures = new Figures();

  private FleetTrial(
      Plan plan, LockstepCluster fleet, SplittableRandom random, Consumer<String> progress) {
    this.plan = plan;
    this.fleet = fleet;
    this.progress = progress;
    this.random = random;
    this.harbour =
        new PeakWorkload(plan.servers, plan.boardsPerServer, plan.busiestReplicas, random.split());
    this.planners = new OpenLoopClients(fleet, harbour, random.split());
  }

  /** Throws at a wrong answer, at replicas that disagree, and at an edit that waits for ever. */
  static Figures run(Plan plan, Consumer<String> progress) {
    var random = new SplittableRandom(plan.seed);
    try (var fleet = new LockstepCluster(plan, random.split())) {
      var trial = new FleetTrial(plan, fleet, random, progress);
      trial.open();
      trial.disturb();
      trial.check();
      return trial.figures;
    }
  }

  private void open() {
    figures.put("servers", plan.servers);
    figures.put("boards", harbour.quays().size());
    figures.put("edits_per_second", harbour.rate());
    figures.put("edits_per_second.busiest", harbour.busiestRate());
    var opening = new FleetSetup(fleet);
    opening.foundCluster();
    figures.put("seconds_to_join", fleet.timeline().nanos() / 1e9);
    progress.accept("all servers have joined");
    opening.makeBoards(harbour.quays());
    progress.accept("all boards are made");
    countNeighbours();
    startOnlookers();
    planners.bookFirstCalls();
    fleet.runUntil("the first calls", planners::areAnswered);
    planners.start();
    fleet.runFor(WARM_UP_NANOS);
  }

  private void disturb() {
    during("calm", List.of(), () -> fleet.runFor(plan.phaseNanos));
    weigh();

    SimulatedMachine busiest = harbour.quays().get(0).preferred();
    during(
        "pause",
        List.of(busiest),
        () -> {
          busiest.become(SimulatedMachine.State.PAUSED);
          fleet.runFor(PAUSE_NANOS);
          busiest.become(SimulatedMachine.State.RUNNING);
          fleet.runFor(plan.phaseNanos / 2);
        });

    // The zone is the dead server's own: with one more gone elsewhere, some boards must stop.
    SimulatedMachine dead = harbour.quays().get(1).preferred();
    kill("death", List.of(dead));
    kill("zone", fleet.machines().stream().filter(one -> one.zone().equals(dead.zone())).toList());
  }

  private void kill(String name, List<SimulatedMachine> victims) {
    during(
        name,
        victims,
        () -> {
          victims.forEach(victim -> victim.become(SimulatedMachine.State.DEAD));
          fleet.runFor(plan.phaseNanos);
        });
  }

  private void during(String name, List<SimulatedMachine> victims, Runnable events) {
    var phase = new TrialPhase(name, victims, fleet, planners, figures);
    events.run();
    phase.end(harbour.quays());
    phases.add(phase);
    progress.accept(name + " is over");
  }

  private void check() {
    planners.stop();
    fleet.runUntil("an answer to every edit", planners::areAnswered);
    fleet.runUntil(
        "every watcher seeing every edit",
        () -> onlookers.stream().allMatch(WatchChecker::hasSeenAll));
    fleet.runUntil("every replica applying every edit", this::areReplicasLevel);
    phases.forEach(TrialPhase::countWaits);
  }

  private boolean areReplicasLevel() {
    Map<String, List<Service.ReplicaInfo>> byBoard =
        fleet.running().stream()
            .flatMap(machine -> machine.replicas().stream())
            .collect(Collectors.groupingBy(Service.ReplicaInfo::board));
    for (BoardModel quay : harbour.quays()) {
      List<Service.ReplicaInfo> replicas = byBoard.getOrDefault(quay.name, List.of());
      require(2 * replicas.size() > quay.replicas, "zones", quay.name + " has lost its majority");
      long seq = quay.finalSeq();
      if (replicas.stream().anyMatch(replica -> replica.seq() != seq)) {
        return false;
      }
      long states = replicas.stream().map(Service.ReplicaInfo::hash).distinct().count();
      require(states == 1, "one order", "the replicas of " + quay.name + " differ");
    }
    return true;
  }

  private void startOnlookers() {
    List<BoardModel> quays = harbour.quays();
    for (int i = 0; i < quays.size() * WATCHES_PER_BOARD; i++) {
      onlookers.add(new WatchChecker(quays.get(random.nextInt(quays.size()))));
    }
    for (int i = 0; i < quays.size() * HOTTEST_WATCHERS / BOARDS_PER_HOTTEST; i++) {
      onlookers.add(new WatchChecker(quays.get(i / HOTTEST_WATCHERS)));
    }
    onlookers.forEach(WatchChecker::watch);
    tendOnlookers();
  }

  private void tendOnlookers() {
    onlookers.forEach(WatchChecker::moveIfNeglected);
    fleet.timeline().after(ONLOOKERS_PATIENCE_NANOS, this::tendOnlookers);
  }

  private void countNeighbours() {
    var company = new HashMap<SimulatedMachine, Set<SimulatedMachine>>();
    for (BoardModel quay : harbour.quays()) {
      quay.roster.forEach(
          member -> company.computeIfAbsent(member, unused -> new HashSet<>()).addAll(quay.roster));
    }
    figures.putMeanAndWorst(
        "neighbours", company.values().stream().mapToDouble(others -> others.size() - 1));
  }

  private void weigh() {
    record Weight(double ownMib, double directoryMib, boolean isKeeper) {}
    var byMachine = new ConcurrentHashMap<SimulatedMachine, Weight>();
    fleet.forEachRunning(
        machine -> {
          var footprint = new HeapFootprint(machine.node());
          byMachine.put(
              machine,
              new Weight(
                  footprint.ownBytes() / MIB,
                  footprint.directoryBytes() / MIB,
                  footprint.isKeeper()));
        });
    List<Weight> all = fleet.running().stream().map(byMachine::get).toList();
    figures.putMeanAndWorst("memory_mib", all.stream().mapToDouble(Weight::ownMib));
    figures.putMeanAndWorst("directory_mib", all.stream().mapToDouble(Weight::directoryMib));
    figures.put(
        "directory_mib.excerpt",
        all.stream()
            .filter(one -> !one.isKeeper)
            .mapToDouble(Weight::directoryMib)
            .max()
            .orElse(0));
    figures.put("keepers", (double) all.stream().filter(Weight::isKeeper).count());
  }
}
