package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.List;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.control.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.World;

/**
 * Has an operator declare servers lost that are only cut off or frozen. Clients use those alone, so
 * when the sides meet, no confirmed edit may be lost and no move half applied.
 *
 * <p>In half of the runs a move is under way at the cut. It must end up whole, which may cost the
 * working side its edits. That side then makes no moves, since they might demand the other choice.
 */
final class IdleSurvivors {
  private static final Duration MEETING = Duration.ofSeconds(40);

  private final SimulatedFleet fleet;
  private final RandomChoices random;
  private final RivalEdits edits;

  IdleSurvivors(World world, RandomChoices random) {
    this.random = random;
    var layout = new FleetLayout(random.between(3, 7), 3, random.oneIn(2));
    var hasty = new FleetSettings(random.scaled(2 * SECONDS, 20 * SECONDS), 1 * SECONDS);
    this.fleet = SimulatedFleet.unchecked(world, random.oneIn(2) ? layout.with(hasty) : layout);
    this.edits = new RivalEdits(fleet);
    fleet.expectRivalOrders();
  }

  SimulatedFleet fleet() {
    return fleet;
  }

  private void begin() {
    fleet.foundCluster();
    for (int left = random.between(2, 8); left > 0; left--) {
      int size = random.oneIn(2) ? 3 : random.between(3, Math.min(5, fleet.servers().size()));
      fleet.runUntil(fleet.requestBoard("board-" + left, size, List.of())::isCreated);
    }
    edits.demandFromNowOn();
  }

  void run() {
    begin();
    editThrough(fleet.serverIds(), 2);

    List<ServerId> survivors =
        random.some(random.between(1, fleet.servers().size() / 2), fleet.serverIds());
    List<ServerId> lost = allBut(survivors);
    boolean cutsAMove = random.oneIn(2);
    if (cutsAMove) {
      edits.book(random.some(2, fleet.boards()), random.pick(fleet.serverIds()));
      edits.demandNoMore();
      fleet.runFor(Duration.ofNanos(random.below(3 * MILLIS)));
    }
    fleet.network().partition(survivors);
    if (random.oneIn(2)) {
      lost.forEach(fleet::pause);
    }
    fleet.runFor(Duration.ofSeconds(random.between(2, 5)));
    force(survivors);
    runForUpTo(30 * SECONDS);
    lost.forEach(fleet::resume);
    editThrough(lost, cutsAMove ? 1 : 2);

    meet(survivors, lost);
    edits.check();
  }

  /**
   * Has up to three mistakes in turn, so that the later ones meet boards that have been forced, or
   * have overtaken a side. The survivors may be forced twice, or fall into two sides.
   */
  void runWithRepeatedLosses() {
    begin();
    for (int left = random.between(1, 3); left > 0; left--) {
      if (random.oneIn(2)) {
        loseAllButOneForAWhile();
      }
      if (!random.oneIn(4)) {
        editThrough(fleet.serverIds(), 2);
      }
      List<ServerId> survivors =
          random.some(random.between(1, fleet.servers().size() / 2), fleet.serverIds());
      List<ServerId> lost = allBut(survivors);
      fleet.network().partition(survivors);
      fleet.runFor(Duration.ofSeconds(random.between(2, 5)));
      boolean isForcedTogether = survivors.size() == 1 || random.oneIn(2);
      if (isForcedTogether) {
        force(survivors);
        runForUpTo(30 * SECONDS);
      }
      List<ServerId> some =
          survivors.subList(0, random.between(1, Math.max(1, survivors.size() - 1)));
      List<ServerId> rest = survivors.subList(some.size(), survivors.size());
      if (!rest.isEmpty()) {
        forceApart(some, rest);
      }
      editThrough(lost, 2);
      if (random.oneIn(3)) {
        survivors.forEach(fleet::restart);
        fleet.runFor(Duration.ofSeconds(3));
      }
      // The servers of one side must all answer within 10 s.
      for (List<ServerId> side : random.some(2, List.of(some, rest))) {
        side.forEach(survivor -> lost.forEach(other -> mend(survivor, other)));
        runForUpTo(isForcedTogether ? 3 * SECONDS : 30 * SECONDS);
      }
      fleet.runFor(MEETING);
      fleet.network().heal();
      fleet.runFor(MEETING);
      survivors.forEach(this::vouchFor);
    }
    fleet.heal();
    edits.check();
  }

  /** This loss is true as far as the boards can tell: nothing is confirmed without the survivor. */
  private void loseAllButOneForAWhile() {
    List<ServerId> survivor = random.some(1, fleet.serverIds());
    fleet.runFor(Duration.ofSeconds(3));
    fleet.network().partition(survivor);
    fleet.runFor(Duration.ofSeconds(3));
    force(survivor);
    fleet.runFor(Duration.ofSeconds(3));
    fleet.network().heal();
    fleet.runFor(MEETING);
  }

  private void forceApart(List<ServerId> some, List<ServerId> rest) {
    some.forEach(one -> rest.forEach(other -> fleet.network().cut(one, other)));
    fleet.runFor(Duration.ofSeconds(random.between(2, 5)));
    force(some);
    if (random.oneIn(2)) {
      force(rest);
    }
    runForUpTo(30 * SECONDS);
  }

  /** A sole survivor that has restarted waits for this, unless it has given way. */
  private void vouchFor(ServerId server) {
    var command = new Command.Vouch(server, Command.ALL_BOARDS, true);
    fleet.runUntil(fleet.order(command, server, 1)::isAnswered);
    fleet.runFor(Duration.ofSeconds(20));
  }

  private void force(List<ServerId> survivors) {
    var command = new Command.AcceptLoss(allBut(survivors), Command.ALL_BOARDS, true);
    fleet.runUntil(fleet.order(command, random.pick(survivors), 1)::isAnswered);
  }

  private List<ServerId> allBut(List<ServerId> servers) {
    return fleet.serverIds().stream().filter(id -> !servers.contains(id)).toList();
  }

  /** Ends with a pause, so that no edit is under way that could yet reach a survivor. */
  private void editThrough(List<ServerId> servers, int maxBoards) {
    for (int left = random.between(1, 40); left > 0; left--) {
      List<SimulatedBoard> boards = random.some(random.between(1, maxBoards), fleet.boards());
      edits.book(boards, random.pick(servers));
      runForUpTo(200 * MILLIS);
    }
    fleet.runFor(Duration.ofSeconds(random.between(3, 12)));
  }

  /** The wires are mended one by one, and may then be slow. */
  private void meet(List<ServerId> survivors, List<ServerId> lost) {
    long spanNanos = random.scaled(1 * MILLIS, 3 * SECONDS);
    for (ServerId survivor : survivors) {
      for (ServerId other : lost) {
        fleet.world().after(random.below(spanNanos), () -> mend(survivor, other));
      }
    }
    fleet.runFor(MEETING);
    fleet.heal();
  }

  private void mend(ServerId one, ServerId other) {
    fleet.network().repair(one, other);
    if (random.oneIn(2)) {
      fleet.network().delay(one, other, random.scaled(1 * MILLIS, 100 * MILLIS));
      fleet.network().delay(other, one, random.scaled(1 * MILLIS, 100 * MILLIS));
    }
  }

  private void runForUpTo(long nanos) {
    fleet.runFor(Duration.ofNanos(random.scaled(1 * MILLIS, nanos)));
  }
}
