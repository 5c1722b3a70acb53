package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Encoder;
import tessera.base.Metrics;
import tessera.base.PrefetchQueue;
import tessera.runtime.Clock;

/**
 * Bounds the size, the number and the age of the batches in which a server's followers collect the
 * messages that nobody is waiting for. A quiet group's state is never in the CPU cache, and a batch
 * loads it once for all of its messages.
 *
 * <p>The batches are reused byte buffers, so that the garbage collector need not copy the messages
 * that wait in them.
 */
public final class DeferredDeliveries {
  /** No message waits much longer than this. Divergence is therefore detected this much later. */
  public static final long MAX_AGE_NANOS = SECONDS.toNanos(2);

  /** About 20 typical edits, which are applied in less than 0.1 ms. */
  private static final int BATCH_BYTES = 4 << 10;

  /** This many take 32 MiB. While all are in use, other replicas deliver at once. */
  private static final int MAX_BATCHES = 8 << 10;

  /** A buffer is not grown for the length of a message, or for the encoder's reserve. */
  private static final int FRAMING_BYTES = 16;

  private static final int BATCHES_PER_TURN = 16;

  /** Batches that expire within this time of each other share one wake-up. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(20);

  /** One replica's deferred messages. */
  public interface Holder {
    /** Reads the messages, which are at depth 2. See {@link tessera.base.Prefetch}. */
    int prefetch(int depth);

    void addTo(DeliveryForecast forecast);

    void onAgeLimit();
  }

  private final ArrayDeque<Encoder> free = new ArrayDeque<>();
  private final PrefetchQueue<Holder> holders = new PrefetchQueue<>(Holder[]::new, this::prefetch);
  private final LongArrayQueue deadlines = new LongArrayQueue();
  private final Supplier<DeliveryForecast> forecasts;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Counter batches;
  private final Counter messages;
  private int inUse;

  public DeferredDeliveries(Supplier<DeliveryForecast> forecasts, Clock clock, Metrics metrics) {
    this.forecasts = forecasts;
    this.clock = clock;
    this.timer = clock.timer(this::expire);
    this.batches =
        metrics.counter("deferred_batches_total", "Batches of messages that nobody waited for.");
    this.messages = metrics.counter("deferred_messages_total", "Messages in those batches.");
  }

  public static boolean fits(@Nullable Encoder batch, byte[] message) {
    return (batch == null ? 0 : batch.size()) + message.length + FRAMING_BYTES <= BATCH_BYTES;
  }

  /** Returns an empty batch, or null if there is no memory for another. */
  public @Nullable Encoder acquire() {
    if (inUse == MAX_BATCHES) {
      return null;
    }
    inUse++;
    return free.isEmpty() ? new Encoder(BATCH_BYTES) : free.pop();
  }

  public void release(Encoder batch, long deliveredMessages) {
    inUse--;
    free.push(batch.clear());
    batches.increment();
    messages.add(deliveredMessages);
  }

  /** Tells the holder when a message that is deferred now has reached the age limit. */
  public void atAgeLimit(Holder holder) {
    holders.add(holder);
    deadlines.addLong(clock.nanos() + MAX_AGE_NANOS);
    timer.setWithin(MAX_AGE_NANOS);
  }

  private void expire() {
    for (int left = BATCHES_PER_TURN; left > 0 && nanosToNext() <= 0; left--) {
      deadlines.pollLong();
      holders.remove().onAgeLimit();
    }
    if (!deadlines.isEmpty()) {
      timer.setAfter(nanosToNext() <= 0 ? 1 : Math.max(nanosToNext(), SLACK_NANOS));
    }
  }

  private int prefetch(Holder[] due, int from, int to) {
    int sum = 0;
    for (int depth = 0; depth <= 2; depth++) {
      for (int i = from; i < to; i++) {
        sum += due[i].prefetch(depth);
      }
    }
    DeliveryForecast forecast = forecasts.get();
    for (int i = from; i < to; i++) {
      due[i].addTo(forecast);
    }
    return sum + forecast.prefetch();
  }

  private long nanosToNext() {
    return deadlines.isEmpty() ? Clock.NEVER : deadlines.peekLong() - clock.nanos();
  }
}
