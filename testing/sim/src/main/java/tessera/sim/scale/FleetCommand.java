package tessera.sim.scale;

import static tessera.sim.world.EventQueue.SECONDS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tessera.control.fleet.FleetSettings;

/** The command {@code ./tessera simulate fleet}. */
@Command(
    name = "fleet",
    description =
        "Runs a large fleet at Harborline's load per server, through calm, a pause, a death and"
            + " the loss of a zone. It checks every answer, and prints what a server spent.")
public final class FleetCommand implements Callable<Integer> {
  /** A board with nine replicas needs nine servers, and a move needs two ports. */
  private static final int MIN_SERVERS = 9;

  @Option(names = "--servers", paramLabel = "N", split = ",", description = "Sizes to run (50).")
  private List<Integer> sizes = List.of(50);

  @Option(
      names = "--boards-each",
      paramLabel = "N",
      description =
          "Boards per server (25, the most). Fewer leaves out the quietest, to save memory.")
  private int boardsEach = PeakWorkload.BOARDS_PER_SERVER;

  @Option(names = "--busiest-replicas", paramLabel = "N", description = "Of the busiest board (3).")
  private int busiestReplicas = 3;

  @Option(names = "--seconds", paramLabel = "N", description = "Simulated, for each phase (2).")
  private int seconds = 2;

  // Off because it adds some 20 simulated seconds to a run of 10. Turn it on to time the directory
  // under a zone's stand-ins, as in journal/decisions/stand-ins.md.
  @Option(names = "--stand-ins", description = "Goes on until the lost zone has stand-ins.")
  private boolean awaitsStandIns;

  @Option(names = "--seed", paramLabel = "S", description = "It decides the whole run (1).")
  private long seed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "They change no figure (4).")
  private int threads = 4;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Keeps each size's figures there as N.txt, and draws all that it has.")
  private @Nullable Path out;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  @SuppressWarnings("unused") // picocli reads it.
  private boolean help;

  @Override
  public Integer call() throws IOException {
    if (sizes.stream().anyMatch(size -> size < MIN_SERVERS)
        || boardsEach > PeakWorkload.BOARDS_PER_SERVER
        || Math.min(boardsEach, Math.min(seconds, threads)) < 1) {
      System.err.println(
          "It takes "
              + MIN_SERVERS
              + " servers or more, 1 to 25 boards each, a second and a thread.");
      return 2;
    }
    for (int servers : sizes) {
      long startNanos = System.nanoTime();
      Figures figures =
          FleetTrial.run(
              new FleetTrial.Plan(
                  servers,
                  boardsEach,
                  busiestReplicas,
                  seconds * SECONDS,
                  seed,
                  threads,
                  FleetSettings.DEFAULT.keepers()),
              awaitsStandIns,
              news ->
                  System.err.printf(
                      "%5d s  %s%n", (System.nanoTime() - startNanos) / SECONDS, news));
      System.out.println(figures);
      if (out != null) {
        Files.writeString(
            Files.createDirectories(out).resolve(servers + ".txt"), figures.toString());
        Files.writeString(out.resolve("fleet.svg"), Chart.svgOf(allIn(out)));
      }
    }
    return 0;
  }

  private static List<Figures> allIn(Path folder) throws IOException {
    var trials = new ArrayList<Figures>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "[0-9]*.txt")) {
      for (Path file : files) {
        trials.add(Figures.parse(Files.readAllLines(file)));
      }
    }
    trials.sort(Comparator.comparingDouble(trial -> trial.get("servers")));
    return trials;
  }
}
