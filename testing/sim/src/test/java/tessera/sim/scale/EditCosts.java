package tessera.sim.scale;

import static tessera.sim.world.EventQueue.SECONDS;

import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/**
 * Counts what nine simulated servers spend on an edit of one board, and on a move. The boards have
 * the peak's rosters and uneven rates, and each has a watcher. Every answer is checked.
 *
 * <p>The allocated bytes are those of the servers' turns. They include the archive and the
 * simulated disk, but no gateway. The servers have front logs and jumbo frames.
 */
final class EditCosts {
  private static final int SERVERS = 9;

  /**
   * These multiples of the servers' share of the peak are 13,500 edits and 2,500 moves a second.
   */
  private static final double SHARE_OF_EDITS = 8;

  private static final double SHARE_OF_MOVES = 1.5;

  private final LockstepCluster fleet;
  private final PeakWorkload workload;
  private final OpenLoopClients clients;
  private final Figures figures = new Figures();

  private EditCosts(LockstepCluster fleet, SplittableRandom random) {
    this.fleet = fleet;
    this.workload = new PeakWorkload(SERVERS, PeakWorkload.BOARDS_PER_SERVER, 3, random.split());
    this.clients =
        new OpenLoopClients(
            fleet.timeline(), workload, new DirectSender(fleet, random.split()), random.split());
  }

  /** Prints the {@link Figures}. */
  public static void main(String[] unused) {
    var plan = new FleetTrial.Plan(SERVERS, PeakWorkload.BOARDS_PER_SERVER, 3, 0, 1, 1, SERVERS);
    var random = new SplittableRandom(plan.seed());
    try (var fleet = LockstepCluster.ofModernMachines(plan, random.split())) {
      System.out.print(new EditCosts(fleet, random).measure());
    }
  }

  private Figures measure() {
    var setup = new FleetSetup(fleet);
    setup.foundCluster();
    setup.makeBoards(workload.boards());
    workload.boards().forEach(board -> new WatchChecker(board).watch());
    clients.bookFirstCalls();
    fleet.runUntil("the first calls", clients::areAnswered);
    clients.start();
    measure("edit", SHARE_OF_EDITS, 0);
    measure("move", SHARE_OF_MOVES, 100);
    clients.stop();
    fleet.runUntil("an answer to every edit", clients::areAnswered);
    ReplicaCheck.awaitAgreement(fleet, workload.boards());
    return figures;
  }

  private void measure(String kind, double share, int movesPercent) {
    clients.setShare(share);
    clients.setMovesPercent(movesPercent);
    fleet.runFor(2 * SECONDS);
    Spent before = spent();
    OpenLoopClients.Latencies confirmed = clients.newLatencies();
    fleet.runFor(4 * SECONDS);
    Spent after = spent();
    double count = confirmed.count();
    figures.put(kind + ".count", count);
    figures.put(kind + ".syncs_per_1000", 1_000 * (after.syncs - before.syncs) / count);
    figures.put(kind + ".datagrams", (after.datagrams - before.datagrams) / count);
    figures.put(kind + ".sent_bytes", (after.sentBytes - before.sentBytes) / count);
    figures.put(kind + ".allocated_bytes", (after.allocatedBytes - before.allocatedBytes) / count);
  }

  private record Spent(long syncs, long datagrams, long sentBytes, long allocatedBytes) {}

  private Spent spent() {
    return new Spent(
        sumOf(machine -> machine.metric("log_syncs_total")),
        sumOf(machine -> machine.metric("datagrams_sent_total")),
        sumOf(machine -> machine.metric("sent_bytes_total")),
        sumOf(SimulatedMachine::allocatedBytes));
  }

  private long sumOf(ToLongFunction<SimulatedMachine> count) {
    return fleet.machines().stream().mapToLong(count).sum();
  }
}
