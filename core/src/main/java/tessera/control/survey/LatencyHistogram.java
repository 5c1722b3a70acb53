package tessera.control.survey;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.base.DurationHistogram;
import tessera.base.Metrics;
import tessera.runtime.Clock;

/**
 * Measures the rate and latency of the edits that this server has recently confirmed to its
 * clients.
 */
public final class LatencyHistogram {
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  /** Each doubling of latency has eight buckets, so a percentile is at most one eighth too high. */
  private static final int SUB_BITS = 3;

  private static final int BUCKETS = 32 << SUB_BITS;

  private final Clock clock;
  private final DurationHistogram sinceStart;
  private int[] present = new int[BUCKETS];
  private int[] previous = new int[BUCKETS];
  private long window;

  public LatencyHistogram(Clock clock, Metrics metrics) {
    this.sinceStart =
        metrics.histogram(
            "edit_duration_seconds", "The time from taking a client's edit to confirming it.");
    this.clock = clock;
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
        present[bucketOf(tookNanos / 1_000)]++;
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
    for (int bucket = BUCKETS - 1; bucket >= 0; bucket--) {
      slower -= present[bucket] + previous[bucket];
      if (slower < 0) {
        return ceilingOf(bucket);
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
      previous = now == window + 1 ? present : new int[BUCKETS];
      present = new int[BUCKETS];
      window = now;
    }
  }

  private static int bucketOf(long micros) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(micros) - SUB_BITS - 1);
    return (int) Math.min(BUCKETS - 1, ((long) shift << SUB_BITS) + (micros >> shift));
  }

  private static long ceilingOf(int bucket) {
    int shift = Math.max(0, (bucket >> SUB_BITS) - 1);
    return (bucket - ((long) shift << SUB_BITS) + 1) << shift;
  }
}
