package tessera.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.ActiveFormat;
import tessera.base.Build;
import tessera.base.Metrics;
import tessera.log.LogRecovery.Recovered;
import tessera.runtime.Clock;
import tessera.runtime.Disk;
import tessera.runtime.LogImages.Bounds;

/**
 * The implementation of {@link Log} that stores segments on a {@link Disk}. Its owner calls {@link
 * #flush} at the end of each turn.
 */
public final class SegmentedLog implements Log {
  private final LogSettings settings;

  /** Every ledger that was recovered or requested, by key. */
  private final Long2ObjectHashMap<StoredLedger> ledgers = new Long2ObjectHashMap<>();

  /** The same ledgers, for those who visit a few at a time. */
  private final List<StoredLedger> inOrder = new ArrayList<>();

  private final Set<Runnable> roomWaiters = new LinkedHashSet<>();
  private final SegmentPins pins = new SegmentPins();
  private final Disk disk;
  private final long salt;
  private final SegmentAllocator segments;
  private final GroupCommitWriter writer;
  private final LogReader reader;
  private final LedgerCarrier carrier;
  private final SegmentReclaimer reclaimer;
  private final LedgerRewriter rewriter;
  private LongConsumer batchListener = batch -> {};
  private @Nullable Runnable beforeFirstWrite;
  private IntSupplier format;
  private boolean isHeldBack;
  private boolean isStuck;

  /** For each ledger that this recovery was the first to find damaged, its last change. */
  private final Map<Long, Long> lastOfDamaged = new HashMap<>();

  private long flawsEnd;
  private boolean hasBadFront;

  private SegmentedLog(
      Disk disk, LogTail tail, int lastFormat, LogSettings settings, Clock clock, Metrics metrics) {
    this.format = () -> lastFormat;
    this.settings = settings;
    this.disk = disk;
    this.salt = tail.salt();
    var survey =
        new MoveSurvey(
            inOrder,
            () -> new MoveCosts(tail.segmentBytes(), settings.batchBytes(), disk.writeUnitBytes()));
    segments = new SegmentAllocator(disk, tail, settings, survey, this::wakeReclaimer, clock);

    writer =
        new GroupCommitWriter(
            disk,
            segments,
            tail,
            settings,
            pins::oldestSegment,
            this::format,
            this::onSynced,
            clock,
            metrics);
    reader = new LogReader(disk, segments, writer, tail.salt(), metrics);
    carrier = new LedgerCarrier(writer, reader, settings.batchBytes());
    reclaimer =
        new SegmentReclaimer(segments, writer, carrier, pins, inOrder, settings, clock, metrics);
    rewriter = new LedgerRewriter(writer, pins, settings, clock, metrics);
    disk.onLoss(rewriter::onLost);
    metrics.gauge(
        "log_segments",
        "Segments on disk, spare ones included.",
        Metrics.Merge.SUM,
        segments::count);
    metrics.gauge(
        "log_backlog_bytes",
        "Bytes that wait to be synced.",
        Metrics.Merge.SUM,
        writer::backlogBytes);
    metrics.gauge(
        "log_disk_full",
        "1 while the disk is full.",
        Metrics.Merge.MAX,
        () -> isDiskFull() || isStuck ? 1 : 0);
  }

  /**
   * Opens the log that is on the disk, or creates a new one. Everything that it then contains is
   * synced.
   *
   * @throws UnreadableLogException if a later release wrote it, or it is a mix of several logs
   */
  public static SegmentedLog recover(
      Disk disk, LogSettings settings, Clock clock, RandomGenerator random, Metrics metrics) {
    return recover(disk, Build.named(""), settings, clock, random, metrics);
  }

  /** Opens the log as the given build would. */
  public static SegmentedLog recover(
      Disk disk,
      Build build,
      LogSettings settings,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    return recover(
        disk, Optional.of(disk.front().files()), build, settings, false, clock, random, metrics);
  }

  private static SegmentedLog recover(
      Disk disk,
      Optional<Disk> front,
      Build build,
      LogSettings settings,
      boolean isLastWriteGivenUp,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    var recovery = new LogRecovery(disk.segments(), settings.length().maxRecords());
    var scanner = new LogScanner(disk, front, build, isLastWriteGivenUp, recovery);
    LogTail tail = scanner.scan(random.nextLong(), settings.segmentBytes());
    Optional<LogRecovery> again = recovery.secondPass();
    if (again.isPresent()) {
      recovery = again.get();
      scanner = new LogScanner(disk, front, build, isLastWriteGivenUp, recovery);
      tail = scanner.scan(tail.salt(), tail.segmentBytes());
    }
    for (long sector : scanner.spoiledAhead()) {
      // A batch may end within the sector, and the kernel would then have to read the rest.
      int offset = LogOffset.offset(sector);
      byte[] zeros = new byte[Math.min(disk.sectorBytes(), tail.segmentBytes() - offset)];
      disk.write(LogOffset.segment(sector), offset, zeros, () -> {});
    }
    var log = new SegmentedLog(disk, tail, scanner.lastFormat(), settings, clock, metrics);
    recovery.checkListedFrames(scanner.soundFrames(tail.salt()));
    List<Recovered> recovered = recovery.finish(metrics);
    if (log.needsImage(recovered, recovery.hasMetFlaw(), scanner, tail)) {
      log.keepImage(tail.position(), scanner.syncedBatches());
    }
    log.flawsEnd = scanner.flawsEnd();
    log.hasBadFront = scanner.frontReplay().hasBadSectors();
    log.start(recovered);
    return log;
  }

  /**
   * A new bad sector may hide a ledger that has left no trace. And once there is an image, any new
   * damage needs another, or the earlier one would pass for the ledger's latest content.
   */
  private boolean needsImage(
      List<Recovered> recovered, boolean hasMetFlaw, LogScanner scanner, LogTail tail) {
    long keptEnd = disk.images().all().stream().mapToLong(LogImage::endOf).max().orElse(0);
    boolean isDamageNew = recovered.stream().anyMatch(Recovered::isFlawed);
    List<Long> bad = scanner.unreadableFrom(isDamageNew ? 0 : keptEnd, tail.segmentBytes());
    return (isDamageNew && hasImages())
        || scanner.frontReplay().hasBadSectors()
        || scanner.frontReplay().areFilesMissing()
        || (hasMetFlaw
            && scanner.syncedBatches() > 0
            && bad.stream().anyMatch(sector -> sector < tail.position()));
  }

  @Override
  public void keepImage() {
    keepImage(writer.syncedThrough(), syncedBatch() + 1);
  }

  private void keepImage(long end, long batches) {
    disk.images()
        .add(new Bounds(segments.oldest(), LogOffset.segment(end), LogOffset.offset(end), batches));
  }

  @Override
  public boolean hasImages() {
    return !disk.images().all().isEmpty();
  }

  /** Returns whether an operator has given up the last write of an image. */
  public boolean hasGivenUpWrite() {
    return disk.images().all().stream().anyMatch(disk.images()::isLastWriteGivenUp);
  }

  /** Reads the images, newest first. This blocks on the disk, so only a start may call it. */
  public List<LogImage> readImages(Build build) {
    return disk.images().all().stream()
        .sorted(Comparator.comparingLong(LogImage::endOf).thenComparing(Bounds::batches).reversed())
        .map(bounds -> readImage(bounds, build))
        .toList();
  }

  private LogImage readImage(Bounds bounds, Build build) {
    LogImage image = readImage(bounds, build, false);
    return disk.images().isLastWriteGivenUp(bounds)
        ? image.givingUp(readImage(bounds, build, true))
        : image;
  }

  private LogImage readImage(Bounds bounds, Build build, boolean isGivenUp) {
    Optional<Disk> front =
        LogImage.includesFront(bounds) ? Optional.of(disk.front().files()) : Optional.empty();
    return LogImage.read(
        disk,
        bounds,
        salt,
        image ->
            recover(image, front, build, settings, isGivenUp, new Clock(), () -> 0, new Metrics()));
  }

  /** Removes an image, once all that has been taken from it is synced. */
  public void removeImage(LogImage image) {
    Bounds bounds = image.bounds();
    afterSync(() -> disk.images().remove(bounds));
  }

  /** Returns whether this recovery may have missed changes that the ledger had after an image. */
  public boolean mayLackChangesAfter(LogImage earlier, Namespace namespace, int number) {
    long last = lastOfDamaged.getOrDefault(LedgerKey.of(namespace, number), LogOffset.NONE);
    return Math.max(last, flawsEnd) > LogImage.endOf(earlier.bounds());
  }

  /** Returns whether its recovery needed the front log, and met bad sectors there. */
  boolean hasBadFront() {
    return hasBadFront;
  }

  long salt() {
    return salt;
  }

  private void start(List<Recovered> recovered) {
    for (Recovered found : recovered) {
      open(found.key(), found.contents()).updatePin();
    }
    writer.start(pins.oldestSegment());
    for (Recovered found : recovered) {
      if (found.isFlawed()) {
        lastOfDamaged.put(found.key(), found.lastSeen());
        ledger(found.key()).recordDamage(found.lastChange());
      }
    }
    reclaimer.wake();
  }

  @Override
  public void endBatch() {
    writer.endBatch();
  }

  @Override
  public int format() {
    return format.getAsInt();
  }

  /** Has each batch name the node's format, so that no damage can hide it from an older build. */
  public void useFormat(ActiveFormat active) {
    format = active::number;
  }

  /** Returns the serial number of the last batch that is synced. */
  long syncedBatch() {
    return writer.syncedSerial();
  }

  /** Returns the serial number of the batch with the latest change. */
  long changedBatch() {
    return writer.changedSerial();
  }

  /** Sets the listener that hears of each synced batch with changes, before anyone else does. */
  void onBatchSynced(LongConsumer listener) {
    batchListener = listener;
  }

  /** Sets what the first flush begins with. All that a start has to log has been logged by then. */
  void beforeFirstWrite(Runnable action) {
    beforeFirstWrite = action;
  }

  private void onSynced(BatchHeader batch) {
    if (batch.framesBytes() > 0) {
      batchListener.accept(batch.serial());
    }
    wakeReclaimer();
  }

  @Override
  public List<Integer> ledgers(Namespace namespace) {
    return ledgers.values().stream()
        .filter(ledger -> LedgerKey.isOn(ledger.key(), namespace) && !ledger.isBlank())
        .map(ledger -> LedgerKey.number(ledger.key()))
        .sorted()
        .toList();
  }

  @Override
  public Ledger ledger(Namespace namespace, int number) {
    return ledger(LedgerKey.of(namespace, number));
  }

  private StoredLedger ledger(long key) {
    StoredLedger ledger = ledgers.get(key);
    return ledger != null ? ledger : open(key, new LedgerContents());
  }

  private StoredLedger open(long key, LedgerContents contents) {
    var ledger = new StoredLedger(key, contents, writer, reader, carrier, pins, segments);
    ledgers.put(key, ledger);
    inOrder.add(ledger);
    return ledger;
  }

  @Override
  public void afterSync(Runnable action) {
    writer.afterSync(action);
  }

  @Override
  public boolean hasRoom() {
    return !isExhausted() && !segments.isOutrun();
  }

  @Override
  public boolean isDiskFull() {
    return segments.isFull() || segments.isRetrying() || disk.awaitsRoom();
  }

  @Override
  public boolean isExhausted() {
    return isHeldBack
        || segments.isFull()
        || disk.awaitsRoom()
        || writer.backlogBytes() > settings.backlogBytes();
  }

  @Override
  public boolean reserve(long bytes) {
    return writer.reserve(bytes);
  }

  @Override
  public boolean reserveForMove(long bytes) {
    // Copies may have left only the half segment for view changes. This write makes a copy
    // needless, and may be all that can still free a segment, so it may take half of that.
    long borrowedBytes = segments.isFull() ? segments.segmentBytes() / 4 : 0;
    return writer.reserve(bytes, segments.keptByMovesBytes(writer.end()) - borrowedBytes);
  }

  @Override
  public Runnable keepSegmentsFrom(long segment, LongConsumer ifInTheWay) {
    return reclaimer.keepFrom(Math.min(segment, LogOffset.segment(writer.end())), ifInTheWay);
  }

  @Override
  public void holdBack(boolean isHeldBack, boolean isStuck) {
    this.isHeldBack = isHeldBack;
    this.isStuck = isStuck;
  }

  @Override
  public void makeRoom(long bytes) {
    reclaimer.makeRoom(bytes);
  }

  @Override
  public long costOfBases() {
    return pins.costOfBases();
  }

  @Override
  public long diskBytes() {
    return segments.count() * segments.segmentBytes();
  }

  @Override
  public long recordBytes() {
    return writer.recordBytes();
  }

  @Override
  public void afterRoom(Runnable action) {
    roomWaiters.add(action);
  }

  /** Runs the callbacks that are due, and starts a write if one is needed and none is in flight. */
  public void flush() {
    if (beforeFirstWrite != null) {
      beforeFirstWrite.run();
      beforeFirstWrite = null;
    }
    reader.flush();
    writer.flush();
    segments.flush();
    if (hasDueRoomWaiters()) {
      List<Runnable> due = List.copyOf(roomWaiters);
      roomWaiters.clear();
      due.forEach(Runnable::run);
    }
  }

  /** Returns whether {@link #flush} has work to do now. */
  public boolean wantsFlush() {
    return reader.wantsFlush()
        || writer.wantsFlush()
        || segments.wantsFlush()
        || hasDueRoomWaiters();
  }

  private boolean hasDueRoomWaiters() {
    return !roomWaiters.isEmpty() && hasRoom() && !segments.isExtending();
  }

  /**
   * Returns how long the log has been waiting for a write, a spare segment or its own rewriting, or
   * 0 if it is not.
   */
  public long pendingForNanos() {
    long forDiskNanos = Math.max(writer.pendingForNanos(), segments.outrunForNanos());
    return Math.max(forDiskNanos, rewriter.runningForNanos());
  }

  @Override
  public long steadySyncNanos() {
    return writer.steadySyncNanos();
  }

  /**
   * Prepares the end of the process. No sync is reported any more, and all that was reported comes
   * to lie in the segments, before a later batch. So the next start needs no front log, and takes
   * no damage to it for a torn write. Call this until it returns true.
   */
  public boolean seal() {
    return writer.seal();
  }

  /** Returns whether some of the log's content is in memory only, because the disk has lost it. */
  public boolean isRewriting() {
    return rewriter.isRunning();
  }

  private void wakeReclaimer() {
    reclaimer.wake();
  }
}
