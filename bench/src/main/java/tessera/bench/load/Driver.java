package tessera.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.bench.report.Kind;
import tessera.bench.workload.Layout;
import tessera.bench.workload.RateSchedule;
import tessera.bench.workload.Workload;
import tessera.client.Outcome;

/**
 * Generates one share of the load on one event loop. It is open-loop, and never waits for an answer
 * before sending more, unless the workload limits the edits {@code inFlight}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes come by callback, and timers always fire.
final class Driver {
  /**
   * Beyond this many edits in flight, new ones are not sent, and count as having infinite latency.
   */
  private static final int MAX_UNDER_WAY = 100_000;

  /**
   * Limits a batch, so that a driver that has fallen behind still reads answers and does not
   * inflate their latency.
   */
  private static final int MAX_EDITS_PER_TURN = 64;

  /**
   * The batching interval, to which the kernel adds about 50 us. On average it adds one interval to
   * a measured latency, half at each end.
   */
  private static final long TURN_NANOS = 250_000;

  /** The reasons for which a correct cluster may fail a valid edit. */
  private static final Set<String> ACCEPTED_FAILURES =
      Set.of(
          "no_majority",
          "overloaded",
          "catching_up",
          "in_doubt",
          "held",
          "aborted",
          "unreachable",
          "expired",
          "backlog",
          "closed");

  final EventLoop loop;
  final List<Board> boards;
  final OperationMix mix;
  final LatencyRecorder recorder;

  private final RandomGenerator random = new SplittableRandom();
  private final RateSchedule pace;
  private final boolean pipelined;
  private final int shiftSeconds;

  /** This driver's share of a closed loop's edits in flight. An open loop has no such limit. */
  private final int window;

  private long startNanos;
  private long joinedNanos;
  private long endNanos;
  private long dueNanos;
  private long turnStartNanos;
  private int underWay;
  private boolean offering;

  Driver(
      EventLoop loop,
      Layout share,
      RateSchedule pace,
      Workload workload,
      int window,
      LatencyRecorder recorder) {
    var operations = new Operations(workload.count("noteBytes"), random);
    this.pace = pace;
    this.window = window;
    this.pipelined = workload.count("pipelined") > 0;
    this.shiftSeconds = workload.count("shiftEvery");
    this.loop = loop;
    this.recorder = recorder;
    this.boards =
        share.boards().stream().map(plan -> new Board(plan, operations, recorder)).toList();
    this.mix = new OperationMix(boards, workload, random);
  }

  /** Starts the load. If the start is in the past, it skips the edits that it has missed. */
  void start(long startNanos) {
    this.startNanos = startNanos;
    endNanos = recorder.start(startNanos);
    joinedNanos = startNanos + Math.max(0, System.nanoTime() - startNanos);
    dueNanos = joinedNanos;
    drawNextDue();
    offering = true;
    if (shiftSeconds > 0) {
      loop.scheduleAtFixedRate(mix::shiftRates, shiftSeconds, shiftSeconds, SECONDS);
    }
    offerWhatIsDue();
  }

  /** Ends the load sooner than planned. */
  void endAt(long nanos) {
    endNanos = nanos;
  }

  /** Stops the load. Edits that were due but never sent count as having infinite latency. */
  void stop() {
    long nowNanos = System.nanoTime();
    while (offering && dueNanos - endNanos < 0 && dueNanos - nowNanos < 0) {
      recorder.onDue(mix.nextBoard().busy ? Kind.BUSY : Kind.QUIET, false, dueNanos, nowNanos);
      recorder.onGivenUp("late", dueNanos);
      drawNextDue();
    }
    offering = false;
  }

  boolean isDrained() {
    return !offering
        && underWay == 0
        && boards.stream()
            .allMatch(board -> board.unsettled > 0 || board.orderChecker.watchersAreCaughtUp());
  }

  private void offerWhatIsDue() {
    long nowNanos = System.nanoTime();
    for (int i = 0; i < MAX_EDITS_PER_TURN && offering; i++) {
      if (dueNanos - endNanos >= 0) {
        offering = false;
      } else if (underWay >= window) {
        dueNanos = nowNanos;
        drawNextDue();
        break;
      } else if (dueNanos - nowNanos <= 0) {
        offer(dueNanos, nowNanos);
        drawNextDue();
        nowNanos = System.nanoTime();
      } else {
        break;
      }
    }
    if (offering && dueNanos - nowNanos < TURN_NANOS) {
      loop.execute(this::sleepUntilNextTurn); // Run after this turn's writes.
    } else if (offering) {
      loop.schedule(this::offerWhatIsDue, dueNanos - nowNanos, NANOSECONDS);
    }
  }

  /**
   * Sleeps until the end of the batching interval. At high rates, waking for each edit and each
   * answer costs more than the work itself, so the thread handles them in batches.
   */
  private void sleepUntilNextTurn() {
    long leftNanos = turnStartNanos + TURN_NANOS - System.nanoTime();
    if (leftNanos > 0 && dueNanos - turnStartNanos > 0) {
      LockSupport.parkNanos(leftNanos);
    }
    turnStartNanos = System.nanoTime();
    loop.schedule(this::offerWhatIsDue, 0, NANOSECONDS);
  }

  /**
   * Draws the time of the next edit. The ramp-up thins a Poisson process at the full rate, and
   * seconds with a rate of zero are skipped.
   */
  private void drawNextDue() {
    long rampNanos = SECONDS.toNanos(pace.rampSeconds());
    do {
      int second = (int) NANOSECONDS.toSeconds(dueNanos - startNanos);
      while (pace.factorAt().applyAsDouble(second) == 0) {
        dueNanos = startNanos + SECONDS.toNanos(++second);
      }
      dueNanos += Math.round(mix.nextGapNanos() / pace.factorAt().applyAsDouble(second));
    } while (dueNanos - joinedNanos < random.nextDouble() * rampNanos || isResting());
  }

  private boolean isResting() {
    return pace.factorAt().applyAsDouble((int) NANOSECONDS.toSeconds(dueNanos - startNanos)) == 0;
  }

  private void offer(long due, long nowNanos) {
    Board board = mix.nextBoard();
    List<OperationMix.Part> parts = mix.nextEdit(board);
    Kind kind = parts.size() > 1 ? Kind.MOVES : board.busy ? Kind.BUSY : Kind.QUIET;
    recorder.onDue(kind, onBystanders(parts), due, nowNanos);
    if (underWay < MAX_UNDER_WAY) {
      new InFlightEdit(kind, due, parts).send();
    } else {
      parts.forEach(part -> part.change().onNotApplied());
      recorder.onGivenUp("backlog", due);
    }
  }

  private static boolean onBystanders(List<OperationMix.Part> parts) {
    return parts.get(0).board().bystander && parts.get(parts.size() - 1).board().bystander;
  }

  /** One edit in flight. Its first part is on the board that decides it. */
  private final class InFlightEdit implements Consumer<Outcome> {
    private final Kind kind;
    private final long due;
    private final List<OperationMix.Part> parts;
    private final long[] afterSeqs;
    private final Planner planner;

    InFlightEdit(Kind kind, long due, List<OperationMix.Part> parts) {
      this.kind = kind;
      this.due = due;
      this.parts = parts;
      this.afterSeqs = new long[parts.size()];
      List<Planner> crew = parts.get(0).board().crew;
      this.planner = crew.get(random.nextInt(crew.size()));
    }

    void send() {
      for (int i = 0; i < parts.size(); i++) {
        Board board = parts.get(i).board();
        afterSeqs[i] = board.orderChecker.onSent();
        board.unsettled++;
      }
      underWay++;
      planner.edit(parts, !pipelined, this);
    }

    @Override
    public void accept(Outcome outcome) {
      try {
        onOutcome(outcome);
      } catch (RuntimeException | Error bug) {
        parts.get(0).board().orderChecker.wrong("an answer could not be checked: " + bug);
      }
    }

    private void onOutcome(Outcome outcome) {
      underWay--;
      if (outcome instanceof Outcome.Confirmed confirmed) {
        onConfirmed(confirmed);
      } else if (outcome instanceof Outcome.Unknown) {
        recorder.onGivenUp("unknown", due);
      } else if (outcome instanceof Outcome.Failed failed
          && ACCEPTED_FAILURES.contains(failed.reason())) {
        recorder.onGivenUp(failed.reason(), due);
        if (failed.reason().equals("overloaded")) {
          recorder.onOverloaded(due, System.nanoTime());
        }
        for (OperationMix.Part part : parts) {
          part.change().onNotApplied();
          part.board().unsettled--;
        }
      } else {
        parts.get(0).board().orderChecker.wrong("an edit that must apply was " + outcome);
      }
    }

    private void onConfirmed(Outcome.Confirmed confirmed) {
      recorder.onConfirmed(kind, parts, onBystanders(parts), due, System.nanoTime());
      for (int i = 0; i < parts.size(); i++) {
        Board board = parts.get(i).board();
        long seq = confirmed.seq(board.id());
        parts.get(i).change().onApplied(seq);
        board.orderChecker.onConfirmed(seq, afterSeqs[i], planner.id(), confirmed.n(), due);
        board.unsettled--;
      }
    }
  }
}
