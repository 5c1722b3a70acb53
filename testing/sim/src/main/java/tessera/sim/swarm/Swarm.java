package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tessera.control.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.world.NetworkConditions;

/**
 * One seed's fleet, load and faults. Each seed leaves most faults out and leans hard on the rest:
 * with all of them always on, a fleet is too broken to get anywhere deep (Groce et al., "Swarm
 * Testing", ISSTA 2012).
 *
 * @param replicas of each board
 * @param roughStart whether faults begin before {@code init}
 * @param lateBoards how many of the boards are made while faults last
 * @param movePercent how many of the requests name several boards
 * @param faults those in use; one that is listed twice is twice as likely
 * @param cues the moments at which faults lie in wait
 * @param blackout whether, once all is well again, everything crashes one last time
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
    List<TriggerPoint> cues,
    long faultGapNanos,
    long longestOutageNanos,
    boolean blackout) {
  private static final List<Integer> FLEET_SIZES =
      List.of(3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 5, 5, 0);
  private static final int MOST_REQUESTS = 300;
  private static final long LONG_RUN_NANOS = 35 * SECONDS;

  static Swarm draw(RandomChoices dice) {
    int servers = dice.pick(FLEET_SIZES);
    if (servers == 0) {
      servers = dice.between(6, 9);
    }
    boolean intricate = dice.oneIn(8);
    if (intricate) {
      servers = 5;
    }
    long durationNanos = dice.scaled(1 * SECONDS, 5 * SECONDS);
    long faultGapNanos = dice.scaled(40 * MILLIS, 600 * MILLIS);
    long longestOutageNanos = dice.scaled(300 * MILLIS, 2 * SECONDS);
    if (!intricate && dice.oneIn(40)) {
      // Long enough for the silent to be dropped from views, and now and then for edits to expire.
      boolean veryLong = servers == 3 && dice.oneIn(10);
      durationNanos = veryLong ? 330 * SECONDS : LONG_RUN_NANOS;
      faultGapNanos = durationNanos / 12;
      longestOutageNanos = durationNanos;
    }
    var replicas = new ArrayList<Integer>();
    for (int boards = dice.pick(List.of(1, 1, 2, 2, 3, 4)); boards > 0; boards--) {
      replicas.add(intricate || dice.oneIn(2) ? servers : dice.between(3, servers));
    }
    boolean tampering = !intricate && dice.oneIn(10);
    boolean roughStart = !tampering && dice.oneIn(8);
    List<Fault> faults = faults(dice, intricate, tampering);
    if (faults.equals(List.of(Fault.BUSY_HANDOVER))) {
      durationNanos += 10 * SECONDS; // A restarted server waits that long for its tokens.
    }
    return new Swarm(
        new FleetLayout(
            servers, dice.oneIn(4) ? dice.between(3, Math.min(5, servers)) : 3, !dice.oneIn(3)),
        replicas,
        roughStart,
        roughStart ? replicas.size() : dice.oneIn(3) ? dice.between(0, replicas.size() - 1) : 0,
        durationNanos,
        durationNanos / dice.scaled(30, MOST_REQUESTS),
        0,
        dice.oneIn(2) ? NetworkConditions.CALM : weather(dice, 0.1),
        faults,
        dice.some(dice.between(0, 3), TriggerPoint.OF_VIEWS),
        faultGapNanos,
        longestOutageNanos,
        dice.oneIn(5));
  }

  /**
   * The same faults, on a fleet for multi-board edits: more boards, and mostly on different
   * servers, since a board can be in doubt only while it works and its decider is out of reach.
   */
  Swarm withMoves(RandomChoices dice) {
    int servers = Math.max(layout.servers(), dice.pick(List.of(3, 4, 5, 5, 6)));
    var boards = new ArrayList<Integer>();
    for (int left = dice.pick(List.of(2, 2, 3, 3, 3, 3, 4, 5, 8)); left > 0; left--) {
      boards.add(dice.oneIn(4) ? dice.between(3, servers) : 3);
    }
    var withInterceptions = new ArrayList<>(faults);
    if (!dice.oneIn(4)) {
      withInterceptions.addAll(
          Collections.nCopies(dice.between(1, 2 * faults.size()), Fault.INTERCEPTION));
    }
    // Some long runs grow longer still, so that a doubt can outlast the memory of outcomes.
    long stretch = durationNanos == LONG_RUN_NANOS && dice.oneIn(3) ? 20 : 1;
    return new Swarm(
        new FleetLayout(servers, layout.seeds(), layout.small()),
        boards,
        roughStart,
        roughStart ? boards.size() : Math.min(lateBoards, boards.size() - 1),
        stretch * durationNanos,
        stretch * 2 * requestGapNanos,
        dice.between(10, 60),
        conditions,
        withInterceptions,
        cues,
        stretch * faultGapNanos,
        stretch * longestOutageNanos,
        blackout);
  }

  /**
   * The same again, with an operator at work and a server or two to spare. Disks go bad in nearly
   * all of these, since a roster that is changed wrongly does harm only together with a bad disk.
   */
  Swarm withOrders(RandomChoices dice) {
    var all = new ArrayList<>(faults);
    all.remove(Fault.BUSY_HANDOVER);
    if (dice.oneIn(5)) {
      all = new ArrayList<>(List.of(Fault.SCHISM));
    } else {
      all.addAll(List.of(Fault.OLD_DISK, Fault.WIPED_DISK));
      List<Fault> orders = dice.some(dice.between(2, 6), Fault.ORDERS);
      for (int left = Math.max(orders.size(), all.size() * 2 / 3); left > 0; left--) {
        all.add(orders.get(left % orders.size()));
      }
    }
    var moreCues = new ArrayList<>(cues);
    moreCues.addAll(dice.some(dice.between(1, 4), TriggerPoint.OF_ROSTERS));
    // A change takes a second or two, and must have room between the faults.
    long stretch = durationNanos < LONG_RUN_NANOS ? 2 : 1;
    var patience = new FleetSettings(dice.scaled(10 * MILLIS, 2 * SECONDS), 500 * MILLIS);
    return new Swarm(
        new FleetLayout(
            Math.max(layout.servers(), dice.between(4, 5)),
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

  boolean hasMoves() {
    return movePercent > 0;
  }

  static NetworkConditions weather(RandomChoices dice, double worst) {
    return new NetworkConditions(
        dice.oneIn(2) ? dice.upTo(worst) : 0,
        dice.oneIn(2) ? dice.upTo(worst) : 0,
        dice.oneIn(3) ? dice.upTo(worst / 4) : 0,
        dice.oneIn(2) ? dice.upTo(2 * worst) : 0,
        dice.oneIn(3) ? dice.upTo(worst / 4) : 0);
  }

  private static List<Fault> faults(RandomChoices dice, boolean intricate, boolean tampering) {
    if (intricate) {
      return List.of(dice.pick(Fault.INTRICATE));
    }
    var faults = new ArrayList<Fault>();
    for (long count = dice.scaled(2, 16); count > 0; count--) {
      faults.add(dice.pick(Fault.USUAL));
    }
    for (int left = tampering ? 1 + faults.size() / 4 : 0; left > 0; left--) {
      faults.addAll(Fault.TAMPERING);
    }
    return faults;
  }
}
