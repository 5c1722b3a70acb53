package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.dynatrace.hash4j.hashing.Hashing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.runtime.Clock;

/**
 * Limits the records that a subject can cause. Records are never deleted, so a narrow token could
 * otherwise fill three disks. Each subject has two token buckets: one that soon forgives a mistake,
 * and one that bounds a mistake which goes on for months.
 *
 * <p>The first success of each kind on each board is free, so that a job can make, label or delete
 * all boards of a fleet. Any later one may only be undoing the last, or repeating it.
 */
final class RecordRations {
  /** A subject may be this far ahead, which is 4 MiB, or about 10,000 requests. */
  static final Duration BURST = Duration.ofHours(4);

  /** The free part of a change of labels, whose record is as long as its sender likes. */
  private static final int FREE_LABEL_BYTES = 2 << 10;

  private static final int MAX_SUCCESSES = 50_000;
  private static final long SWEEP_NANOS = MINUTES.toNanos(1);

  /** A bucket for each subject, kept as the time at which it will be full again. */
  private final class Buckets {
    private final long nanosPerByte;
    private final long burstNanos;
    private final Map<String, Long> fullAtNanos = new HashMap<>();
    private long sweptNanos;

    Buckets(Duration perMebibyte, Duration burst) {
      this.nanosPerByte = perMebibyte.toNanos() >> 20;
      this.burstNanos = burst.toNanos();
    }

    boolean isSpent(String subject) {
      return fullAtNanos.getOrDefault(subject, clock.nanos()) - clock.nanos() > burstNanos;
    }

    void spend(String subject, long bytes) {
      long nowNanos = clock.nanos();
      if (nowNanos - sweptNanos > SWEEP_NANOS) {
        sweptNanos = nowNanos;
        fullAtNanos.values().removeIf(atNanos -> atNanos <= nowNanos);
      }
      long fromNanos = Math.max(nowNanos, fullAtNanos.getOrDefault(subject, nowNanos));
      fullAtNanos.put(subject, fromNanos + bytes * nanosPerByte);
    }
  }

  private final Clock clock;
  private final Buckets hourly = new Buckets(Duration.ofHours(1), BURST);
  private final Buckets daily = new Buckets(Duration.ofDays(1), Duration.ofDays(16));

  /** The hashes of the actions and targets that have had their free success. */
  private final Set<Long> successes = new HashSet<>();

  RecordRations(Clock clock) {
    this.clock = clock;
  }

  boolean isSpent(String subject) {
    return hourly.isSpent(subject) || daily.isSpent(subject);
  }

  /** Notes a success whose records take so many bytes, and returns how many of those are free. */
  long freePartOf(String action, String target, long bytes) {
    if (successes.size() == MAX_SUCCESSES) {
      successes.clear();
    }
    if (!successes.add(Hashing.xxh3_64().hashCharsToLong(action + ' ' + target))) {
      return 0;
    }
    return action.equals(AdminAction.LABEL) ? Math.min(bytes, FREE_LABEL_BYTES) : bytes;
  }

  void spendUpToLimit(String subject, long bytes) {
    spend(subject, Math.min(Math.max(0, bytes), hourly.burstNanos / hourly.nanosPerByte));
  }

  /** A negative number of bytes is a refund. */
  void spend(String subject, long bytes) {
    hourly.spend(subject, bytes);
    daily.spend(subject, bytes);
  }
}
