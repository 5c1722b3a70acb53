package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;

/**
 * Runs one fleet at its share of the peak load through four phases: no faults, a paused server, a
 * crashed server and the loss of a zone.
 */
final class FleetTrial {
  private static final long WARM_UP_NANOS = SECONDS;
  private static final long PAUSE_NANOS = 3 * SECONDS;
  private static final long WATCHER_RETRY_NANOS = 500 * MILLIS;
  private static final double WATCHES_PER_BOARD = 0.9;

  /** One in this many boards counts as hot, and gets {@link #HOTTEST_WATCHERS} extra watchers. */
  private static final int BOARDS_PER_HOTTEST = 2_000;

  private static final int HOTTEST_WATCHERS = 10;
  private static final double MIB = 1 << 20;

  /**
   * The parameters of a trial.
   *
   * @param phaseNanos the length of the fault-free phase, and of the phases after the crash and
   *     after the loss of the zone
   */
  record Plan(
      int servers,
      int boardsPerServer,
      int busiestReplicas,
      long phaseNanos,
      long seed,
      int threads,
      int keepers) {}

  private final Plan plan;
  private final LockstepCluster fleet;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final PeakWorkload workload;
  private final OpenLoopClients clients;
  private final List<WatchChecker> watchers = new ArrayList<>();
  private final List<TrialPhase> phases = new ArrayList<>();
  private final Figures figures = new Figures();
  private long zoneLostNanos;

  private FleetTrial(
      Plan plan, LockstepCluster fleet, SplittableRandom random, Consumer<String> progress) {
    this.plan = plan;
    this.fleet = fleet;
    this.progress = progress;
    this.random = random;
    this.workload =
        new PeakWorkload(plan.servers, plan.boardsPerServer, plan.busiestReplicas, random.split());
    SplittableRandom forClients = random.split();
    this.clients =
        new OpenLoopClients(
            fleet.timeline(), workload, new DirectSender(fleet, forClients), forClients);
  }

  /**
   * Runs a trial. It throws if an answer is wrong, replicas disagree or an edit never completes.
   */
  static Figures run(Plan plan, Consumer<String> progress) {
    return run(plan, false, progress);
  }

  /** With {@code awaitsStandIns}, the fleet then runs without load until they are in place. */
  static Figures run(Plan plan, boolean awaitsStandIns, Consumer<String> progress) {
    var random = new SplittableRandom(plan.seed);
    try (var fleet = new LockstepCluster(plan, random.split())) {
      var trial = new FleetTrial(plan, fleet, random, progress);
      trial.open();
      trial.runPhases();
      trial.check();
      if (awaitsStandIns) {
        trial.awaitStandIns();
      }
      return trial.figures;
    }
  }

  private void open() {
    figures.put("servers", plan.servers);
    figures.put("boards", workload.boards().size());
    figures.put("edits_per_second", workload.rate());
    figures.put("edits_per_second.busiest", workload.busiestRate());
    var setup = new FleetSetup(fleet);
    setup.foundCluster();
    figures.put("seconds_to_join", fleet.timeline().nanos() / 1e9);
    progress.accept("all servers have joined");
    setup.makeBoards(workload.boards());
    progress.accept("all boards are made");
    countNeighbours();
    startWatchers();
    clients.bookFirstCalls();
    fleet.runUntil("the first calls", clients::areAnswered);
    clients.start();
    fleet.runFor(WARM_UP_NANOS);
  }

  private void runPhases() {
    during("calm", List.of(), () -> fleet.runFor(plan.phaseNanos));
    measureHeap();

    SimulatedMachine busiest = workload.boards().get(0).preferred();
    during(
        "pause",
        List.of(busiest),
        () -> {
          busiest.become(SimulatedMachine.State.PAUSED);
          fleet.runFor(PAUSE_NANOS);
          busiest.become(SimulatedMachine.State.RUNNING);
          fleet.runFor(plan.phaseNanos / 2);
        });

    // The failed zone is the crashed server's own. Losing any other zone as well as that server
    // would leave some boards without a majority.
    SimulatedMachine dead = workload.boards().get(1).preferred();
    kill("death", List.of(dead));
    zoneLostNanos = fleet.timeline().nanos();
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
    var phase = new TrialPhase(name, victims, fleet, clients, figures);
    events.run();
    phase.end(workload.boards());
    phases.add(phase);
    progress.accept(name + " is over");
  }

  private void check() {
    clients.stop();
    fleet.runUntil("an answer to every edit", clients::areAnswered);
    fleet.runUntil(
        "every watcher seeing every edit",
        () -> watchers.stream().allMatch(WatchChecker::hasSeenAll));
    ReplicaCheck.awaitAgreement(fleet, workload.boards());
    phases.forEach(TrialPhase::recordLatencies);
  }

  private void awaitStandIns() {
    Directory directory = fleet.running().get(0).node().directory();
    Predicate<BoardEntry> canSpareOne =
        board ->
            board.roster().servers().stream().filter(id -> fleet.machine(id).isRunning()).count()
                > board.roster().majority();
    fleet.runUntil(
        "a spare member on every board", () -> directory.boards().stream().allMatch(canSpareOne));
    figures.put("zone.seconds_to_stand_ins", (fleet.timeline().nanos() - zoneLostNanos) / 1e9);
    figures.put(
        "zone.stand_ins", directory.boards().stream().mapToInt(it -> it.standIns().size()).sum());
    ReplicaCheck.awaitAgreement(fleet, workload.boards());
  }

  private void startWatchers() {
    List<BoardModel> boards = workload.boards();
    for (int i = 0; i < boards.size() * WATCHES_PER_BOARD; i++) {
      watchers.add(new WatchChecker(boards.get(random.nextInt(boards.size()))));
    }
    for (int i = 0; i < boards.size() * HOTTEST_WATCHERS / BOARDS_PER_HOTTEST; i++) {
      watchers.add(new WatchChecker(boards.get(i / HOTTEST_WATCHERS)));
    }
    watchers.forEach(WatchChecker::watch);
    reconnectWatchers();
  }

  private void reconnectWatchers() {
    watchers.forEach(WatchChecker::reconnectIfNeeded);
    fleet.timeline().after(WATCHER_RETRY_NANOS, this::reconnectWatchers);
  }

  private void countNeighbours() {
    var company = new HashMap<SimulatedMachine, Set<SimulatedMachine>>();
    for (BoardModel board : workload.boards()) {
      board.roster.forEach(
          member ->
              company.computeIfAbsent(member, unused -> new HashSet<>()).addAll(board.roster));
    }
    figures.putMeanAndWorst(
        "neighbours", company.values().stream().mapToDouble(others -> others.size() - 1));
  }

  private void measureHeap() {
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
