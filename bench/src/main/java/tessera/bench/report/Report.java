package tessera.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The results of a run.
 *
 * @param idle the servers' usage after the boards were created and before any planner connected
 */
public record Report(
    Setup setup,
    double createSeconds,
    double firstCallsSeconds,
    @Nullable Usage idle,
    Observed observed,
    LatencyFloor floor,
    RunCounts tally) {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.INDENT_OUTPUT).build();

  public static Report read(Path file) throws IOException {
    return JSON.readValue(Files.readString(file), Report.class);
  }

  /**
   * Merges the parts of one run from several load machines. The latency floor is taken from the
   * first part.
   */
  public static Report merge(List<Report> parts) {
    Report first = Collections.min(parts, Comparator.comparing(part -> part.setup.parts().get(0)));
    Setup one = first.setup;
    List<Integer> covered =
        parts.stream().flatMap(part -> part.setup.parts().stream()).sorted().toList();
    var tally = new RunCounts();
    for (Report part : parts) {
      Setup other = part.setup;
      if (!other.run().equals(one.run())
          || !other.workload().equals(one.workload())
          || other.ofParts() != one.ofParts()
          || other.scale() != one.scale()
          || other.size() != one.size()
          || Set.copyOf(covered).size() < covered.size()) {
        throw new IllegalArgumentException("these are not different parts of one run");
      }
      tally.add(part.tally);
    }
    return new Report(
        new Setup(
            one.run(),
            covered,
            one.ofParts(),
            one.startedAt(),
            one.machine(),
            one.servers(),
            one.scale(),
            one.size(),
            one.workload()),
        parts.stream().mapToDouble(Report::createSeconds).max().orElseThrow(),
        parts.stream().mapToDouble(Report::firstCallsSeconds).max().orElseThrow(),
        first.idle,
        first.observed,
        first.floor,
        tally);
  }

  /** Writes it as JSON, as text, as a page, and second by second. */
  public void write(Path dir) throws IOException {
    var timeline = new Timeline(this);
    Files.createDirectories(dir);
    Files.writeString(dir.resolve("report.json"), JSON.writeValueAsString(this));
    Files.writeString(dir.resolve("report.txt"), text());
    Files.writeString(dir.resolve("report.html"), Page.of(this));
    Files.writeString(dir.resolve("timeline.csv"), timeline.csv());
    Files.writeString(dir.resolve("timeline.svg"), timeline.svg());
  }

  public String text() {
    return Text.of(this);
  }

  public String brief() {
    return SummaryReport.of(this);
  }

  public List<Fault> faults() {
    return observed.faults();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double offeredPerSecond() {
    return measured().mapToLong(second -> second.waits().count()).sum()
        / (double) setup.seconds("seconds");
  }

  /**
   * Returns the throughput while the load lasted. Edits from a backlog that drains afterwards do
   * not count.
   */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double appliedPerSecond() {
    return measured().mapToLong(Second::applied).sum() / (double) setup.seconds("seconds");
  }

  /**
   * Returns the servers' CPU time per edit, or null while some load machine's edits are missing
   * from the count.
   */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public @Nullable Double serverCpuMicrosPerEdit() {
    Usage loaded = observed.usage();
    return loaded == null || setup.parts().size() < setup.ofParts() || appliedPerSecond() == 0
        ? null
        : loaded.cores() * 1e6 / appliedPerSecond();
  }

  /** Merges a range of seconds, counted from the end of the warm-up. */
  Second between(int fromSecond, int toSecond) {
    var all = new Second();
    measured().skip(fromSecond).limit(Math.max(0, toSecond - fromSecond)).forEach(all::add);
    return all;
  }

  /**
   * Returns the longest latency during a fault. It includes the second before, since edits in
   * flight are affected too.
   */
  double longestDuring(Fault fault) {
    return between(Math.max(0, fault.atSecond() - 1), fault.endSecond()).waits().millisAt(100);
  }

  /** Returns the longest latency between the end of this fault and the next. */
  double longestAfter(Fault fault) {
    int next =
        faults().stream()
            .mapToInt(Fault::atSecond)
            .filter(at -> at > fault.atSecond())
            .min()
            .orElse(Integer.MAX_VALUE);
    return between(fault.endSecond(), next - 1).waits().millisAt(100);
  }

  private Stream<Second> measured() {
    return tally.timeline().stream().skip(setup.seconds("warmup")).limit(setup.seconds("seconds"));
  }
}
