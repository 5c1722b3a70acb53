package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.app.SizedState;
import tessera.board.machine.BoardContent;
import tessera.group.api.ScrubLimiter;
import tessera.guard.GuardedState;
import tessera.runtime.Clock;

/**
 * Limits the share of the protocol thread's time that goes into serializing large states for
 * readers and watchers. When it is used up, their boards take turns, and at a board's turn one
 * serialization serves all who wait for it. Small and cached states never wait.
 */
final class SnapshotPacer {
  /** The time charged for each byte of a state's memory. It is about twice what the work takes. */
  private static final long NANOS_PER_BYTE = 4;

  /** A state is small if it is charged less than this. */
  private static final long SMALL_NANOS = MILLISECONDS.toNanos(1);

  /** This much may be spent at once after a pause. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(50);

  /** A read that cannot wait is refused beyond this debt. One cut of the largest boards fits. */
  private static final long MAX_DEBT_NANOS = SECONDS.toNanos(2);

  private final SerializedStateCache cache;
  private final ScrubLimiter scrubLimiter = new ScrubLimiter();
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<Board> waiting = new LinkedHashSet<>();
  private @Nullable Board atTurn;
  private long paidUntilNanos = -BURST_NANOS;
  private long lastCostNanos;

  SnapshotPacer(long cacheBytes, Clock clock) {
    this.cache = new SerializedStateCache(cacheBytes);
    this.clock = clock;
    this.timer = clock.timer(this::onTurn);
  }

  /** Returns whether the board may be shown now. If not, {@link Board#onTurnToShow} will follow. */
  boolean mayShowNow(Board board) {
    if (board.equals(atTurn)
        || isCheap(board.machine().content())
        || (waiting.isEmpty() && paidUntilNanos <= clock.nanos())) {
      return true;
    }
    waiting.add(board);
    scheduleTurn();
    return false;
  }

  /** Returns whether to refuse a read that needs this very state, and so cannot wait. */
  boolean isOverdrawnFor(BoardContent content) {
    return paidUntilNanos > clock.nanos() + MAX_DEBT_NANOS && !isCheap(content);
  }

  /**
   * Serializes the state, and checks it against its hash, by a restore if the budget for that
   * allows.
   */
  byte[] jsonOf(BoardContent content) {
    cache.forgetIfDamaged(content, clock.nanos());
    if (!isCheap(content)) {
      lastCostNanos = costNanos(content);
      paidUntilNanos = Math.max(paidUntilNanos, clock.nanos() - BURST_NANOS) + lastCostNanos;
    }
    boolean isNew = !cache.has(content);
    byte[] json = cache.jsonOf(content);
    if (!isNew) {
      return json;
    }
    boolean mayRestore = scrubLimiter.affords(json.length, clock.nanos());
    if (content.state() instanceof GuardedState own) {
      if (mayRestore ? own.mendUnlessSound(json) : own.mendUnlessItMatchesItsHash()) {
        cache.forget(content);
        return cache.jsonOf(content);
      }
    } else if (mayRestore) {
      content.verify(json);
    } else {
      content.verifyInPlace();
    }
    return json;
  }

  void forget(BoardContent content) {
    cache.forget(content);
  }

  private void onTurn() {
    Board board = waiting.iterator().next();
    waiting.remove(board);
    lastCostNanos = 0;
    atTurn = board;
    board.onTurnToShow();
    atTurn = null;
    timer.cancel();
    if (!waiting.isEmpty()) {
      scheduleTurn();
    }
  }

  /** The debt of reads that cannot wait delays a turn by at most one of them. */
  private void scheduleTurn() {
    if (!timer.isSet()) {
      timer.setAfter(Math.min(lastCostNanos, paidUntilNanos - clock.nanos()));
    }
  }

  private boolean isCheap(BoardContent content) {
    return costNanos(content) < SMALL_NANOS || cache.has(content);
  }

  private static long costNanos(BoardContent content) {
    return content.state() instanceof SizedState sized ? NANOS_PER_BYTE * sized.memoryBytes() : 0;
  }
}
