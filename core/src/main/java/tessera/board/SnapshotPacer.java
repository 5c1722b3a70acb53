package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.app.SizedState;
import tessera.base.CopyRoom;
import tessera.board.machine.BoardContent;
import tessera.group.api.ScrubLimiter;
import tessera.guard.GuardedState;
import tessera.runtime.Clock;
import tessera.runtime.TokenBucket;

/**
 * Limits the share of the protocol thread's time that goes into serializing large states for
 * readers and watchers. When it is used up, their boards take turns, and at a board's turn one
 * serialization serves all who wait for it. Small and cached states never wait.
 *
 * <p>A turn also waits for room among the server's copies, since all lanes may be at work at once.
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

  /** Serializing and checking a state takes this many times its own memory. */
  private static final int COPIES_TO_SERIALIZE = 3;

  /** No lane hears when another frees room, so a turn that found none asks again. */
  private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(10);

  /** How long an entry that is too large for the cache outlasts its last use, if it has room. */
  private static final long EXCESS_NANOS = SECONDS.toNanos(2);

  private static final CopyRoom.Purpose WORK = CopyRoom.Purpose.rationed("serializing");
  private static final CopyRoom.Purpose EXCESS = CopyRoom.Purpose.rationed("cached states");
  private static final CopyRoom.Purpose CUT_WORK = new CopyRoom.Purpose("serializing for cuts", 1);

  private final CopyRoom.Claim workRoom;
  private final CopyRoom.Claim cutRoom;
  private final CopyRoom.Claim excessRoom;
  private final Clock.Timer excessTimer;
  private final SerializedStateCache cache;
  private final ScrubLimiter scrubLimiter = new ScrubLimiter();
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<Board> waiting = new LinkedHashSet<>();
  private @Nullable Board atTurn;
  private final TokenBucket time = new TokenBucket(SECONDS.toNanos(1), BURST_NANOS);
  private long lastCostNanos;

  /** Whether the cache's excess has no room, and only serves the readers of this turn. */
  private boolean isExcessDoomed;

  SnapshotPacer(long cacheBytes, CopyRoom room, Clock clock) {
    this.workRoom = room.claim(WORK);
    this.cutRoom = room.claim(CUT_WORK);
    this.excessRoom = room.claim(EXCESS);
    this.excessTimer = clock.timer(this::dropExcess);
    this.cache = new SerializedStateCache(cacheBytes);
    this.clock = clock;
    this.timer = clock.timer(this::onTurn);
  }

  /** Returns whether the board may be shown now. If not, {@link Board#onTurnToShow} will follow. */
  boolean mayShowNow(Board board) {
    if (board.equals(atTurn)
        || isCheap(board.machine().content())
        || (waiting.isEmpty() && time.debtNanos(clock.nanos()) <= 0 && hasRoomFor(board))) {
      return true;
    }
    waiting.add(board);
    scheduleTurn();
    return false;
  }

  /** Returns whether to refuse a read that needs this very state, and so cannot wait. */
  boolean isOverdrawnFor(BoardContent content) {
    return !isCheap(content)
        && (time.debtNanos(clock.nanos()) > MAX_DEBT_NANOS || !hasRoomFor(content, cutRoom));
  }

  private boolean hasRoomFor(Board board) {
    return !board.isCreated() || hasRoomFor(board.machine().content(), workRoom);
  }

  private boolean hasRoomFor(BoardContent content, CopyRoom.Claim room) {
    boolean fits = room.tryHold(workBytes(content));
    room.release();
    return fits;
  }

  private long workBytes(BoardContent content) {
    return isCheap(content) ? 0 : COPIES_TO_SERIALIZE * memoryBytes(content);
  }

  /**
   * Serializes the state, and checks it against its hash, by a restore if the budget for that
   * allows.
   */
  byte[] jsonOf(BoardContent content) {
    cache.forgetIfDamaged(content, clock.nanos());
    workRoom.holdAnyway(workBytes(content));
    try {
      return serialize(content);
    } finally {
      workRoom.release();
      countExcess();
    }
  }

  private void countExcess() {
    boolean fits = excessRoom.holdAnyway(cache.excessBytes());
    if (!fits || (cache.excessBytes() > 0 && !isExcessDoomed)) {
      isExcessDoomed = !fits;
      excessTimer.setAfter(fits ? EXCESS_NANOS : 0);
    }
  }

  private void dropExcess() {
    isExcessDoomed = false;
    cache.dropExcess();
    excessRoom.release();
  }

  private byte[] serialize(BoardContent content) {
    if (!isCheap(content)) {
      lastCostNanos = costNanos(content);
      time.take(lastCostNanos, clock.nanos());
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
    if (!hasRoomFor(board)) {
      timer.setAfter(ROOM_POLL_NANOS);
      return;
    }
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
      timer.setAfter(Math.min(lastCostNanos, time.debtNanos(clock.nanos())));
    }
  }

  private boolean isCheap(BoardContent content) {
    return costNanos(content) < SMALL_NANOS || cache.has(content);
  }

  private static long costNanos(BoardContent content) {
    return NANOS_PER_BYTE * memoryBytes(content);
  }

  private static long memoryBytes(BoardContent content) {
    return content.state() instanceof SizedState sized ? sized.memoryBytes() : 0;
  }
}
