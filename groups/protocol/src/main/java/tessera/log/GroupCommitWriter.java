package tessera.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongSupplier;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.log.BatchBuilder.Batch;
import tessera.log.LedgerOperation.Kind;
import tessera.log.Log.Namespace;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/**
 * Group commit. One write is in flight, and whatever arrives meanwhile goes in the next, so batches
 * grow with the load. Left at that, a loaded server would keep its disk busy all the time with
 * small writes, and the disk's interrupts would stall whichever thread shares their core. So after
 * a batch that many shared, the next waits until up to 2 ms have passed.
 *
 * <p>It follows that a batch on disk proves that the one before it was synced. Nothing proves that
 * of the last batch, where damage would pass for a torn write; so a log that falls idle is
 * <em>sealed</em> with a batch that holds nothing.
 */
final class GroupCommitWriter {
  /** So few changes in a batch are what one client causes, who must not be kept waiting. */
  private static final int LONE_CHANGES = 3;

  private static final long REST_PER_CHANGE_NANOS = MICROSECONDS.toNanos(200);
  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(2);

  private record Waiter(long serial, Runnable action) {}

  private final Disk disk;
  private final SegmentAllocator segments;
  private final Clock clock;
  private final long lingerNanos;
  private final Runnable onSynced;
  private final BatchBuilder builder;
  private final Clock.Timer linger;
  private final Clock.Timer rest;
  private final Counter heldBack;
  private final Counter syncs;
  private final Counter writtenBytes;
  private final Counter paddingBytes;

  /** Closed and not yet synced. {@link Log#hasRoom} bounds them, and the waiters with them. */
  private final ArrayDeque<Batch> closed = new ArrayDeque<>();

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long closedBytes;
  private int openChanges;
  private boolean writing;
  private long pendingSinceNanos;
  private long changedSerial;
  private long urgentSerial;
  private long syncedSerial;
  private long syncedThrough;
  private long syncedFloor;

  GroupCommitWriter(
      Disk disk,
      SegmentAllocator segments,
      LogTail tail,
      LogSettings settings,
      LongSupplier oldestPinned,
      Runnable onSynced,
      Clock clock,
      Metrics metrics) {
    this.disk = disk;
    this.segments = segments;
    this.clock = clock;
    this.lingerNanos = settings.lingerNanos();
    this.onSynced = onSynced;
    this.builder =
        new BatchBuilder(
            tail, disk.sectorBytes(), settings.batchBytes(), oldestPinned, this::onClosed);
    this.linger = clock.timer(() -> urgentSerial = builder.serial());
    this.rest = clock.timer(() -> {});
    this.heldBack =
        metrics.counter(
            "log_changes_held_back", "Changes that wait for the rest between two syncs to end.");
    this.syncs = metrics.counter("log_syncs_total", "Batches written and synced.");
    this.writtenBytes = metrics.counter("log_written_bytes_total", "Bytes written in batches.");
    this.paddingBytes =
        metrics.counter(
            "log_padding_bytes_total", "Bytes left unused in the last sectors of batches.");
    this.syncedSerial = tail.serial() - 1;
    this.changedSerial = syncedSerial;
    this.urgentSerial = syncedSerial;
    this.syncedThrough = tail.position();
    this.syncedFloor = tail.floor();
  }

  /** Call once the recovered ledgers have their pins. */
  void start(long oldestPinned) {
    // Damage may have sent a ledger back to a base from before the floor.
    syncedFloor = Math.min(syncedFloor, oldestPinned);
    segments.onReached(LogOffset.segment(builder.end()));
    if (builder.serial() == 0) {
      // The first batch tells recovery the salt, so it must hold nothing that a client chose.
      builder.close();
    } else {
      linger.setAfter(lingerNanos);
    }
  }

  /** See {@link BatchBuilder#add}. */
  LedgerOperation add(long key, Kind kind, int bounds, long index, byte[] payload, int length) {
    var part =
        new LedgerOperation(
            kind, index, builder.add(key, kind, bounds, index, payload, length), payload);
    changedSerial = builder.serial();
    openChanges++;
    if (kind == Kind.RECORD && LedgerKey.isOn(key, Namespace.HISTORY)) {
      linger.setWithin(lingerNanos);
    } else {
      urgentSerial = changedSerial;
    }
    return part;
  }

  void afterSync(Runnable action) {
    urgentSerial = Math.max(urgentSerial, changedSerial);
    waiters.add(new Waiter(changedSerial, action));
  }

  boolean wantsFlush() {
    return hasDueWaiter() || mayClose() || mayWrite();
  }

  void flush() {
    runDueWaiters();
    if (mayClose()) {
      if (openChanges > LONE_CHANGES) {
        rest.setAfter(Math.min(openChanges * REST_PER_CHANGE_NANOS, LONGEST_REST_NANOS));
      }
      openChanges = 0;
      builder.close();
    }
    heldBack.add(
        (rest.isSet() && urgentSerial == builder.serial() ? openChanges : 0) - heldBack.value());
    if (mayWrite()) {
      Batch batch = closed.element();
      writing = true;
      disk.write(
          LogOffset.segment(batch.position()),
          LogOffset.offset(batch.position()),
          batch.bytes(),
          this::onWritten);
    }
  }

  private boolean mayClose() {
    return closed.isEmpty() && urgentSerial == builder.serial() && !rest.isSet();
  }

  private boolean mayWrite() {
    return !writing
        && !closed.isEmpty()
        && segments.isWritable(LogOffset.segment(closed.element().position()));
  }

  private void onClosed(Batch batch) {
    if (closed.isEmpty()) {
      pendingSinceNanos = clock.nanos();
    }
    closed.add(batch);
    closedBytes += batch.bytes().length;
    linger.cancel();
    segments.onReached(LogOffset.segment(batch.position()));
  }

  private void onWritten() {
    Batch batch = closed.remove();
    writing = false;
    pendingSinceNanos = clock.nanos();
    closedBytes -= batch.bytes().length;
    syncedSerial = batch.header().serial();
    syncedThrough = batch.end();
    syncedFloor = batch.header().floor();
    syncs.increment();
    writtenBytes.add(batch.bytes().length);
    paddingBytes.add(Math.floorMod(-batch.bytes().length, sectorBytes()));
    if (batch.header().framesBytes() > 0 && closed.isEmpty()) {
      linger.setWithin(lingerNanos);
    }
    onSynced.run();
    runDueWaiters();
  }

  /** An action that asks to be run again waits for the next flush. */
  private void runDueWaiters() {
    for (int left = waiters.size(); left > 0 && hasDueWaiter(); left--) {
      waiters.remove().action().run();
    }
  }

  private boolean hasDueWaiter() {
    return !waiters.isEmpty() && waiters.element().serial() <= syncedSerial;
  }

  /** Includes the wait for a segment, which to those who need a sync is a stall like any other. */
  long pendingForNanos() {
    return closed.isEmpty() ? 0 : clock.nanos() - pendingSinceNanos;
  }

  long backlogBytes() {
    return closedBytes + builder.openBytes();
  }

  /** Whether reclaiming may write so much. A full disk leaves half a segment to view changes. */
  boolean canAfford(long bytes) {
    return !segments.isFull() || bytes + segments.segmentBytes() / 2 <= segments.roomAfter(end());
  }

  int sectorBytes() {
    return disk.sectorBytes();
  }

  long end() {
    return builder.end();
  }

  long changeStart() {
    return builder.changeStart();
  }

  /** No recovery will need a segment before this one. */
  long syncedFloor() {
    return syncedFloor;
  }

  boolean isSynced(long position) {
    return position < syncedThrough;
  }

  byte[] copyUnsynced(long position, int length) {
    for (Batch batch : closed) {
      if (position < batch.end()) {
        int offset = (int) (position - batch.position());
        return Arrays.copyOfRange(batch.bytes(), offset, offset + length);
      }
    }
    return builder.copyFromOpenBatch(position, length);
  }
}
