package tessera.server.audit;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tessera.runtime.Clock;

/**
 * Limits the records that a subject can cause with requests that change nothing. Records are never
 * deleted, so a narrow token could otherwise fill three disks. It is a token bucket for each
 * subject, kept as the time at which the bucket will be full again.
 */
final class RecordRations {
  /** A mebibyte an hour. */
  private static final long NANOS_PER_BYTE = HOURS.toNanos(1) / (1 << 20);

  /** A subject may be this far ahead, which is 4 MiB, or about 10,000 requests. */
  static final Duration BURST = Duration.ofHours(4);

  private static final long SWEEP_NANOS = MINUTES.toNanos(1);

  private final Clock clock;
  private final Map<String, Long> fullAtNanos = new HashMap<>();
  private long sweptNanos;

  RecordRations(Clock clock) {
    this.clock = clock;
  }

  boolean isSpent(String subject) {
    return fullAtNanos.getOrDefault(subject, clock.nanos()) - clock.nanos() > BURST.toNanos();
  }

  void spendUpToLimit(String subject, long bytes) {
    spend(subject, Math.min(Math.max(0, bytes), BURST.toNanos() / NANOS_PER_BYTE));
  }

  /** A negative number of bytes is a refund. */
  void spend(String subject, long bytes) {
    long nowNanos = clock.nanos();
    if (nowNanos - sweptNanos > SWEEP_NANOS) {
      sweptNanos = nowNanos;
      fullAtNanos.values().removeIf(atNanos -> atNanos <= nowNanos);
    }
    long fromNanos = Math.max(nowNanos, fullAtNanos.getOrDefault(subject, nowNanos));
    fullAtNanos.put(subject, fromNanos + bytes * NANOS_PER_BYTE);
  }
}
