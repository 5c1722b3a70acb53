package tessera.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.bench.report.Report;
import tessera.bench.report.StepLine;
import tessera.bench.rig.Launcher;
import tessera.bench.workload.Step;
import tessera.bench.workload.Workload;

/**
 * Runs a workload's {@code readers}, if it has any. They get a process of their own, since their
 * garbage would stop the generator's threads.
 */
final class ReaderProcess implements AutoCloseable {
  private final Workload workload;
  private final Path output;
  private @Nullable Process process;
  private int status;

  ReaderProcess(Workload workload, Path out) {
    this.workload = workload;
    this.output = out.resolve("readers.txt");
  }

  void start(List<URI> urls, String token, String run, Instant loadStart) throws IOException {
    if (workload.readers().isEmpty()) {
      return;
    }
    ProcessBuilder command =
        Launcher.OWN.command(
            "bench",
            "read",
            "--url=" + urls.stream().map(URI::toString).collect(Collectors.joining(",")),
            "--boards=" + run + "-*",
            "--consumers=" + workload.count("consumers"),
            "--start-at=" + (loadStart.getEpochSecond() + 1 + workload.count("warmup")),
            workload.settings().getOrDefault("readers", ""));
    command.environment().put("TESSERA_TOKEN", token);
    process =
        command
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  void awaitEnd() throws InterruptedException {
    status = process == null ? 0 : process.waitFor();
  }

  /** Prints each step with what it did to the edits, and returns the readers' exit status. */
  int publish(Report report) throws IOException {
    List<Step> steps = workload.readers();
    List<String> all = process == null ? List.of() : Files.readAllLines(output);
    // A line whose figures are indented has the servers' counts, and may come after a later step's.
    Predicate<String> isOfServers = line -> line.matches("\\S+  .*");
    List<String> lines = all.stream().filter(isOfServers.negate()).toList();
    for (int i = 0; i < Math.min(steps.size(), lines.size()); i++) {
      System.out.println(
          StepLine.of(report, steps.get(i)) + lines.get(i).replaceFirst("^\\S+", ""));
    }
    all.stream().filter(isOfServers).forEach(System.out::println);
    return status;
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroy();
    }
  }
}
