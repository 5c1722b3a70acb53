package tessera.control.survey;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.base.DurationHistogram;
import tessera.base.LogScale;
import tessera.base.Metrics;
import tessera.base.WaitTracer;
import tessera.runtime.Clock;

/**
 * Measures the rate and latency of the edits that this server has recently confirmed to its
 * clients.
 */
public final class LatencyHistogram {
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  private final Clock clock;
  private final WaitTracer waits;
  private final DurationHistogram sinceStart;
  private int[] present = new int[LogScale.BUCKETS];
  private int[] previous = new int[LogScale.BUCKETS];
  private long window;

  public LatencyHistogram(Clock clock, Metrics metrics) {
    this.sinceStart =
        metrics.histogram(
            "edit_duration_seconds", "The time from taking a client's edit to confirming it.");
    this.clock = clock;
    this.waits = metrics.waits();
  }

  public WaitTracer waits() {
    return waits;
  }

  /** Wraps the reply to an edit that arrives now. */
  public Consumer<Reply> timing(Consumer<Reply> reply) {
    return new Timing(reply);
  }

  /** This is a class, because a capturing lambda is slow to create on a server. */
  private final class Timing implements Consumer<Reply> {
    private final long sinceNanos = clock.nanos();
    private final Consumer<Reply> reply;

    Timing(Consumer<Reply> reply) {
      this.reply = reply;
    }

    @Override
    public void accept(Reply given) {
      if (given.answer() instanceof Answer.Confirmed) {
        roll();
        long tookNanos = clock.nanos() - sinceNanos;
        present[LogScale.bucketOf(tookNanos / 1_000)]++;
        sinceStart.record(tookNanos);
      }
      reply.accept(given);
    }
  }

  long editsPerSecond() {
    roll();
    long spanNanos = Math.min(clock.nanos(), WINDOW_NANOS + clock.nanos() % WINDOW_NANOS);
    return Math.round(count() * 1e9 / Math.max(1, spanNanos));
  }

  /** Returns the 99th percentile of recent latencies, or 0 if there were no edits. */
  long p99Micros() {
    roll();
    long slower = count() / 100;
    for (int bucket = LogScale.BUCKETS - 1; bucket >= 0; bucket--) {
      slower -= present[bucket] + previous[bucket];
      if (slower < 0) {
        return LogScale.ceilingOf(bucket);
      }
    }
    return 0;
  }

  private long count() {
    return IntStream.concat(Arrays.stream(present), Arrays.stream(previous)).asLongStream().sum();
  }

  private void roll() {
    long now = clock.nanos() / WINDOW_NANOS;
    if (now != window) {
      previous = now == window + 1 ? present : new int[LogScale.BUCKETS];
      present = new int[LogScale.BUCKETS];
      window = now;
    }
  }
}
