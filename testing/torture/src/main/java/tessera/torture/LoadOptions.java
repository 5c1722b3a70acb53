package tessera.torture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import tessera.torture.load.Workload;
import tessera.torture.record.RecordFolder;

/** The options of every command that makes load. */
final class LoadOptions {
  /** The share of multi-board edits when {@code --moves} is not given. */
  private static final double DEFAULT_MOVES = 0.15;

  @Option(names = "--seconds", description = "How long the load lasts (${DEFAULT-VALUE}).")
  int seconds = 300;

  @Option(names = "--rate", description = "Edits a second (${DEFAULT-VALUE}).")
  int rate = 1_000;

  @Option(
      names = "--boards",
      description = "Boards at the start; as many follow (${DEFAULT-VALUE}).")
  int boards = 12;

  @Option(
      names = "--moves",
      description = "Share of edits on several boards, 0 to 1 (${DEFAULT-VALUE}).")
  double moves = DEFAULT_MOVES;

  // This tests deferred delivery: two servers had deferred 9,643 and 4,484 messages with it, and
  // three had deferred none without. It is off because STALL_NOTICE needs watches that last through
  // a partition. Turn it on in a second run, beside a default one. See
  // journal/decisions/promise-checker.md.
  @Option(
      names = "--brief-watches",
      description = "Leave each replica unwatched most of the time, so that followers defer edits.")
  boolean briefWatches;

  @Option(names = "--seed", description = "Seeds the choice of faults and edits (the time).")
  long seed = System.currentTimeMillis();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new folder for the record (under .tessera/torture).")
  Path out =
      Path.of(
          ".tessera", "torture", System.currentTimeMillis() + "-" + ProcessHandle.current().pid());

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The tessera script (${DEFAULT-VALUE}).")
  Path launcher = Path.of(System.getProperty("tessera.launcher", "tessera"));

  Workload workload() {
    return new Workload(seed, seconds, rate, boards, moves, briefWatches);
  }

  RecordFolder newFolder() throws IOException {
    try (var files = Files.list(Files.createDirectories(out))) {
      if (files.findAny().isPresent()) {
        throw new IOException(out + " is not empty; give --out a new folder");
      }
    }
    return new RecordFolder(out);
  }
}
