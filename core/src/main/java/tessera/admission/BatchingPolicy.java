package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Decides how long a busy server waits on purpose, so that more work shares each wake-up, datagram
 * and sync. The closer the server is to saturation, the longer an edit waits in queues anyway, and
 * the longer the wait that is worth its cost. journal/experiments/batching.md and
 * journal/experiments/sharing-cores.md have the evidence for each number.
 *
 * <p>Either the protocol thread or the processors as a whole can be what is saturated. With spare
 * cores only the first happens. On one core the gateway, the log and the kernel take most of the
 * time, and every datagram is paid for by the same core, so there the waits grow further.
 */
public final class BatchingPolicy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(20);

  /** Processor time is counted in ticks of 10 ms, so it is sampled less often. */
  private static final long PROCESSOR_WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** Each utilisation is a moving average over about this many of its windows. */
  private static final int WINDOWS = 5;

  /** The utilisations between which a wait grows from its least to its most. */
  private record Ramp(double from, double to) {
    double at(double utilisation) {
      return Math.min(1, Math.max(0, (utilisation - from) / (to - from)));
    }
  }

  /**
   * How early the waits grow.
   *
   * @param minIntervalNanos an edit is paced about six times, and waits half of this each time
   */
  private record Profile(
      double minIntervalNanos,
      Ramp thread,
      Ramp processors,
      double fullIntervalNanos,
      double fullGapNanos) {}

  /** A single core must begin to batch early, since it has nothing left to catch up with. */
  private static final Profile ONE_CORE =
      new Profile(400_000, new Ramp(0.4, 0.65), new Ramp(0.35, 0.85), 3_000_000, 5_000_000);

  /** Small batches make a thread look busier than it is, so larger machines spend their slack. */
  private static final Profile SEVERAL_CORES =
      new Profile(250_000, new Ramp(0.7, 0.95), new Ramp(0.85, 1), 3_000_000, 5_000_000);

  /**
   * Here the processors are only those beside the lanes. When they are full, as during a merge of
   * the history, their threads still have the time that the lanes leave. See
   * journal/experiments/gaps-beside-a-merge.md.
   */
  private static final Profile OWN_CORE =
      new Profile(250_000, SEVERAL_CORES.thread, SEVERAL_CORES.processors, 1_200_000, 0);

  private static final double STRAINED_INTERVAL_NANOS = 1_000_000;

  /**
   * A paced thread wakes even if nothing has arrived, so pacing pays only if an interval collects
   * several inputs. A single client that waits for each answer stays below this rate.
   */
  private static final double EASY_INPUTS_PER_SECOND = 14_000;

  private static final double FULL_BATCH = 1.5;

  /**
   * Processors have time to spare below the first utilisation, and none above the second. Between
   * them the verdict stands, since pacing itself lowers the utilisation.
   */
  private static final Ramp SPARE = new Ramp(0.6, 0.75);

  private final Profile profile;
  private final LongSupplier processorNanos;
  private long windowStartNanos;
  private long inputs;
  private long clientWakeUps;
  private long workedNanos;
  private double threadUtilisation;
  private long processorWindowStartNanos = -1;
  private long processorNanosBefore;
  private double processorUtilisation;
  private long intervalNanos;
  private long gatewayIntervalNanos;
  private long linkGapNanos;
  private boolean delaysEvents;
  private boolean hasSpareProcessors = true;

  /**
   * Creates a policy that waits for nothing until it has seen load.
   *
   * @param processorNanos the time for which the server's processors have been busy, on average
   */
  public BatchingPolicy(int processors, LongSupplier processorNanos) {
    this(processors == 1 ? ONE_CORE : SEVERAL_CORES, processorNanos);
  }

  private BatchingPolicy(Profile profile, LongSupplier processorNanos) {
    this.profile = profile;
    this.processorNanos = processorNanos;
  }

  /** Creates the policy of a lane that has a core of its own, given the other cores' busy time. */
  public static BatchingPolicy onOwnCore(LongSupplier processorNanos) {
    return new BatchingPolicy(OWN_CORE, processorNanos);
  }

  /**
   * Records a turn that has just ended.
   *
   * @param inputs the datagrams and requests that it read
   * @param clientWakeUps how often the gateway would have been woken: once for each request, and
   *     once if the turn had anything for clients
   * @param turnNanos its elapsed time, including any for which other threads had the processor
   */
  public void onTurn(int inputs, int clientWakeUps, long turnNanos, long nowNanos) {
    this.inputs += inputs;
    this.clientWakeUps += clientWakeUps;
    workedNanos += turnNanos;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      threadUtilisation = average(threadUtilisation, workedNanos, elapsedNanos);
      sampleProcessors(nowNanos);
      decide(elapsedNanos);
      windowStartNanos = nowNanos;
      this.inputs = 0;
      this.clientWakeUps = 0;
      workedNanos = 0;
    }
  }

  private void sampleProcessors(long nowNanos) {
    long elapsedNanos = nowNanos - processorWindowStartNanos;
    if (processorWindowStartNanos < 0 || elapsedNanos >= PROCESSOR_WINDOW_NANOS) {
      long busyNanos = processorNanos.getAsLong();
      if (processorWindowStartNanos >= 0) {
        processorUtilisation =
            average(processorUtilisation, busyNanos - processorNanosBefore, elapsedNanos);
      }
      processorWindowStartNanos = nowNanos;
      processorNanosBefore = busyNanos;
    }
  }

  /**
   * Uses hysteresis, so that the work saved by batching is not mistaken for the end of the load.
   */
  private void decide(long elapsedNanos) {
    double strain = profile.thread.at(threadUtilisation);
    double fullness = profile.processors.at(processorUtilisation);
    double wantedNanos =
        Math.max(
            between(profile.minIntervalNanos, STRAINED_INTERVAL_NANOS, strain),
            fullness * profile.fullIntervalNanos);
    double intervals = elapsedNanos / wantedNanos;
    double easyBatch = EASY_INPUTS_PER_SECOND * profile.minIntervalNanos / 1e9;
    double batch = between(easyBatch, FULL_BATCH, fullness) / (intervalNanos > 0 ? 2 : 1);
    intervalNanos = inputs >= batch * intervals ? (long) wantedNanos : 0;
    boolean areClientsBusy = clientWakeUps >= intervals / (gatewayIntervalNanos > 0 ? 2 : 1);
    gatewayIntervalNanos = areClientsBusy ? intervalNanos : 0;
    delaysEvents = gatewayIntervalNanos > profile.minIntervalNanos;
    linkGapNanos = (long) (fullness * profile.fullGapNanos);
    hasSpareProcessors = processorUtilisation < (hasSpareProcessors ? SPARE.to : SPARE.from);
  }

  /** Returns how busy the server's processors have lately been. */
  public int processorPercent() {
    return (int) Math.min(100, 100 * processorUtilisation);
  }

  /** Returns whether the processors can afford a wake-up for each edit. */
  public boolean hasSpareProcessors() {
    return hasSpareProcessors;
  }

  /** Returns the interval at which the protocol thread starts its turns, or 0 for no pacing. */
  public long intervalNanos() {
    return intervalNanos;
  }

  /** Returns the interval of the gateway's threads, or 0 for no pacing. */
  public long gatewayIntervalNanos() {
    return gatewayIntervalNanos;
  }

  /** Returns whether watchers' events should wait, so as to share a write with later messages. */
  public boolean delaysEvents() {
    return delaysEvents;
  }

  /** Returns the least time between two datagrams of one link, in both directions. */
  public long linkGapNanos() {
    return linkGapNanos;
  }

  private static double average(double before, long busyNanos, long elapsedNanos) {
    return before + ((double) busyNanos / elapsedNanos - before) / WINDOWS;
  }

  private static double between(double from, double to, double fraction) {
    return from + fraction * (to - from);
  }
}
