package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tessera.api.Answer;
import tessera.api.Step;
import tessera.runtime.Clock;

/**
 * Watches over claims that stay open, which they do only when something has failed. It ticks only
 * while there are any, and acts by their age:
 *
 * <ul>
 *   <li>watchers are shown them, and the sequencer reminds their deciders;
 *   <li>the reminders ask for an abort, and a fence whose reader has vanished is released;
 *   <li>every member reminds, and the board is <em>in doubt</em>. It may never abort by itself, as
 *       the decider may have committed, so it turns away whatever would only queue up behind the
 *       claim.
 * </ul>
 *
 * <p>A board that is {@linkplain Claims#isStuck stuck} is in doubt as well.
 */
final class Vigil {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final int NOTICED_TICKS = 1;
  private static final int OVERDUE_TICKS = 6;
  private static final int DOUBT_TICKS = 10;
  private static final long REMINDER_NANOS = SECONDS.toNanos(1);

  private final Board board;
  private final Steps steps;
  private final Shared shared;
  private final Clock.Timer timer;

  /** The logical clock as of so many ticks ago. Votes only grow, so this dates every claim. */
  private final long[] clockTicksAgo = new long[DOUBT_TICKS + 1];

  private final Set<Long> underWay = new TreeSet<>();
  private boolean isInDoubt;

  Vigil(Board board, Steps steps, Shared shared) {
    this.board = board;
    this.steps = steps;
    this.shared = shared;
    this.timer = shared.clock().timer(this::tick);
  }

  boolean isInDoubt() {
    return isInDoubt;
  }

  List<String> doubts() {
    Claims claims = board.machine().claims();
    return claims.isStuck()
        ? List.of(board.name())
        : claims
            .pending()
            .filter(claim -> !claim.isCommitted())
            .map(Claim::decider)
            .filter(Objects::nonNull)
            .map(Claim.Decider::board)
            .distinct()
            .toList();
  }

  /** A claim may have come or gone. */
  void onClaimsChanged() {
    setInDoubt(isInDoubt && hasDoubtfulClaim());
    if (!board.machine().claims().isEmpty()) {
      timer.setWithin(TICK_NANOS);
    } else if (timer.isSet()) {
      timer.cancel();
      board.onVigil(false);
    }
  }

  void close() {
    timer.cancel();
    setInDoubt(false);
  }

  private void setInDoubt(boolean now) {
    if (now != isInDoubt) {
      isInDoubt = now;
      shared.counters().inDoubt().add(now ? 1 : -1);
    }
  }

  private void tick() {
    Claims claims = board.machine().claims();
    System.arraycopy(clockTicksAgo, 0, clockTicksAgo, 1, DOUBT_TICKS);
    clockTicksAgo[0] = claims.clock();
    if (!isInDoubt && hasDoubtfulClaim()) {
      setInDoubt(true);
      shared.counters().doubts().increment();
    }
    if (board.canTakeEdits()) {
      // In the end every member reminds: the sequencer may be the one that cannot reach a decider.
      int ticks = board.group().isSequencer() ? NOTICED_TICKS : DOUBT_TICKS;
      claims.all().stream()
          .takeWhile(claim -> isOlder(claim, ticks))
          .toList()
          .forEach(this::attend);
    }
    board.onVigil(claims.pending().limit(1).anyMatch(claim -> isOlder(claim, NOTICED_TICKS)));
    onClaimsChanged();
  }

  private boolean hasDoubtfulClaim() {
    Claims claims = board.machine().claims();
    return claims.isStuck()
        || claims
            .pending()
            .takeWhile(claim -> isOlder(claim, DOUBT_TICKS))
            .anyMatch(claim -> !claim.isCommitted());
  }

  private boolean isOlder(Claim claim, int ticks) {
    return claim.vote() <= clockTicksAgo[ticks];
  }

  private void attend(Claim claim) {
    Claim.Decider decider = claim.decider();
    boolean isOverdue = isOlder(claim, OVERDUE_TICKS);
    boolean awaitsTurn = claim.isCommitted() && claim.seq() == 0;
    if (awaitsTurn || (decider == null && !isOverdue) || !underWay.add(claim.vote())) {
      return;
    }
    if (decider == null) {
      shared.counters().fencesAbandoned().increment();
      take(claim, new Step.Release(board.name(), claim.vote()));
      return;
    }
    shared.counters().reminders().increment();
    var remind =
        new Step.Remind(
            decider.board(),
            claim.part().id(),
            decider.atMillis(),
            board.name(),
            claim.vote(),
            claim.seq(),
            isOverdue ? 0 : decider.view());
    shared.courier().send(remind, REMINDER_NANOS, given -> follow(claim, asVerdict(given)));
  }

  /** A decider is deleted only once all that it committed has been applied everywhere. */
  private static Answer asVerdict(Answer given) {
    return given instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD
        ? Answer.Verdict.RELEASE
        : given;
  }

  private void follow(Claim claim, Answer given) {
    if (!(given instanceof Answer.Verdict verdict) || verdict.equals(Answer.Verdict.WAIT)) {
      underWay.remove(claim.vote());
    } else if (verdict.equals(Answer.Verdict.RELEASE)) {
      shared.counters().holdsDropped().add(claim.isCommitted() ? 0 : 1);
      take(claim, new Step.Release(board.name(), claim.vote()));
    } else {
      shared.counters().commitsLearned().increment();
      take(claim, new Step.Commit(board.name(), claim.vote(), verdict.timestamp()));
    }
  }

  private void take(Claim claim, Step step) {
    steps.multicast(new Message.Asked(step), unused -> underWay.remove(claim.vote()));
  }
}
