package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.client.Counters;
import tessera.sim.check.Violation;
import tessera.sim.scale.SimulatedMachine.Reach;
import tessera.sim.scale.SimulatedMachine.State;

/**
 * Runs one {@link Scene} on one-core machines. Setting it up costs no CPU time. At the end the load
 * stops, every edit must be confirmed, and all watchers and replicas must agree with the answers.
 */
final class SceneRun {
  private static final int SEEDS = 5;
  private static final int BUSIEST_REPLICAS = 3;
  private static final double BUSY_EDITS_PER_SECOND = 100;
  private static final double LOSS = 0.01;
  private static final int SURGE_FACTOR = 3;
  private static final long PAUSE_NANOS = 3 * SECONDS;
  private static final long KILL_AFTER_NANOS = 3 * SECONDS;
  private static final long DOWN_NANOS = 7 * SECONDS;
  private static final long FOUNDING_DELAY_NANOS = 5 * SECONDS;
  private static final long WARM_UP_NANOS = 2 * SECONDS;
  private static final long FOUNDING_TIMEOUT_MILLIS = 5_000;

  private final SceneOptions options;
  private final LockstepCluster fleet;
  private final SplittableRandom random;
  private final Consumer<String> output;
  private final PeakWorkload workload;
  private final PlannerSessions planners;
  private final OpenLoopClients load;
  private final BoardCreators creators;
  private final MetricMeans metrics;
  private final FeedConsumers consumers;
  private final List<Sample> samples = new ArrayList<>();
  private FleetGauges gauges;
  private OpenLoopClients.Latencies latencies;
  private int second;

  private SceneRun(
      SceneOptions options,
      LockstepCluster fleet,
      SplittableRandom random,
      Consumer<String> output) {
    this.options = options;
    this.fleet = fleet;
    this.random = random;
    this.output = output;
    this.workload =
        new PeakWorkload(options.servers, options.boardsEach, BUSIEST_REPLICAS, random.split());
    workload.setFarMovesPercent(options.farMovesPercent);
    this.metrics = new MetricMeans(fleet, options.metrics);
    this.planners = new PlannerSessions(fleet, options.pipelined, random.split());
    this.load = new OpenLoopClients(fleet.timeline(), workload, planners, random.split());
    this.creators = new BoardCreators(fleet, workload.boards());
    this.consumers = new FeedConsumers(fleet);
    this.gauges = new FleetGauges(fleet);
    this.latencies = load.newLatencies();
  }

  /** Runs a scene and returns its samples. It throws a {@link Violation} if a promise is broken. */
  static List<Sample> run(SceneOptions options, Consumer<String> output) {
    var random = new SplittableRandom(options.seed);
    var plan =
        new FleetTrial.Plan(
            options.servers,
            options.boardsEach,
            BUSIEST_REPLICAS,
            0,
            options.seed,
            options.threads,
            options.keepers);
    try (var fleet = new LockstepCluster(plan, SEEDS, random.split())) {
      var run = new SceneRun(options, fleet, random, output);
      switch (options.scene) {
        case JOIN -> run.joinTogether();
        case BOARDS -> run.createBoards();
        default -> run.runUnderLoad();
      }
      return run.samples;
    }
  }

  private void joinTogether() {
    cutPower();
    restorePower();
    delayFirstPacketsAfter(0);
    fleet
        .timeline()
        .after(options.startSeconds * SECONDS + FOUNDING_DELAY_NANOS, this::foundCluster);
    startMeasuring();
    runFor(options.seconds);
  }

  /** The paths that are used before that time are open from the start. */
  private void delayFirstPacketsAfter(long nanos) {
    if (options.firstPacketMillis > 0) {
      var delay =
          new FirstPacketDelay(
              fleet.timeline(), nanos, options.firstPacketMillis * MILLIS, random.split());
      fleet.machines().forEach(machine -> machine.setFirstPacketDelay(delay));
    }
  }

  private void foundCluster() {
    fleet
        .machines()
        .get(0)
        .submit(
            new Request.FoundCluster(),
            FOUNDING_TIMEOUT_MILLIS,
            reply -> {
              Answer answer = reply.answer();
              if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
                fleet.timeline().after(100 * MILLIS, this::foundCluster);
              } else if (!(answer instanceof Answer.Created)) {
                throw new Violation("true answers", "founding the cluster got " + answer);
              }
            });
  }

  private void createBoards() {
    new FleetSetup(fleet).foundCluster();
    fleet.runFor(WARM_UP_NANOS);
    startCharging(true);
    startMeasuring();
    creators.start(options.clients, random.split());
    long warmSeconds = CostedEventLoop.COLD_NANOS / SECONDS;
    while (second < options.seconds
        && (options.calmSeconds == 0 || isCreating() || second < warmSeconds)) {
      runFor(Math.min(options.every, options.seconds - second));
    }
    if (isCreating()) {
      return;
    }
    markBusyBoards();
    bookFirstCalls();
    if (options.calmSeconds > 0) {
      output.accept("The load begins.");
      startLoad();
      for (int i = 0; i < options.calmSeconds; i++) {
        measure(1);
      }
      load.stop();
    }
    checkAnswers();
  }

  private boolean isCreating() {
    return options.scene == Scene.BOARDS && creators.created() < workload.boards().size();
  }

  private void runUnderLoad() {
    setUpBoards();
    startCharging(false);
    startStealing();
    delayFirstPacketsAfter(WARM_UP_NANOS + options.every * SECONDS);
    startLoad();
    if (options.scene != Scene.CALM) {
      runFor(options.every);
      injectFault();
    }
    runFor(options.seconds);
    load.stop();
    checkAnswers();
  }

  private void startLoad() {
    // The load rises in steps, so that the planners do not all connect at once.
    load.setShare(options.load / 2);
    load.start();
    fleet.runFor(WARM_UP_NANOS / 2);
    load.setShare(options.load);
    fleet.runFor(WARM_UP_NANOS / 2);
    startMeasuring();
  }

  private void markBusyBoards() {
    workload.raiseTo(0, options.busiestRate);
    workload.raiseTo(1, options.secondRate);
    List<BoardModel> edited = workload.boards();
    for (int rank = 0; rank < edited.size(); rank++) {
      edited.get(rank).isBusy = workload.rateOf(rank) >= BUSY_EDITS_PER_SECOND;
    }
  }

  private void setUpBoards() {
    markBusyBoards();
    List<BoardModel> edited = workload.boards();
    var all = new ArrayList<>(edited);
    for (int i = 0; i < options.idleBoards * options.servers; i++) {
      BoardModel like = edited.get(i % edited.size());
      all.add(new BoardModel("idle-" + i, like.port, like.replicas));
    }
    if (options.shuffled) {
      Collections.shuffle(all, new Random(options.seed));
    }
    var setup = new FleetSetup(fleet);
    setup.foundCluster();
    setup.makeBoards(all);
    describePlacement();
    bookFirstCalls();
    fleet.runFor(WARM_UP_NANOS);
  }

  private void describePlacement() {
    var rates = new HashMap<SimulatedMachine, Double>();
    for (int rank = 0; rank < workload.boards().size(); rank++) {
      for (SimulatedMachine member : workload.boards().get(rank).roster) {
        rates.merge(member, options.load * workload.rateOf(rank), Double::sum);
      }
    }
    output.accept(
        "As first placed, the busiest server's boards take "
            + Math.round(Collections.max(rates.values()))
            + " edits a second.");
  }

  private void bookFirstCalls() {
    planners.learnPlacement();
    if (!options.noWatchers) {
      planners.watch(workload.boards());
    }
    load.bookFirstCalls();
    fleet.runUntil("the first calls", load::areAnswered);
  }

  private void injectFault() {
    switch (options.scene) {
      case KILL -> {
        output.accept("The busiest board's sequencer loses power.");
        sequencerOf(0).losePower();
      }
      case RETURN -> takeDown("is killed.", machine -> machine.become(State.DEAD));
      case UPGRADE -> takeDown("stops cleanly.", SimulatedMachine::stopCleanly);
      case PAUSE -> pauseRepeatedly(sequencerOf(0));
      case LOSS -> {
        output.accept("The network begins to lose 1% of datagrams.");
        fleet.machines().forEach(machine -> machine.setLoss(LOSS));
      }
      case NARROW -> narrowLinkOf(sequencerOf(0));
      case FEED -> {
        output.accept(options.consumers + " consumers begin to follow the feed.");
        consumers.start(options.consumers, options.seed);
      }
      case LINKS ->
          during(
              options.brokenLinks + " links break.",
              this::breakLinks,
              () -> fleet.machines().forEach(SimulatedMachine::repairLinks));
      case HEAL -> during("A zone is cut off.", () -> setReachOfZone(Reach.OWN_SIDE), this::heal);
      case AWAY ->
          during(
              "A zone is cut off, and a server restarts.", this::restartBesideLostZone, this::heal);
      case POWER -> during("All machines lose power.", this::cutPower, this::restorePower);
      case SURGE ->
          during(
              "The load triples.",
              () -> load.setShare(SURGE_FACTOR * options.load),
              () -> load.setShare(options.load));
      case MOVES ->
          during(
              "Moves surge.", () -> load.setSurgeOfMoves(true), () -> load.setSurgeOfMoves(false));
      default -> throw new IllegalArgumentException(options.scene + " has no fault");
    }
  }

  private void during(String description, Runnable begin, Runnable end) {
    output.accept(description);
    begin.run();
    runFor(options.faultSeconds);
    output.accept("The fault ends.");
    end.run();
  }

  private void takeDown(String how, Consumer<SimulatedMachine> stop) {
    SimulatedMachine machine = sequencerOf(0);
    output.accept("The busiest board's sequencer " + how);
    stop.accept(machine);
    while (machine.isRunning()) {
      measure(1);
    }
    during("It is down.", () -> {}, () -> restart(machine));
  }

  private void pauseRepeatedly(SimulatedMachine machine) {
    Runnable schedulePauses =
        () -> {
          long lastNanos = options.faultSeconds * SECONDS - PAUSE_NANOS;
          for (long nanos = 0; nanos <= lastNanos; nanos += 2 * PAUSE_NANOS) {
            fleet.timeline().after(nanos, () -> machine.become(State.PAUSED));
            fleet.timeline().after(nanos + PAUSE_NANOS, () -> machine.become(State.RUNNING));
          }
        };
    during("The busiest board's sequencer pauses for 3 s in every 6 s.", schedulePauses, () -> {});
  }

  private void narrowLinkOf(SimulatedMachine machine) {
    AccessLink narrow = AccessLink.narrow(options, fleet.timeline());
    during(
        "The link of " + machine.id() + " narrows to " + options.narrowKbits + " kbit/s.",
        () -> machine.setLinks(narrow, options.wideForClients ? AccessLink.WIDE : narrow),
        () -> machine.setLinks(AccessLink.WIDE, AccessLink.WIDE));
  }

  /** Returns the sequencer of the board that has this rank by its rate of edits. */
  private SimulatedMachine sequencerOf(int rank) {
    String board = workload.boards().get(rank).name;
    return fleet.machines().stream()
        .filter(
            machine ->
                machine.replicas().stream()
                    .anyMatch(
                        one -> one.board().equals(board) && machine.id().equals(one.sequencer())))
        .findFirst()
        .orElse(workload.boards().get(rank).preferred());
  }

  private void restartBesideLostZone() {
    setReachOfZone(Reach.OWN_SIDE_AND_CLIENTS);
    SimulatedMachine victim = fleet.machines().get(0);
    fleet.timeline().after(KILL_AFTER_NANOS, () -> victim.become(State.DEAD));
    fleet.timeline().after(KILL_AFTER_NANOS + DOWN_NANOS, () -> restart(victim));
  }

  private void heal() {
    setReachOfZone(Reach.ALL);
  }

  private void setReachOfZone(Reach reach) {
    fleet.machines().stream()
        .filter(machine -> machine.zone().equals("zone-2"))
        .forEach(machine -> machine.setReach(reach));
  }

  private void breakLinks() {
    List<SimulatedMachine> machines = fleet.machines();
    for (int i = 0; i < options.brokenLinks; i++) {
      int[] pair = random.ints(0, machines.size()).distinct().limit(2).toArray();
      machines.get(pair[0]).breakLinkFrom(machines.get(pair[1]));
      if (i % 2 == 0) {
        machines.get(pair[1]).breakLinkFrom(machines.get(pair[0]));
      }
    }
  }

  private void cutPower() {
    fleet.machines().forEach(SimulatedMachine::losePower);
  }

  private void restorePower() {
    for (SimulatedMachine machine : fleet.machines()) {
      fleet
          .timeline()
          .after(random.nextLong(options.startSeconds * SECONDS), () -> restart(machine));
    }
  }

  private void restart(SimulatedMachine machine) {
    machine.restart(costsOf(machine), fleet.timeline().nanos());
  }

  private void startCharging(boolean isCold) {
    long nanos = fleet.timeline().nanos();
    fleet.machines().forEach(machine -> machine.startCharging(costsOf(machine), nanos, isCold));
  }

  private void startStealing() {
    for (int i = 0; i < options.stolenPercents.size(); i++) {
      int percent = options.stolenPercents.get(i);
      if (percent > 0) {
        long nanos = fleet.timeline().nanos();
        var thief = new Hypervisor(percent, options.stallMillis * MILLIS, nanos, random.split());
        fleet.machines().get(i).setHypervisor(thief);
      }
    }
  }

  private CostModel costsOf(SimulatedMachine machine) {
    double factor = options.cost * (fleet.seeds().contains(machine) ? options.seedCost : 1);
    if (machine.equals(fleet.machines().get(options.servers - 1))) {
      factor *= options.slowestCost;
    }
    return CostModel.ofOneCore(factor, options.cold, options.socket);
  }

  private void checkAnswers() {
    long stoppedNanos = fleet.timeline().nanos();
    fleet.runUntil("an answer to every edit", load::areAnswered);
    long drainedMillis = (fleet.timeline().nanos() - stoppedNanos) / MILLIS;
    fleet.runUntil("every watcher seeing every edit", planners::haveWatchersSeenAll);
    ReplicaCheck.awaitAgreement(fleet, workload.boards());
    output.accept(
        "The last edit was confirmed "
            + drainedMillis
            + " ms after the load stopped. All answers, watchers and replicas agree.");
  }

  private void startMeasuring() {
    output.accept(Sample.HEADING);
    metrics.read();
    gauges = new FleetGauges(fleet);
    latencies = load.newLatencies();
  }

  private void runFor(int seconds) {
    for (int end = second + seconds; second < end; ) {
      measure(Math.min(options.every, end - second));
    }
  }

  private void measure(int seconds) {
    long resends = sum(Counters::resends);
    long connections = sum(Counters::connections);
    long created = creators.created();
    boolean isCreating = isCreating();
    fleet.runFor(seconds * SECONDS);
    second += seconds;
    var sample =
        new Sample(
            second,
            seconds,
            gauges.read(),
            isCreating ? creators.created() - created : latencies.count(),
            isCreating ? workload.boards().size() - creators.created() : load.waiting(),
            sum(Counters::resends) - resends,
            sum(Counters::connections) - connections,
            latencies,
            consumers.read());
    latencies = load.newLatencies();
    samples.add(sample);
    output.accept(sample.toLine() + metrics.read());
  }

  private long sum(ToLongFunction<Counters> counter) {
    return counter.applyAsLong(planners.counters())
        + creators.counters().stream().mapToLong(counter).sum();
  }
}
