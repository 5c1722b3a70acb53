package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.world.NetworkConditions;

/**
 * One seed's configuration of fleet, load and faults. Each seed omits most kinds of fault and uses
 * the rest heavily, because a fleet with all faults enabled is too broken to reach deep states
 * (Groce et al., "Swarm Testing", ISSTA 2012).
 *
 * @param replicas the number of replicas of each board
 * @param roughStart whether faults begin before {@code init}
 * @param lateBoards how many of the boards are created while faults are active
 * @param movePercent the percentage of requests that name several boards
 * @param faults the enabled faults; one that is listed twice is twice as likely
 * @param triggerPoints the protocol steps that trigger faults
 * @param blackout whether every server crashes one last time after the fleet has recovered
 */
record Swarm(
    FleetLayout layout,
    List<Integer> replicas,
    boolean roughStart,
    int lateBoards,
    long durationNanos,
    long requestGapNanos,
    int movePercent,
    NetworkConditions conditions,
    List<Fault> faults,
    List<TriggerPoint> triggerPoints,
    long faultGapNanos,
    long longestOutageNanos,
    boolean blackout) {
  private static final List<Integer> FLEET_SIZES =
      List.of(3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 5, 5, 0);
  private static final int MOST_REQUESTS = 300;
  private static final long LONG_RUN_NANOS = 35 * SECONDS;

  static Swarm draw(RandomChoices random) {
    int servers = random.pick(FLEET_SIZES);
    if (servers == 0) {
      servers = random.between(6, 9);
    }
    boolean intricate = random.oneIn(8);
    if (intricate) {
      servers = 5;
    }
    long durationNanos = random.scaled(1 * SECONDS, 5 * SECONDS);
    long faultGapNanos = random.scaled(40 * MILLIS, 600 * MILLIS);
    long longestOutageNanos = random.scaled(300 * MILLIS, 2 * SECONDS);
    if (!intricate && random.oneIn(40)) {
      // Long enough for silent members to be dropped from views, and sometimes for edits to
      // expire.
      boolean veryLong = servers == 3 && random.oneIn(10);
      durationNanos = veryLong ? 330 * SECONDS : LONG_RUN_NANOS;
      faultGapNanos = durationNanos / 12;
      longestOutageNanos = durationNanos;
    }
    var replicas = new ArrayList<Integer>();
    for (int boards = random.pick(List.of(1, 1, 2, 2, 3, 4)); boards > 0; boards--) {
      replicas.add(intricate || random.oneIn(2) ? servers : random.between(3, servers));
    }
    boolean tampering = !intricate && random.oneIn(10);
    boolean roughStart = !tampering && random.oneIn(8);
    List<Fault> faults = faults(random, intricate, tampering);
    if (faults.equals(List.of(Fault.BUSY_HANDOVER))) {
      durationNanos += 10 * SECONDS; // A restarted server waits that long for its tokens.
    }
    return new Swarm(
        new FleetLayout(
            servers,
            random.oneIn(4) ? random.between(3, Math.min(5, servers)) : 3,
            !random.oneIn(3)),
        replicas,
        roughStart,
        roughStart ? replicas.size() : random.oneIn(3) ? random.between(0, replicas.size() - 1) : 0,
        durationNanos,
        durationNanos / random.scaled(30, MOST_REQUESTS),
        0,
        random.oneIn(2) ? NetworkConditions.CALM : conditions(random, 0.1),
        faults,
        random.some(random.between(0, 3), TriggerPoint.OF_VIEWS),
        faultGapNanos,
        longestOutageNanos,
        random.oneIn(5));
  }

  /**
   * Returns the same faults on a fleet suited to multi-board edits. It has more boards, mostly on
   * different servers, because a board can be in doubt only while it works and its decider is
   * unreachable.
   */
  Swarm withMoves(RandomChoices random) {
    int servers = Math.max(layout.servers(), random.pick(List.of(3, 4, 5, 5, 6)));
    var boards = new ArrayList<Integer>();
    for (int left = random.pick(List.of(2, 2, 3, 3, 3, 3, 4, 5, 8)); left > 0; left--) {
      boards.add(random.oneIn(4) ? random.between(3, servers) : 3);
    }
    var withStepFaults = new ArrayList<>(faults);
    if (!random.oneIn(4)) {
      withStepFaults.addAll(
          Collections.nCopies(random.between(1, 2 * faults.size()), Fault.MULTI_BOARD_STEP));
    }
    // Some long runs are extended, so that a board can stay in doubt for longer than outcomes are
    // kept.
    long stretch = durationNanos == LONG_RUN_NANOS && random.oneIn(3) ? 20 : 1;
    return new Swarm(
        new FleetLayout(servers, layout.seeds(), layout.small()),
        boards,
        roughStart,
        roughStart ? boards.size() : Math.min(lateBoards, boards.size() - 1),
        stretch * durationNanos,
        stretch * 2 * requestGapNanos,
        random.between(10, 60),
        conditions,
        withStepFaults,
        triggerPoints,
        stretch * faultGapNanos,
        stretch * longestOutageNanos,
        blackout);
  }

  /**
   * Returns the same swarm with operator commands and one or two spare servers. Nearly all such
   * swarms have disk faults, because a wrong roster change does harm only together with a bad disk.
   */
  Swarm withOrders(RandomChoices random) {
    var all = new ArrayList<>(faults);
    all.remove(Fault.BUSY_HANDOVER);
    if (random.oneIn(5)) {
      all = new ArrayList<>(List.of(Fault.HALF_INSTALLED_ROSTER));
    } else {
      all.addAll(List.of(Fault.OLD_DISK, Fault.WIPED_DISK));
      List<Fault> orders = random.some(random.between(2, 6), Fault.ORDERS);
      for (int left = Math.max(orders.size(), all.size() * 2 / 3); left > 0; left--) {
        all.add(orders.get(left % orders.size()));
      }
    }
    var moreCues = new ArrayList<>(triggerPoints);
    moreCues.addAll(random.some(random.between(1, 4), TriggerPoint.OF_ROSTERS));
    // A change takes a second or two, and must have room between the faults.
    long stretch = durationNanos < LONG_RUN_NANOS ? 2 : 1;
    var patience = new FleetSettings(random.scaled(10 * MILLIS, 2 * SECONDS), 500 * MILLIS);
    return new Swarm(
        new FleetLayout(
            Math.max(layout.servers(), random.between(4, 5)),
            layout.seeds(),
            layout.small(),
            patience),
        replicas,
        roughStart,
        lateBoards,
        stretch * durationNanos,
        stretch * requestGapNanos,
        movePercent,
        conditions,
        all,
        moreCues,
        stretch * faultGapNanos,
        longestOutageNanos,
        blackout);
  }

  /**
   * Returns the same swarm with servers that are replaced while they still run, unless it is meant
   * for one intricate fault. No loss is accepted in it, since the lost side would then rightly work
   * on. Moving to another machine takes seconds, so the run is longer.
   */
  Swarm withReplacements() {
    if (faults.stream()
        .anyMatch(each -> Fault.INTRICATE.contains(each) || Fault.TAMPERING.contains(each))) {
      return this;
    }
    var all = new ArrayList<>(faults);
    all.removeAll(List.of(Fault.MAJORITY_LOSS, Fault.REAL_LOSS, Fault.MISTAKEN_LOSS));
    int count = 1 + all.size() / 2;
    all.addAll(Collections.nCopies(count, Fault.REPLACEMENT));
    all.addAll(Collections.nCopies(count, Fault.WAKING));
    long stretch = durationNanos < LONG_RUN_NANOS ? 4 : 1;
    return new Swarm(
        layout,
        replicas,
        roughStart,
        lateBoards,
        stretch * durationNanos,
        stretch * requestGapNanos,
        movePercent,
        conditions,
        all,
        triggerPoints,
        Math.min(2, stretch) * faultGapNanos,
        longestOutageNanos,
        blackout);
  }

  /**
   * Returns the same swarm with servers and zones that stay away until boards take stand-ins,
   * unless it is meant for one intricate fault. The other faults mostly come while a roster
   * changes.
   */
  Swarm withOutages(RandomChoices random) {
    if (faults.size() == 1) {
      return this;
    }
    var all = new ArrayList<>(faults);
    all.addAll(Collections.nCopies(1 + faults.size() / 8, Fault.LOST_ZONE));
    all.addAll(Collections.nCopies(faults.size() / 12, Fault.LOST_SERVER));
    long replaceAfterNanos =
        random.oneIn(2) ? random.scaled(2 * SECONDS, 30 * SECONDS) : 120 * SECONDS;
    FleetSettings settings =
        new FleetSettings(replaceAfterNanos, random.scaled(500 * MILLIS, 20 * SECONDS))
            .withStandInsAfter(random.scaled(10 * MILLIS, 1 * SECONDS));
    int servers = Math.max(layout.servers(), random.pick(List.of(4, 5, 6, 6, 7, 9)));
    long runNanos = random.scaled(40 * SECONDS, 100 * SECONDS);
    var cues = new ArrayList<>(triggerPoints);
    cues.addAll(random.some(random.between(1, 4), TriggerPoint.OF_ROSTERS));
    return new Swarm(
        new FleetLayout(servers, layout.seeds(), layout.small(), settings),
        replicas.stream().map(size -> Math.min(size, servers - 1)).toList(),
        roughStart,
        lateBoards,
        runNanos,
        runNanos / random.scaled(100, 2 * MOST_REQUESTS),
        movePercent,
        conditions,
        all,
        cues,
        runNanos / random.between(4, 16),
        Math.min(longestOutageNanos, 3 * SECONDS),
        blackout);
  }

  boolean hasOutages() {
    return faults.contains(Fault.LOST_ZONE);
  }

  /** Returns the same swarm with slow links and disks, unless its one fault needs a quiet fleet. */
  Swarm withSlowness() {
    var all = new ArrayList<>(faults);
    if (all.size() > 1) {
      all.addAll(Fault.SLOW);
    }
    return with(layout, all);
  }

  /**
   * Returns the same swarm with unreadable last writes, unless its one fault needs a quiet fleet.
   */
  Swarm withUnreadableWrites() {
    var all = new ArrayList<>(faults);
    if (all.size() > 1) {
      all.addAll(Fault.LAST_WRITES);
    }
    return with(layout, all);
  }

  /** Returns the same swarm with mixed builds, unless its one fault needs a quiet fleet. */
  Swarm withUpgrades() {
    var all = new ArrayList<>(faults);
    for (int left = all.size() > 1 ? 1 + all.size() / 6 : 0; left > 0; left--) {
      all.addAll(List.of(Fault.OTHER_BUILD, Fault.UPGRADE));
    }
    return with(layout, all);
  }

  /** Returns the same swarm on servers with one to three lanes. */
  Swarm withLanes(RandomChoices random) {
    var all = new ArrayList<>(faults);
    if (all.size() > 1) {
      all.addAll(random.some(random.between(0, 3), Fault.OF_LANES));
    }
    return with(layout.withLanes(lanes(random)), all);
  }

  static Integer[] lanes(RandomChoices random) {
    return Stream.generate(() -> random.pick(List.of(1, 2, 2, 3, 3)))
        .limit(random.pick(List.of(1, 3, 4, 5)))
        .toArray(Integer[]::new);
  }

  private Swarm with(FleetLayout fleet, List<Fault> all) {
    return new Swarm(
        fleet,
        replicas,
        roughStart,
        lateBoards,
        durationNanos,
        requestGapNanos,
        movePercent,
        conditions,
        all,
        triggerPoints,
        faultGapNanos,
        longestOutageNanos,
        blackout);
  }

  boolean hasMoves() {
    return movePercent > 0;
  }

  static NetworkConditions conditions(RandomChoices random, double worst) {
    return new NetworkConditions(
        random.oneIn(2) ? random.upTo(worst) : 0,
        random.oneIn(2) ? random.upTo(worst) : 0,
        random.oneIn(3) ? random.upTo(worst / 4) : 0,
        random.oneIn(2) ? random.upTo(2 * worst) : 0,
        random.oneIn(3) ? random.upTo(worst / 4) : 0);
  }

  private static List<Fault> faults(RandomChoices random, boolean intricate, boolean tampering) {
    if (intricate) {
      return List.of(random.pick(Fault.INTRICATE));
    }
    var faults = new ArrayList<Fault>();
    for (long count = random.scaled(2, 16); count > 0; count--) {
      faults.add(random.pick(Fault.USUAL));
    }
    for (int left = tampering ? 1 + faults.size() / 4 : 0; left > 0; left--) {
      faults.addAll(Fault.TAMPERING);
    }
    return faults;
  }
}
