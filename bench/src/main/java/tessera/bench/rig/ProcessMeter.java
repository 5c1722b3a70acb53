package tessera.bench.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.bench.report.LatencyHistogram;
import tessera.bench.report.Processes;
import tessera.bench.report.Processes.Cores;

/**
 * Measures local server processes through {@code /proc} and their JVMs' logs. If those are missing,
 * it reports 0.
 */
public final class ProcessMeter {
  static final String PAUSES_SUFFIX = ".pauses";

  private static final double TICKS_PER_SECOND = 100;
  private static final Pattern PAUSE = Pattern.compile("^\\[(\\d+)ms\\].* Total: (\\d+) ns");
  private static final Pattern COLLECTOR = Pattern.compile("GC |G1 |Z[A-Z]|Shenandoah|VM Thread");

  private final LocalCluster cluster;
  private final long startMillis = System.currentTimeMillis();
  private final double startBusySeconds = busySeconds();
  private final Map<Path, Cores> byThread = new HashMap<>();
  private final Map<String, Cores> byKind = new TreeMap<>();

  /** Starts measuring. */
  public ProcessMeter(LocalCluster cluster) {
    this.cluster = cluster;
    sample();
    byKind.clear();
  }

  /** Takes a sample. If a thread ends, its use since the last sample is lost. */
  public void sample() {
    for (long pid : cluster.pids()) {
      for (Path thread : list(Path.of("/proc/" + pid + "/task"))) {
        for (String stat : lines(thread.resolve("stat"))) {
          String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
          String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
          var now = new Cores(seconds(fields[11]), seconds(fields[12]));
          Cores before = byThread.put(thread, now);
          byKind.merge(
              kindOf(name), before == null ? now : now.plus(before.times(-1)), Cores::plus);
        }
      }
    }
  }

  public Processes finish() {
    sample();
    double seconds = (System.currentTimeMillis() - startMillis) / 1e3;
    byKind.replaceAll((kind, used) -> used.times(1 / seconds));
    return new Processes(
        peakResidentBytes(), byKind, pauses(), (busySeconds() - startBusySeconds) / seconds);
  }

  /** How long this process's threads of one kind have been ready to run, with no core to run on. */
  public static long starvedMillis(String kind) {
    return ownThreads(kind).stream()
            .flatMap(thread -> lines(thread.resolve("schedstat")).stream())
            .mapToLong(line -> Long.parseLong(line.split(" ", -1)[1]))
            .sum()
        / 1_000_000;
  }

  static List<Path> ownThreads(String kind) {
    return list(Path.of("/proc/self/task")).stream()
        .filter(
            thread ->
                lines(thread.resolve("comm")).stream().anyMatch(name -> name.startsWith(kind)))
        .toList();
  }

  private static String kindOf(String thread) {
    if (COLLECTOR.matcher(thread).lookingAt()) {
      return "gc";
    }
    return thread.matches("C[12] Compiler.*") ? "jit" : thread.replaceAll("[-#\\d ]+$", "");
  }

  private long peakResidentBytes() {
    return cluster.pids().stream()
        .flatMap(pid -> lines(Path.of("/proc/" + pid + "/status")).stream())
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .max()
        .orElse(0);
  }

  private LatencyHistogram pauses() {
    var pauses = new LatencyHistogram();
    list(cluster.logs()).stream()
        .filter(file -> file.toString().endsWith(PAUSES_SUFFIX))
        .flatMap(file -> lines(file).stream())
        .map(PAUSE::matcher)
        .filter(Matcher::find)
        .filter(pause -> Long.parseLong(pause.group(1)) >= startMillis)
        .forEach(pause -> pauses.add(Long.parseLong(pause.group(2))));
    return pauses;
  }

  /** Returns all CPU time except idle and I/O wait. Time stolen by a hypervisor counts as busy. */
  private static double busySeconds() {
    return lines(Path.of("/proc/stat")).stream()
        .limit(1)
        .map(line -> line.split(" +", -1))
        .flatMap(fields -> Stream.of(1, 2, 3, 6, 7, 8).map(i -> fields[i]))
        .mapToDouble(ProcessMeter::seconds)
        .sum();
  }

  private static double seconds(String ticks) {
    return Long.parseLong(ticks) / TICKS_PER_SECOND;
  }

  private static List<Path> list(Path dir) {
    try (Stream<Path> files = Files.list(dir)) {
      return files.toList();
    } catch (IOException | UncheckedIOException gone) {
      return List.of();
    }
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException gone) {
      return List.of();
    }
  }
}
