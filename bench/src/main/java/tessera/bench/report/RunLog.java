package tessera.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/** The sum of the {@link CounterLog}s of a run's load machines. */
public final class RunLog {
  /** An edit that waits longer than this is part of a backlog. */
  private static final double BACKLOG_MILLIS = 1_000;

  static final List<Kind> EDITS = List.of(Kind.QUIET, Kind.BUSY, Kind.MOVES);

  private final NavigableMap<Long, Counts> seconds = new TreeMap<>();
  private final List<Counts> parts = new ArrayList<>();

  /** The counters and histograms of some seconds. */
  static final class Counts {
    private final Map<String, Double> counters = new HashMap<>();
    private final Map<String, NavigableMap<Integer, Double>> histograms = new HashMap<>();

    private void add(String name, double more) {
      int dot = name.indexOf('.');
      if (dot < 0) {
        counters.merge(name, more, Double::sum);
      } else {
        histogram(name.substring(0, dot))
            .merge(Integer.valueOf(name.substring(dot + 1)), more, Double::sum);
      }
    }

    private void add(Counts other) {
      other.counters.forEach(this::add);
      other.histograms.forEach(
          (name, buckets) ->
              buckets.forEach((bucket, more) -> histogram(name).merge(bucket, more, Double::sum)));
    }

    private NavigableMap<Integer, Double> histogram(String name) {
      return histograms.computeIfAbsent(name, unused -> new TreeMap<>());
    }

    private double total(String histogram) {
      return histogram(histogram).values().stream().mapToDouble(count -> count).sum();
    }

    double get(String name) {
      return counters.getOrDefault(name, 0.0);
    }

    double offered() {
      return EDITS.stream().mapToDouble(kind -> get(kind.name())).sum();
    }

    /** Returns how many of the edits that were due in these seconds were never confirmed. */
    double unconfirmed() {
      return offered() - EDITS.stream().mapToDouble(kind -> total(kind.name())).sum();
    }

    /** Returns a percentile, in which an unconfirmed edit waits for ever, or NaN with no edits. */
    double millisAt(Kind kind, double percentile) {
      double rank = Math.ceil(percentile / 100 * get(kind.name()) - 1e-6);
      for (var bucket : histogram(kind.name()).entrySet()) {
        rank -= bucket.getValue();
        if (rank <= 0) {
          return millis(bucket.getKey());
        }
      }
      return get(kind.name()) == 0 ? Double.NaN : Double.POSITIVE_INFINITY;
    }

    /** Returns the longest time until an edit was confirmed or failed. */
    double longestMillis() {
      return histograms.values().stream()
          .filter(buckets -> !buckets.isEmpty())
          .mapToDouble(buckets -> millis(buckets.lastKey()))
          .max()
          .orElse(Double.NaN);
    }

    private static double millis(int bucket) {
      return Math.pow(CounterLog.BUCKET_RATIO, bucket) / 1e3;
    }
  }

  private RunLog() {}

  public static RunLog read(List<Path> files) throws IOException {
    var log = new RunLog();
    for (Path file : files) {
      var facts = new Counts();
      wholeLines(file).lines().forEach(line -> log.add(line, facts));
      if (log.parts.stream().anyMatch(other -> other.get("part") == facts.get("part"))) {
        throw new IllegalArgumentException(file + " repeats a part; give the logs of one run");
      }
      log.parts.add(facts);
    }
    return log;
  }

  private static String wholeLines(Path file) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      in.transferTo(bytes);
    } catch (EOFException unfinished) {
      // The file was copied during the run, and everything up to this point is valid.
    }
    String text = bytes.toString(UTF_8);
    return text.substring(0, text.lastIndexOf('\n') + 1);
  }

  private void add(String line, Counts facts) {
    String[] words = line.split("[ =]", -1);
    long second = Long.parseLong(words[0]);
    Counts counts =
        second == CounterLog.FACTS ? facts : seconds.computeIfAbsent(second, s -> new Counts());
    for (int i = 1; i < words.length; i += 2) {
      counts.add(words[i], Double.parseDouble(words[i + 1]));
    }
  }

  /** Summarises one fact over the load machines. */
  DoubleSummaryStatistics fact(String name) {
    return parts.stream().mapToDouble(part -> part.get(name)).summaryStatistics();
  }

  Counts between(long from, long to) {
    var sum = new Counts();
    seconds.subMap(from, to).values().forEach(sum::add);
    return sum;
  }

  /**
   * Returns the seconds from {@code from} until the last edit that was due before {@code to} and
   * waited over a second had its outcome. It is infinite if some edit still has none.
   */
  double backlogSeconds(long from, long to) {
    double end = (double) from;
    for (var second : seconds.headMap(to).entrySet()) {
      Counts counts = second.getValue();
      if (counts.unconfirmed() > counts.total("failed")) {
        return Double.POSITIVE_INFINITY;
      } else if (counts.longestMillis() > BACKLOG_MILLIS) {
        end = Math.max(end, second.getKey() + 1 + counts.longestMillis() / 1e3);
      }
    }
    return end - (double) from;
  }
}
