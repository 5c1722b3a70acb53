package tessera.log;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.log.LedgerCarrier.Plan;
import tessera.runtime.Clock;

/**
 * Garbage-collects segments, strictly oldest first. A change that dropped data therefore always
 * outlives that data, and no recovery can resurrect it. Ledgers that pin the oldest segment are
 * rewritten at the end of the log a few at a time, so that edits never wait behind thousands of
 * checkpoints.
 *
 * <p>A move may be a copy of a long log, which gains nothing or has no room. On a full disk, a
 * ledger's owner is therefore first asked to shrink it. If no segment is freed, all owners are.
 */
final class SegmentReclaimer {
  /** Every ledger's index drops a deleted segment before this many more segments are deleted. */
  static final int SWEEP_SEGMENTS = 64;

  private static final int MOVES_PER_STEP = 2;

  /** Moves have the reserve to themselves for this many retries, since it is sized for them. */
  private static final int RETRIES_BEFORE_SHRINKING = 3;

  private final SegmentAllocator segments;
  private final GroupCommitWriter writer;
  private final LedgerCarrier carrier;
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

  /** Keeps a segment and all later ones. */
  private record Keeper(long segment, long serial, LongConsumer ifInTheWay) {}

  private final TreeSet<Keeper> keepers =
      new TreeSet<>(comparingLong(Keeper::segment).thenComparingLong(Keeper::serial));
  private long lastKeeper;

  /** The segments before this one are to make room for other files. */
  private long yieldedEnd;

  private long nextRoundNanos;
  private long nextShrinkNanos = Clock.NEVER;

  private final List<StoredLedger> ledgers;

  SegmentReclaimer(
      SegmentAllocator segments,
      GroupCommitWriter writer,
      LedgerCarrier carrier,
      SegmentPins pins,
      List<StoredLedger> ledgers,
      LogSettings settings,
      Clock clock,
      Metrics metrics) {
    this.segments = segments;
    this.writer = writer;
    this.carrier = carrier;
    this.pins = pins;
    this.ledgers = ledgers;
    this.settings = settings;
    this.clock = clock;
    this.timer = clock.timer(this::step);
    this.reclaimed = metrics.counter("log_segments_reclaimed_total", "Segments deleted.");
    this.moves =
        metrics.counter("log_ledgers_moved_total", "Times a ledger was asked to free a segment.");
  }

  /** Is called after a change that may require or allow reclamation. */
  void wake() {
    if (!segments.isFull()) {
      nextShrinkNanos = Clock.NEVER;
    }
    if (isTooLong()) {
      timer.setWithin(settings.reclaimPauseNanos());
    }
  }

  /** See {@link Log#keepSegmentsFrom}. */
  Runnable keepFrom(long segment, LongConsumer ifInTheWay) {
    var keeper = new Keeper(segment, ++lastKeeper, ifInTheWay);
    keepers.add(keeper);
    return () -> {
      keepers.remove(keeper);
      wake();
    };
  }

  /** See {@link Log#makeRoom}. */
  void makeRoom(long bytes) {
    long wantedEnd = segments.oldest() + 1 + bytes / segments.segmentBytes();
    yieldedEnd = Math.min(wantedEnd, LogOffset.segment(writer.end()));
    wake();
  }

  private long filledBytes() {
    return (LogOffset.segment(writer.end()) - segments.oldest()) * segments.segmentBytes();
  }

  private boolean isTooLong() {
    return segments.hasTooMany()
        || segments.oldest() < yieldedEnd
        || filledBytes() > settings.length().bytesFor(pins.costOfBases());
  }

  private void step() {
    if (!isTooLong()) {
      return;
    }
    long oldest = segments.oldest();
    if (!keepers.isEmpty() && keepers.first().segment <= oldest) {
      if (segments.hasTooMany()) {
        segments.lendReserveTo(() -> keepers.first().ifInTheWay.accept(filledBytes()));
      }
      return;
    }
    if (oldest < writer.syncedFloor()) {
      free(oldest);
    } else if (pins.oldestSegment() <= oldest) {
      if (hasEnoughGarbage()) {
        moveSome(oldest);
      }
      if (segments.isFull()) {
        segments.lendReserveTo(this::shrinkIfStuck);
      }
    }
  }

  /** Asks the oldest ledgers first, and for about a segment's worth at a time. */
  private void shrinkIfStuck() {
    if (nextShrinkNanos == Clock.NEVER || !carrier.isIdle()) {
      nextShrinkNanos = clock.nanos() + RETRIES_BEFORE_SHRINKING * settings.retryNanos();
    } else if (clock.nanos() >= nextShrinkNanos) {
      nextShrinkNanos = clock.nanos() + settings.retryNanos();
      long bytesLeft = segments.segmentBytes();
      for (StoredLedger ledger : pins.pinning(Long.MAX_VALUE)) {
        long bytes = ledger.contentBytes();
        bytesLeft -= ledger.shrink() ? bytes : 0;
        if (bytesLeft <= 0) {
          return;
        }
      }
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
    nextShrinkNanos = Clock.NEVER;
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
      carrier.setPlan(plan());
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
      if (pins.isPinning(ledger, oldest)) {
        segments.lendReserveTo(() -> move(ledger));
      }
      if (writer.backlogBytes() >= enough) {
        break;
      }
    }
    wake();
  }

  private Plan plan() {
    if (!segments.isFull()) {
      return segments.evacuationBytes() > 0 ? Plan.COPY_WHILE_ROOM : Plan.COPY;
    } else if (doCopiesFit()) {
      return Plan.COPY;
    }
    return segments.wouldEvacuationGain() ? Plan.EVACUATE : Plan.WAIT;
  }

  private boolean doCopiesFit() {
    return writer.canAffordCopies(
        round.stream().mapToLong(StoredLedger::bytesToCopy).sum(),
        new MoveCosts(segments.segmentBytes(), settings.batchBytes(), writer.sectorBytes()));
  }

  private void move(StoredLedger ledger) {
    if ((segments.isFull() || segments.isRetrying()) && ledger.shrink()) {
      moves.increment();
    } else if (writer.canAfford(ledger.bytesToMove())) {
      moves.increment();
      ledger.moveForward();
    } else if (carrier.evacuates()) {
      moves.increment();
      ledger.moveWithoutRoom();
    }
  }
}
