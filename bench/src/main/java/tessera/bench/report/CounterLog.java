package tessera.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends one load machine's counts to a gzipped file once a second, so that the file can be read
 * during the run or after a crash. Any thread may call it.
 *
 * <p>A line is a Unix second followed by {@code name=increase} pairs, and a second may have many
 * lines. A latency histogram is a set of counters named {@code KIND.BUCKET}. Facts about the whole
 * run are filed under second 0. {@link RunLog} reads the files.
 */
public final class CounterLog implements AutoCloseable {
  static final long FACTS = 0;

  /** The ratio between the upper bounds of neighbouring buckets, in microseconds. */
  static final double BUCKET_RATIO = 1.03;

  /** The generator counts as late for an edit that it sends this long after it was due. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(10);

  private final @Nullable PrintWriter out;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final long epochNanos =
      System.nanoTime() - MILLISECONDS.toNanos(System.currentTimeMillis());
  private Map<Long, Map<String, Double>> pending = new HashMap<>();
  private long resends;
  private long connections;

  private CounterLog(@Nullable PrintWriter out) {
    this.out = out;
  }

  /** Returns a log that discards everything. */
  public static CounterLog none() {
    return new CounterLog(null);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels its task.
  public static CounterLog to(Path file) throws IOException {
    var zipped = new GZIPOutputStream(Files.newOutputStream(file), /* syncFlush= */ true);
    var log = new CounterLog(new PrintWriter(new OutputStreamWriter(zipped, UTF_8)));
    log.timer.scheduleAtFixedRate(log::flush, 0, 1, SECONDS);
    return log;
  }

  public void onPart(int part, int parts, int servers, LatencyFloor floor) {
    add(FACTS, "part", part);
    add(FACTS, "parts", parts);
    add(FACTS, "servers", servers);
    add(FACTS, "floor50", floor.edit().millisAt(50));
    add(FACTS, "floor99", floor.edit().millisAt(99));
  }

  public void onBoardsMade(int boards, long fromNanos, long toNanos) {
    add(FACTS, "boards", boards);
    add(FACTS, "madeFrom", (fromNanos - epochNanos) / 1e9);
    add(FACTS, "madeTo", (toNanos - epochNanos) / 1e9);
  }

  public void onLateStart(double seconds) {
    add(FACTS, "lateStart", seconds);
  }

  public void onWrong() {
    add(FACTS, "wrong", 1);
  }

  /** Records the final check, with the wrong answers that it found among the replicas. */
  public void onChecked(long boards, long wrong) {
    add(FACTS, "finished", 1);
    add(FACTS, "checked", (double) boards);
    add(FACTS, "wrong", (double) wrong);
  }

  public void onDue(Kind kind, long dueNanos, long nowNanos) {
    if (out != null) {
      add(secondOf(dueNanos), kind.name(), 1);
      add(secondOf(dueNanos), "late", nowNanos - dueNanos > LATE_NANOS ? 1 : 0);
    }
  }

  public void onConfirmed(Kind kind, long dueNanos, long nowNanos) {
    if (out != null) {
      add(secondOf(dueNanos), kind.name() + '.' + bucket(nowNanos - dueNanos), 1);
      add(secondOf(nowNanos), "applied", 1);
    }
  }

  /** Records that an edit ended without being confirmed. */
  public void onFailed(long dueNanos) {
    if (out != null) {
      add(secondOf(dueNanos), "failed." + bucket(System.nanoTime() - dueNanos), 1);
    }
  }

  /** Takes the client's running totals at the end of a second. One thread must make all calls. */
  public void onClientTotals(long allResends, long allConnections) {
    long second = secondOf(System.nanoTime() - MILLISECONDS.toNanos(500));
    add(second, "resends", (double) (allResends - resends));
    add(second, "connections", (double) (allConnections - connections));
    resends = allResends;
    connections = allConnections;
  }

  /**
   * Records what one server did between two Unix times. CPU and datagrams are spread evenly over
   * the interval. Views are counted at its end, so that a fault's views never fall before the
   * fault.
   */
  public void onServerSample(
      double from, double to, double cpuSeconds, double datagrams, double views) {
    for (long second = (long) from; second < to && from < to; second++) {
      double overlap = Math.min(to, second + 1.0) - Math.max(from, (double) second);
      add(second, "scrapedMillis", 1e3 * overlap);
      add(second, "cpuMicros", 1e6 * cpuSeconds * overlap / (to - from));
      add(second, "datagrams", datagrams * overlap / (to - from));
    }
    add((long) to, "views", views);
  }

  private static int bucket(long nanos) {
    return (int) Math.ceil(Math.log(Math.max(1, nanos / 1e3)) / Math.log(BUCKET_RATIO));
  }

  private long secondOf(long nanos) {
    return NANOSECONDS.toSeconds(nanos - epochNanos);
  }

  private synchronized void add(long second, String name, double more) {
    if (out != null && more != 0) {
      pending.computeIfAbsent(second, unused -> new HashMap<>()).merge(name, more, Double::sum);
    }
  }

  private synchronized Map<Long, Map<String, Double>> takePending() {
    Map<Long, Map<String, Double>> taken = pending;
    pending = new HashMap<>();
    return taken;
  }

  private void flush() {
    if (out == null) {
      return;
    }
    var text = new StringBuilder();
    takePending()
        .forEach(
            (second, counts) -> {
              text.append(second);
              new TreeMap<>(counts)
                  .forEach(
                      (name, value) ->
                          text.append(' ')
                              .append(name)
                              .append('=')
                              .append(
                                  second == FACTS || value.isNaN()
                                      ? value.toString()
                                      : Long.toString(Math.round(value))));
              text.append('\n');
            });
    out.print(text);
    out.flush();
  }

  @Override
  public void close() throws IOException {
    timer.shutdown();
    try {
      timer.awaitTermination(60, SECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    flush();
    if (out != null) {
      out.close();
      if (out.checkError()) {
        throw new IOException("the counter log could not be written");
      }
    }
  }
}
