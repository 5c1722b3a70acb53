package tessera.limit;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** One thread's part of the open-loop load, in which edits fall due as a Poisson process. */
final class Generator implements Clients.Listener {
  /** From this rate on, the thread naps between turns, and does not wake for each edit. */
  private static final int NAPPING_RATE = 10_000;

  private static final long TURN_NANOS = 250_000;
  private static final long LONGEST_WAIT_NANOS = 1_000_000;
  private static final int MAX_EDITS_PER_TURN = 256;

  /** An edit that has not been sent so long after the step's end counts as never answered. */
  private static final long GRACE_NANOS = 1_000_000_000;

  /**
   * The thread goes on reading for so long after its last answer, since watchers may be owed
   * events.
   */
  private static final long LINGER_NANOS = 100_000_000;

  final Clients clients;
  private final AliasTable lanes;
  private final double share;
  private final SplittableRandom random = new SplittableRandom();
  private Step step = new Step(0, 0, 0, 0);
  private Measurement measurement = new Measurement();
  private double nextDueNanos;

  Generator(Layout layout, List<Planner> planners, List<ServerProcess> servers) {
    clients = new Clients(layout, planners, servers, this);
    lanes = new AliasTable(clients.laneShares);
    share = Arrays.stream(clients.laneShares).sum();
  }

  /** Returns when every edit that was sent has been answered. */
  Measurement run(Step step) {
    this.step = step;
    measurement = new Measurement();
    if (step.rate() == Step.ONE_AT_A_TIME) {
      offerOneAtATime();
    } else {
      offerAtRate();
    }
    clients.awaitAnswers();
    receiveUntil(System.nanoTime() + LINGER_NANOS);
    return measurement;
  }

  /** Only reads events, for the length of a step in which another thread sends. */
  Measurement watch(Step step) {
    this.step = step;
    measurement = new Measurement();
    receiveUntil(step.endNanos() + LINGER_NANOS);
    return measurement;
  }

  @Override
  public void onAnswer(long dueNanos, long nowNanos) {
    record(measurement.answers, dueNanos, nowNanos);
    if (nowNanos >= step.measuredNanos() && nowNanos < step.endNanos()) {
      measurement.answered++;
    }
  }

  @Override
  public void onEvent(long dueNanos, long nowNanos) {
    record(measurement.events, dueNanos, nowNanos);
  }

  private void offerOneAtATime() {
    for (long now = System.nanoTime(); now < step.endNanos(); now = System.nanoTime()) {
      offer(now, now);
      clients.awaitAnswers();
    }
  }

  private void offerAtRate() {
    double meanGapNanos = 1e9 / (step.rate() * share);
    nextDueNanos = step.startNanos();
    while ((nextDueNanos < step.endNanos() || !clients.isIdle())
        && System.nanoTime() < step.endNanos() + GRACE_NANOS) {
      turn(meanGapNanos);
    }
    long neverOffered = (long) Math.max(0, (step.endNanos() - nextDueNanos) / meanGapNanos);
    measurement.answers.addUnanswered(neverOffered + clients.dropQueued());
  }

  private void turn(double meanGapNanos) {
    long now = System.nanoTime();
    long dueBy = Math.min(now, step.endNanos());
    for (int i = 0; i < MAX_EDITS_PER_TURN && nextDueNanos <= dueBy; i++) {
      offer((long) nextDueNanos, now);
      nextDueNanos += random.nextExponential() * meanGapNanos;
    }
    if (step.rate() < NAPPING_RATE) {
      clients.receive(Math.clamp((long) nextDueNanos - System.nanoTime(), 0, LONGEST_WAIT_NANOS));
    } else {
      clients.receive(0);
      if (nextDueNanos > dueBy) {
        clients.poller.napUntil(now + TURN_NANOS);
      }
    }
  }

  private void offer(long dueNanos, long nowNanos) {
    record(measurement.lateness, dueNanos, nowNanos);
    clients.submit(lanes.draw(random), dueNanos);
  }

  private void receiveUntil(long endNanos) {
    while (System.nanoTime() < endNanos) {
      clients.receive(EventLoop.LONGEST_SLEEP_NANOS);
    }
  }

  private void record(Histogram histogram, long dueNanos, long nowNanos) {
    if (dueNanos >= step.measuredNanos()) {
      histogram.add(nowNanos - dueNanos);
    }
  }
}
