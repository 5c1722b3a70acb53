package tessera.sim.scale;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one interval of a scene, which make one line of output.
 *
 * @param second when the interval ended
 * @param done the edits that were confirmed in the interval, or the boards that were created
 * @param waiting the edits or boards that were still open at its end
 */
record Sample(
    int second,
    int seconds,
    FleetGauges.Reading machines,
    long done,
    long waiting,
    long resends,
    long connections,
    OpenLoopClients.Latencies latencies,
    FeedConsumers.@Nullable Reading feed) {
  static final String HEADING =
      "   s  cpu% mean/max  ready  dgrams/s out  max in  seed in  dropped  suspicions  views"
          + "  done/s  dgrams each  waiting  resends  conns     quiet ms      busy ms     moves ms"
          + "  longest";

  double datagramsPerEdit() {
    return done == 0 ? 0 : (double) machines.sent() / done;
  }

  String toLine() {
    return String.format(
        Locale.ROOT,
        "%4d %10.0f/%-3.0f %6d %13.0f %7.0f %8.0f %8d %11d %6d %7d %12.1f %8d %8d %6d %12s %12s %12s"
            + " %8d%s",
        second,
        machines.meanCpuPercent(),
        machines.maxCpuPercent(),
        machines.ready(),
        machines.meanSentPerSecond(),
        machines.maxReceivedPerSecond(),
        machines.seedReceivedPerSecond(),
        machines.dropped(),
        machines.suspicions(),
        machines.views(),
        done / seconds,
        datagramsPerEdit(),
        waiting,
        resends,
        connections,
        medianAndP99(latencies.onQuietBoards()),
        medianAndP99(latencies.onBusyBoards()),
        medianAndP99(latencies.ofMoves()),
        longestMillis(),
        feed == null ? "" : feed.toText(seconds));
  }

  long longestMillis() {
    return percentileMillis(latencies.ascending(kind -> true), 100);
  }

  static long percentileMillis(long[] ascendingNanos, int percent) {
    return ascendingNanos.length == 0
        ? 0
        : ascendingNanos[(int) ((ascendingNanos.length - 1L) * percent / 100)] / 1_000_000;
  }

  private static String medianAndP99(long[] ascendingNanos) {
    return percentileMillis(ascendingNanos, 50) + "/" + percentileMillis(ascendingNanos, 99);
  }
}
