package tessera.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.runtime.Clock;

/**
 * Garbage-collects segments, strictly oldest first. A change that dropped data therefore always
 * outlives that data, and no recovery can resurrect it. Ledgers that pin the oldest segment are
 * rewritten at the end of the log a few at a time, so that edits never wait behind thousands of
 * checkpoints.
 */
final class SegmentReclaimer {
  /** Every ledger's index drops a deleted segment before this many more segments are deleted. */
  static final int SWEEP_SEGMENTS = 64;

  private static final int MOVES_PER_STEP = 2;

  private final SegmentAllocator segments;
  private final GroupCommitWriter writer;
  private final SegmentPins pins;

  private final LogSettings settings;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Counter reclaimed;
  private final Counter moves;

  /**
   * The ledgers that pinned the oldest segment when this round began, and have yet to be asked to
   * move.
   */
  private final ArrayDeque<StoredLedger> round = new ArrayDeque<>();

  private long nextRoundNanos;

  private final List<StoredLedger> ledgers = new ArrayList<>();

  SegmentReclaimer(
      SegmentAllocator segments,
      GroupCommitWriter writer,
      SegmentPins pins,
      LogSettings settings,
      Clock clock,
      Metrics metrics) {
    this.segments = segments;
    this.writer = writer;
    this.pins = pins;

    this.settings = settings;
    this.clock = clock;
    this.timer = clock.timer(this::step);
    this.reclaimed = metrics.counter("log_segments_reclaimed_total", "Segments deleted.");
    this.moves =
        metrics.counter("log_ledgers_moved_total", "Times a ledger was asked to free a segment.");
  }

  void onOpened(StoredLedger ledger) {
    ledgers.add(ledger);
  }

  /** Is called after a change that may require or allow reclamation. */
  void wake() {
    if (segments.hasTooMany()) {
      timer.setWithin(settings.reclaimPauseNanos());
    }
  }

  private void step() {
    if (!segments.hasTooMany()) {
      return;
    }
    long oldest = segments.oldest();
    if (oldest < writer.syncedFloor()) {
      free(oldest);
    } else if (pins.oldestSegment() <= oldest && hasEnoughGarbage()) {
      moveSome(oldest);
    }
  }

  private void free(long oldest) {
    segments.deleteOldest();
    for (int i = (int) (oldest % SWEEP_SEGMENTS); i < ledgers.size(); i += SWEEP_SEGMENTS) {
      ledgers.get(i).forgetReclaimed();
    }
    reclaimed.increment();
    round.clear();
    nextRoundNanos = 0;
    wake();
  }

  /**
   * Returns whether the log, with its reserve, is over twice the size of its live data. Without
   * this check, it could rewrite that data forever without freeing space. Where the reserve tips
   * the balance, moving everything must also be sure to gain some room.
   */
  private boolean hasEnoughGarbage() {
    long filledSegments = LogOffset.segment(writer.end()) - segments.oldest();
    long filledBytes = (filledSegments - 1) * segments.segmentBytes();
    long wholeBytes = (filledSegments + 1 + segments.spareSegments()) * segments.segmentBytes();
    long limitBytes = 2 * pins.baseBytes();
    return filledBytes > limitBytes
        || (wholeBytes > limitBytes && filledBytes > segments.allMovesBytes());
  }

  private void moveSome(long oldest) {
    if (round.isEmpty()) {
      if (clock.nanos() < nextRoundNanos) {
        timer.setAfter(nextRoundNanos - clock.nanos());
        return;
      }
      round.addAll(pins.pinning(oldest));
      nextRoundNanos = clock.nanos() + settings.retryNanos();
    }
    if (writer.backlogBytes() > settings.backlogBytes() / 2) {
      return; // The next sync wakes the reclaimer.
    }
    // On a full disk there are no edits to delay, and the reserve must not be spent on padding.
    boolean isFull = segments.isFull();
    long enough = writer.backlogBytes() + settings.batchBytes() / (isFull ? 1 : 8);
    // A step's batch takes a whole sector, so small ledgers move together until they fill one.
    long bytesLeft = isFull ? settings.batchBytes() : writer.sectorBytes();
    for (int i = 0; (i < MOVES_PER_STEP || bytesLeft > 0) && !round.isEmpty(); i++) {
      StoredLedger ledger = round.remove();
      bytesLeft -= ledger.baseBytes() - LedgerContents.BASE_OVERHEAD_BYTES;
      if (pins.isPinning(ledger, oldest) && writer.canAfford(ledger.bytesToMove())) {
        moves.increment();
        segments.lendReserveTo(ledger::moveForward);
      }
      if (writer.backlogBytes() >= enough) {
        break;
      }
    }
    wake();
  }
}
