package tessera.log;

import static tessera.runtime.Front.NO_WRITE;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import tessera.log.BatchBuilder.Batch;
import tessera.runtime.Clock;
import tessera.runtime.Front;

/**
 * One log's use of the {@link FrontLog}: when it may rely on it, and how far it is durable there.
 *
 * <p>Each batch of a busy log <em>names</em> a write of the front log, from which on recovery must
 * find all writes. The log relies on the front log only while its last two synced batches, and all
 * later ones, name a write. It lets go once its last two name none. It is two in both cases, since
 * recovery goes by the one before if the last is damaged.
 *
 * <p>So a quiet log never names a write, and one that has come to rest needs only its segments.
 */
final class FrontFeed {
  /** A single edit, view change or checkpoint takes fewer batches. */
  private static final int BUSY_BATCHES = 3;

  private static final int PROVING_BATCHES = 2;

  /** All that was added to one write. */
  private static final class Handed {
    final long serial;
    final long sinceNanos;
    long through;

    Handed(long serial, long sinceNanos) {
      this.serial = serial;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Front front;
  private final Clock clock;
  private final long patienceNanos;

  /** The front log has one write in flight, and one more that it fills. */
  private final ArrayDeque<Handed> unsynced = new ArrayDeque<>();

  private int batchesSinceSeal;
  private long lastNaming;
  private long lastSilent;
  private long syncedBatch;
  private boolean hasJoined;
  private boolean isHolding;
  private long handedThrough;
  private long durableThrough;

  /** Takes the serial number of the first batch that this process makes. */
  FrontFeed(Front front, long firstBatch, long patienceNanos, Clock clock) {
    this.front = front;
    this.clock = clock;
    this.patienceNanos = patienceNanos;
    this.lastNaming = firstBatch - 1;
    this.lastSilent = firstBatch;
    this.syncedBatch = firstBatch - 1;
  }

  /** Returns whether it holds what an earlier process has written, and could let go of that. */
  boolean mayJoin() {
    return !hasJoined && needsNothing();
  }

  void join() {
    hasJoined = true;
    front.releaseAll();
  }

  private boolean needsNothing() {
    return syncedBatch >= lastBatchToLetGo();
  }

  /** Returns the batch after which the log needs only its segments, if no more name a write. */
  long lastBatchToLetGo() {
    return lastNaming + PROVING_BATCHES;
  }

  /** Returns the write that a new batch with changes names, if any. */
  long nameFor(long batch, boolean isWanted) {
    long named = isWanted && batchesSinceSeal >= BUSY_BATCHES ? front.hold() : NO_WRITE;
    if (named == NO_WRITE) {
      lastSilent = batch;
    } else {
      lastNaming = batch;
      isHolding = true;
    }
    return named;
  }

  void onClosed(Batch batch) {
    if (batch.header().framesBytes() == 0) {
      batchesSinceSeal = 0;
      lastSilent = batch.header().serial();
    } else {
      batchesSinceSeal = Math.min(batchesSinceSeal + 1, BUSY_BATCHES);
    }
  }

  /** Handles a batch that is synced in its segment. */
  void onWritten(Batch batch) {
    syncedBatch = batch.header().serial();
    if (isHolding && batch.frontWrite() != NO_WRITE) {
      front.releaseBefore(batch.frontWrite());
    } else if (isHolding && needsNothing()) {
      isHolding = false;
      front.releaseAll();
    }
  }

  /** The batches up to this one may be destroyed, and with them the writes that they name. */
  void distrust(long batch) {
    lastSilent = batch;
  }

  /** Returns whether the log must write another batch before it needs only its segments. */
  boolean isHolding() {
    return isHolding;
  }

  /** Returns whether recovery would look at the front log, and its writes are not stalled. */
  boolean isUsable() {
    return syncedBatch >= lastSilent + PROVING_BATCHES
        && (unsynced.isEmpty() || clock.nanos() - unsynced.element().sinceNanos < patienceNanos);
  }

  /** Hands over all that is not yet durable up to a position, unless there is no room for it. */
  boolean hand(long through, int length, int changes, Consumer<ByteBuffer> pieces) {
    long serial = front.add(length, changes, pieces);
    if (serial == NO_WRITE) {
      return false;
    }
    if (unsynced.isEmpty() || unsynced.getLast().serial != serial) {
      unsynced.add(new Handed(serial, clock.nanos()));
    }
    unsynced.getLast().through = through;
    handedThrough = through;
    return true;
  }

  void onFrontSynced(long serial) {
    while (!unsynced.isEmpty() && unsynced.element().serial <= serial) {
      durableThrough = unsynced.remove().through;
    }
  }

  long handedThrough() {
    return handedThrough;
  }

  long durableThrough() {
    return durableThrough;
  }

  /** Returns how long something after this position has been waiting for the front log. */
  long pendingForNanos(long after) {
    for (Handed handed : unsynced) {
      if (handed.through > after) {
        return clock.nanos() - handed.sinceNanos;
      }
    }
    return 0;
  }
}
