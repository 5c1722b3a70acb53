package tessera.sim.scale;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tessera.control.FleetSettings;

/** The options of {@code ./tessera simulate starved}, which fully determine a run. */
final class SceneOptions {
  @Option(
      names = "--scene",
      description = "calm, kill, pause, loss, links, heal, power, surge, join or boards.")
  Scene scene = Scene.CALM;

  @Option(names = "--servers", description = "The size of the fleet.")
  int servers = 30;

  @Option(names = "--load", description = "The share of Harborline's peak load per server.")
  double load = 1;

  @Option(
      names = "--busiest-rate",
      description = "Raises the busiest board to this many edits/s. In a full fleet it has 2000.")
  double busiestRate;

  @Option(names = "--second-rate", description = "Likewise raises the second busiest board.")
  double secondRate;

  @Option(
      names = "--shuffled",
      description = "Creates the boards in random order, not busiest first.")
  boolean shuffled;

  @Option(names = "--pipelined", description = "Planners do not wait for their earlier edits.")
  boolean pipelined;

  @Option(names = "--no-watchers", description = "Leaves out the workload's watches.")
  boolean noWatchers;

  @Option(names = "--boards-each", description = "Boards per server. Fewer omits the quietest.")
  int boardsEach = PeakWorkload.BOARDS_PER_SERVER;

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

  @Option(names = "--clients", description = "How many clients create boards, each 512 at a time.")
  int clients = 26;

  @Option(names = "--cost", description = "Multiplies the cost of all work.")
  double cost = 1;

  @Option(
      names = "--seed-cost",
      description =
          "Multiplies it again on the seed servers, as if the fleet were that much larger.")
  double seedCost = 1;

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

  @Option(
      names = "--first-packet-millis",
      description = "In join, the longest delay of the first datagrams between two machines.")
  int firstPacketMillis;

  @Option(names = "--seconds", description = "How long to run after the scene's last event.")
  int seconds = 10;

  @Option(
      names = "--calm-seconds",
      description =
          "In boards, runs the load for this long once all boards exist and the JVMs are warm.")
  int calmSeconds;

  @Option(names = "--every", description = "The seconds that one line of output covers.")
  int every = 5;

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
