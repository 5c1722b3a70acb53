package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.CopyRoom;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.board.history.Replayer;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCopies;
import tessera.group.store.SetAsideCursor;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * Answers requests from this server's kept copies, by replaying them on a {@link Replayer}. The
 * protocol thread only hands each piece from the disk to the worker.
 *
 * <p>A lane has one replay at a time, which pauses while its server has no room for copies. It
 * stays for a while after its request, so that the next page of history, or the retry of a read
 * that took too long, goes on from there.
 */
final class CopyReader {
  /** Beyond this many waiting requests, new ones are refused. */
  private static final int MAX_WAITING = 256;

  private static final long IDLE_NANOS = SECONDS.toNanos(10);
  private static final long STUCK_NANOS = SECONDS.toNanos(30);

  private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(100);
  private static final CopyRoom.Purpose REPLAYS = new CopyRoom.Purpose("kept copies", 1);

  /** A request to one copy. The renumbering matters only for history. */
  record Job(
      String name,
      SetAsideCopy copy,
      LongUnaryOperator renumbering,
      Request request,
      Consumer<Answer> answer) {}

  /**
   * A frozen replica keeps its name when it is set aside, so the name does not say which log it is.
   */
  private record Pass(Job first, SetAsideCursor cursor, CopyReplay replay) {
    boolean mayServe(Job job) {
      return first.name().equals(job.name())
          && first.copy().equals(job.copy())
          && replay.mayServe(job.request());
    }
  }

  private final SetAsideCopies setAside;
  private final Replayer replayer;
  private final LongSupplier roomBytes;
  private final BiConsumer<Job, CopySummary> onReadThrough;
  private final CopyRoom.Claim claim;
  private final Clock.Timer roomTimer;
  private final Clock.Timer idleTimer;
  private final Counter replays;
  private final Counter refused;
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();
  private final Clock clock;
  private long movedNanos;
  private @Nullable Pass pass;

  /** While this is true, the replay may be on the worker's thread. */
  private boolean isBusy;

  CopyReader(
      SetAsideCopies setAside,
      Replayer replayer,
      LongSupplier roomBytes,
      CopyRoom copyRoom,
      BiConsumer<Job, CopySummary> onReadThrough,
      Clock clock,
      Metrics metrics) {
    this.setAside = setAside;
    this.replayer = replayer;
    this.clock = clock;
    this.roomBytes = roomBytes;
    this.onReadThrough = onReadThrough;
    this.claim = copyRoom.claim(REPLAYS);
    this.roomTimer = clock.timer(this::proceed);
    this.idleTimer = clock.timer(this::dropPass);
    this.replays = metrics.counter("kept_copy_replays_total", "Replays of kept copies begun.");
    this.refused =
        metrics.counter("kept_copy_refusals_total", "Reads of kept copies that found no room.");
  }

  /** Whether it has long been waiting for the disk, an app or memory. */
  boolean isStuck() {
    return !waiting.isEmpty() && clock.nanos() - movedNanos > STUCK_NANOS;
  }

  /** Answers exactly once, possibly within this call. */
  void submit(Job job) {
    if (waiting.size() >= MAX_WAITING) {
      refused.increment();
      job.answer().accept(RoutingRefusals.overloaded("too many reads await the kept copies"));
    } else {
      movedNanos = waiting.isEmpty() ? clock.nanos() : movedNanos;
      waiting.add(job);
      proceed();
    }
  }

  private void proceed() {
    if (isBusy) {
      return;
    }
    List<Runnable> answers = takeAnswers();
    if (waiting.isEmpty()) {
      idleTimer.setAfter(IDLE_NANOS);
    } else {
      idleTimer.cancel();
      isBusy = pass == null || claim.tryHold(pass.replay().heapBytes());
      if (isBusy) {
        advance(waiting.getFirst());
      } else {
        roomTimer.setWithin(ROOM_POLL_NANOS);
      }
    }
    answers.forEach(Runnable::run);
  }

  /**
   * A replay answers all whom it can, even out of turn. Otherwise the retries of two slow reads
   * would each find the other's replay, for ever.
   */
  private List<Runnable> takeAnswers() {
    var answers = new ArrayList<Runnable>();
    for (Iterator<Job> jobs = waiting.iterator(); pass != null && jobs.hasNext(); ) {
      Job job = jobs.next();
      Answer answer = pass.mayServe(job) ? pass.replay().answer(job.request()) : null;
      if (answer != null) {
        jobs.remove();
        answers.add(() -> job.answer().accept(answer));
      }
    }
    if (pass != null && pass.replay().hasFailed()) {
      dropPass();
    }
    return answers;
  }

  private void dropPass() {
    pass = null;
    claim.release();
  }

  private void advance(Job job) {
    if (pass == null || !pass.mayServe(job)) {
      replays.increment();
      var replay = new CopyReplay(job.name(), job.copy(), replayer.apps(), job.renumbering());
      pass = new Pass(job, setAside.open(job.copy()), replay);
    }
    Pass open = pass;
    long room = roomBytes.getAsLong();
    open.cursor()
        .next(
            step ->
                replayer.run(
                    () -> open.replay().advance(step, job.request(), room), () -> onStep(open)));
  }

  private void onStep(Pass open) {
    CopySummary summary = open.replay().summary();
    if (summary != null) {
      onReadThrough.accept(open.first(), summary);
    }
    isBusy = false;
    movedNanos = clock.nanos();
    proceed();
  }
}
