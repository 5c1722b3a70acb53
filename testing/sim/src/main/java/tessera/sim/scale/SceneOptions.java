package tessera.sim.scale;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tessera.control.fleet.FleetSettings;

/** The options of {@code ./tessera simulate starved}, which fully determine a run. */
final class SceneOptions {
  // Each scene but calm adds one fault or start, to show its feedback loops. Calm is the default
  // because it is the baseline. Choose another after a change that bears on it. Scenes have no
  // measured gain; journal/experiments/cost-model.md compares them with real machines.
  @Option(
      names = "--scene",
      description =
          "calm, kill, return, upgrade, pause, loss, links, heal, power, surge, moves, feed, join or boards.")
  Scene scene = Scene.CALM;

  @Option(names = "--servers", description = "The size of the fleet.")
  int servers = 30;

  @Option(names = "--load", description = "The share of Harborline's peak load per server.")
  double load = 1;

  // This and --second-rate give a small fleet the heavy boards of a full one. They are off so that
  // the load keeps its shape at any size. Turn them on to study a hot server. With two boards at
  // 2,000 on one server, the busy boards' p99 was 160 ms until one was moved, and then 45. See
  // journal/experiments/placement-by-load.md.
  @Option(
      names = "--busiest-rate",
      description = "Raises the busiest board to this many edits/s. In a full fleet it has 2000.")
  double busiestRate;

  @Option(names = "--second-rate", description = "Likewise raises the second busiest board.")
  double secondRate;

  // This lets busy boards share a server, which the usual order prevents by accident. It is off so
  // that runs compare with the recorded ones. Turn it on to test placement by load. Three seeds in
  // eight then put two heavy boards on one server of 30. See
  // journal/experiments/placement-by-load.md.
  @Option(
      names = "--shuffled",
      description = "Creates the boards in random order, not busiest first.")
  boolean shuffled;

  // This lets a backlog reach the servers, as in the runs on real machines. It is off because a
  // planner's edits are ordered. Turn it on for any scene of overload or recovery. The gain was not
  // measured. See journal/experiments/goodput.md.
  @Option(names = "--pipelined", description = "Planners do not wait for their earlier edits.")
  boolean pipelined;

  // This makes a run lighter, by a time that was not measured. It is off because the real load has
  // watchers. Turn it on for fleets that are otherwise too slow to simulate. See
  // journal/experiments/cost-model.md.
  @Option(names = "--no-watchers", description = "Leaves out the workload's watches.")
  boolean noWatchers;

  @Option(names = "--boards-each", description = "Boards per server. Fewer omits the quietest.")
  int boardsEach = PeakWorkload.BOARDS_PER_SERVER;

  // This shows costs that grow with the boards and not with the edits. It is off because
  // Harborline's load has no further boards. Turn it on to study restarts and view changes. The
  // gain was not measured. No journal entry covers it, and no other document does.
  @Option(names = "--idle-boards", description = "Further boards per server, which nobody edits.")
  int idleBoards;

  @Option(
      names = "--far-moves",
      description = "The percentage of moves that go to another port, and so to unrelated servers.")
  int farMovesPercent = PeakWorkload.FAR_MOVES_PERCENT;

  @Option(names = "--keepers", description = "How many servers keep the whole directory.")
  int keepers = FleetSettings.DEFAULT.keepers();

  @Option(
      names = "--broken-links",
      description = "In links, how many pairs of servers lose contact. Half lose one direction.")
  int brokenLinks = 10;

  @Option(names = "--consumers", description = "In feed, how many consumers share the boards.")
  int consumers = 4;

  @Option(names = "--narrowed", description = "In narrow, the directions: both, in or out.")
  AccessLink.Narrowed narrowed = AccessLink.Narrowed.BOTH;

  @Option(names = "--narrow-kbits", description = "What the narrow link carries in a second.")
  int narrowKbits = 1_000;

  @Option(names = "--queue-millis", description = "How much it queues before it drops packets.")
  int queueMillis = 50;

  // This models clients that come over another network. It is off because a machine usually has one
  // link. Turn it on to take away the help of clients that leave a narrow server by themselves. See
  // journal/decisions/a-narrow-link.md.
  @Option(names = "--wide-for-clients", description = "Narrows the link only for datagrams.")
  boolean wideForClients;

  @Option(names = "--clients", description = "How many clients create boards, each 512 at a time.")
  int clients = 26;

  @Option(names = "--cost", description = "Multiplies the cost of all work.")
  double cost = 1;

  // This lets a small fleet load its seeds as a large one would: at 4, 200 servers showed a
  // founding that had not ended after 30 s. It is off, at 1, because that is not the real cost.
  // Raise it to test a cold start. See journal/experiments/directory-load.md.
  @Option(
      names = "--seed-cost",
      description =
          "Multiplies it again on the seed servers, as if the fleet were that much larger.")
  double seedCost = 1;

  @Option(names = "--slowest-cost", description = "Multiplies it again on the last server.")
  double slowestCost = 1;

  // These model busy hosts. They are off so that runs compare with the recorded ones. Turn them on
  // after a change to the handling of slow servers. See journal/decisions/limping-servers.md.
  @Option(
      names = "--stolen",
      split = ",",
      description = "The percentage of their time that the first servers lose to a hypervisor.")
  List<Integer> stolenPercents = List.of();

  @Option(names = "--stall-millis", description = "The mean time that it withholds at once.")
  int stallMillis = 20;

  @Option(names = "--cold", description = "How many times slower a JVM is when it starts.")
  double cold = 5;

  @Option(names = "--socket", description = "How many datagrams a socket's buffer holds.")
  int socket = 4_096;

  @Option(
      names = "--fault-seconds",
      description = "How long the pauses, the partition, the outage or the surge last.")
  int faultSeconds = 20;

  @Option(
      names = "--start-seconds",
      description = "The time over which the machines start. A founding is requested 5 s later.")
  int startSeconds = 5;

  // This models paths that are slow to open, on which every leaf suspects its keepers at once. It
  // is off because most networks have no such delay. Turn it on to test a cold start: at 3,000,
  // with --seed-cost 4, it showed half of 800 servers unready after 40 s, which is fixed. See
  // journal/decisions/cold-start.md.
  @Option(
      names = "--first-packet-millis",
      description =
          "In join and feed, the longest delay of the first datagrams between two machines.")
  int firstPacketMillis;

  @Option(names = "--seconds", description = "How long to run after the scene's last event.")
  int seconds = 10;

  // This measures a calm fleet whose boards were made as real ones are. It is off because it
  // lengthens a scene that is about their creation. Turn it on for figures of the whole load. The
  // gain was not measured. See journal/runs/earlier-measurements.md.
  @Option(
      names = "--calm-seconds",
      description =
          "In boards, runs the load for this long once all boards exist and the JVMs are warm.")
  int calmSeconds;

  @Option(names = "--every", description = "The seconds that one line of output covers.")
  int every = 5;

  // This shows which mechanism is behind a backlog. It is off to keep the lines short. Turn it on
  // to trace one. The gain was not measured. See journal/experiments/late-boards.md.
  @Option(
      names = "--metrics",
      split = ",",
      description = "Adds these metrics to each line, as the mean of a server in that interval.")
  List<String> metrics = List.of();

  @Option(names = "--seed", description = "It decides the whole run.")
  long seed = 1;

  @Option(names = "--threads", description = "Their number does not affect the results.")
  int threads = 4;

  static SceneOptions parse(String commandLine) {
    var options = new SceneOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(commandLine.split(" +", -1));
    return options;
  }
}
