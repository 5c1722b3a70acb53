package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.base.Build;
import tessera.base.Formats;
import tessera.runtime.Disk;
import tessera.runtime.Front;

/**
 * Reads the whole log once at startup, and distinguishes a torn tail from corruption (Alagappan et
 * al., FAST 2018).
 *
 * <p>Each batch is classified when the next one is found. If the next batch says that it was
 * synced, any error in it is corruption, and the manifest identifies the affected ledgers. If no
 * batch says so, it was never acknowledged: it is kept if it is complete, and discarded otherwise.
 *
 * <p>A bad sector is read as zeros, and so is judged like any other damage. But at the end of the
 * log it may hide the very batch that would prove an earlier one synced. If such a pair can be
 * hidden there, the end counts as lost, and not as torn. The {@link WriteMarks} usually settle
 * that, and also reveal such a pair if it is readable but destroyed.
 *
 * <p>A single last batch with bad sectors may be torn, or may have been synced and acknowledged
 * just before a loss of power. It counts as lost too, unless its mark shows that it was not synced.
 *
 * <p>If the last sound batch names a write of the front log, the log goes on in the {@link
 * FrontReplay}. Any doubt about that counts as a loss to every ledger.
 */
final class LogScanner {
  /** Receives the content of the log, in order. */
  interface Listener {
    void onFrame(LogFrame frame, long position);

    /** Reports that one frame of this ledger is lost. */
    void onFlaw(long key);

    /** Reports that data is lost here, and that it may have belonged to any ledger. */
    void onBlindFlaw();

    /**
     * Reports that the oldest segments are missing although they are still needed. This is called
     * last, although it concerns the start of the log.
     */
    void onHeadMissing();

    void onTornTail();
  }

  private final Disk disk;
  private final Build reader;
  private final Listener listener;
  private final List<Long> segments;
  private final BatchManifest manifest = new BatchManifest();
  private boolean manifestIsKnown;
  private long judgedSerial = -1;
  private long floor;
  private long lastSynced = -1;
  private long flawsEnd = LogOffset.NONE;

  /** The batch that is waiting to be classified. */
  private @Nullable ScannedBatch latest;

  /**
   * The batch after {@code latest}. A later batch with the same serial number may still replace it.
   */
  private @Nullable ScannedBatch newest;

  /** The batch before {@code latest}. */
  private @Nullable ScannedBatch previous;

  private final Optional<Disk> front;
  private FrontReplay replay = FrontReplay.empty();
  private final List<BatchBuilder.Batch> replayed = new ArrayList<>();

  private boolean hasGarbageAtEnd;
  private final List<Long> spoiledAhead = new ArrayList<>();

  /** Whether an operator has said that an unreadable end counts as torn, unless it was synced. */
  private final boolean isLastWriteGivenUp;

  /** Takes the files of the front log, unless the log is an image that ends in its segments. */
  LogScanner(
      Disk disk,
      Optional<Disk> front,
      Build reader,
      boolean isLastWriteGivenUp,
      Listener listener) {
    this.front = front;
    this.isLastWriteGivenUp = isLastWriteGivenUp;
    this.reader = reader;
    this.disk = disk;
    this.listener = listener;
    this.segments = disk.segments();
  }

  /** Scans the log. The arguments are used only if the log turns out to be new. */
  LogTail scan(long newSalt, int newSegmentBytes) {
    BatchHeader first = findHeader();
    if (first == null) {
      List<Long> unreadable = unreadableFrom(0, newSegmentBytes);
      if (unreadable.size() > 1) { // A log's first write, which may be torn, has one sector.
        throw new UnreadableLogException(
            "the disk cannot read any of the log's content; mend the storage, or if it is lost,"
                + " start with an empty data folder");
      }
      long start =
          Math.max(segmentAfterHoles(oldestSegment(), newSegmentBytes), segmentAfter(unreadable));
      if (start > 0) {
        listener.onBlindFlaw();
      }
      return tail(newSalt, newSegmentBytes, LogOffset.of(start, 0), LogOffset.NONE);
    }
    var checksum = new Checksum(first.salt());
    // They are read first, so that they are not ahead of the batches if the log is being written.
    var marks = new FoundMarks(new WriteMarks(disk, first.salt(), first.segmentBytes()), segments);
    Supplier<byte[]> next = disk.readAhead(oldestSegment());
    for (int i = 0; i < segments.size(); i++) {
      byte[] bytes = next.get();
      if (i + 1 < segments.size()) {
        next = disk.readAhead(segments.get(i + 1));
      }
      scanSegment(segments.get(i), bytes, first, checksum);
    }
    onBatch(Objects.requireNonNull(newest), checksum);
    return judgeLast(Objects.requireNonNull(latest), marks);
  }

  /**
   * Finds a header with the log's salt and the size of its segments. Only one at the start of a
   * segment is certain not to be a forgery inside a payload.
   */
  private @Nullable BatchHeader findHeader() {
    BatchHeader first = null;
    for (long segment : segments) {
      byte[] bytes = readIfThere(LogOffset.of(segment, 0), BatchHeader.BYTES);
      Long salt = saltAt(bytes, segment, 0);
      if (salt != null && first == null) {
        first = BatchHeader.read(bytes, LogOffset.of(segment, 0), reader);
      } else if (salt != null && first != null && salt != first.salt()) {
        BatchHeader other = BatchHeader.read(bytes, LogOffset.of(segment, 0), reader);
        if (other.serial() > 0 || first.serial() > 0 || !hasOnlyFirstBatch()) {
          throw new UnreadableLogException("the data directory mixes segments of different logs");
        }
        first = other; // The first batch was once unreadable, so the log began anew.
      }
    }
    return first != null ? first : searchForHeader();
  }

  /** A log's first batch is empty, and takes one sector. */
  private boolean hasOnlyFirstBatch() {
    int sectorBytes = disk.sectorBytes();
    int restBytes = disk.sizeOf(oldestSegment()) - (1 + Disk.MARK_SLOTS) * sectorBytes;
    return restBytes > 0
        && skipZeros(disk.readNow(oldestSegment(), sectorBytes, restBytes), 0) == restBytes;
  }

  private @Nullable BatchHeader searchForHeader() {
    for (long segment : segments) {
      byte[] bytes = disk.readNow(segment, 0, disk.sizeOf(segment));
      for (int offset = skipZeros(bytes, 0);
          offset < bytes.length;
          offset = skipZeros(bytes, offset + 1)) {
        if (saltAt(bytes, segment, offset) != null) {
          return BatchHeader.read(bytes, LogOffset.of(segment, offset), reader);
        }
      }
    }
    return null;
  }

  private void scanSegment(long segment, byte[] bytes, BatchHeader first, Checksum checksum) {
    int end = Math.min(bytes.length, first.segmentBytes());
    for (int offset = skipZeros(bytes, 0); offset < end; ) {
      Long found = saltAt(bytes, segment, offset);
      if (found != null && found == first.salt()) {
        ScannedBatch batch =
            ScannedBatch.read(bytes, LogOffset.of(segment, offset), checksum, reader);
        onFound(batch, checksum);
        offset = skipZeros(bytes, LogOffset.offset(batch.end()));
      } else {
        hasGarbageAtEnd = true;
        offset = skipZeros(bytes, offset + 1);
      }
    }
  }

  /**
   * Handles a batch. If its serial number is reused later, an earlier recovery discarded it, and it
   * proves nothing about the previous batch.
   */
  private void onFound(ScannedBatch batch, Checksum checksum) {
    if (newest != null && newest.serial() != batch.serial()) {
      onBatch(newest, checksum);
    }
    newest = batch;
    hasGarbageAtEnd = false;
  }

  private void onBatch(ScannedBatch next, Checksum checksum) {
    if (next.serial() <= judgedSerial) {
      return; // This batch is stale: the log later continued from an earlier point.
    }
    long syncedThrough = next.header().syncedThrough();
    if (latest == null) {
      boolean previousIsGone = LogOffset.segment(syncedThrough) < oldestSegment();
      judgedSerial = next.serial() - (previousIsGone ? 1 : 2);
    } else if (syncedThrough == latest.end()
        || (latest.isWhole() && next.serial() > latest.serial() + 1)) {
      accept(latest);
    }
    if (judgedSerial < next.serial() - 2) {
      reportBlindFlaw();
    }
    if (judgedSerial < next.serial() - 1) {
      flawsEnd = Math.max(flawsEnd, syncedThrough);
      salvage(next.manifest(), syncedThrough, checksum);
    }
    judgedSerial = next.serial() - 1;
    previous = latest;
    latest = next;
  }

  /**
   * Accepts a batch's frames if all are valid. Otherwise the batch is left for {@link #salvage}.
   */
  private void accept(ScannedBatch batch) {
    List<LogFrame> frames = batch.frames();
    if (frames == null) {
      return;
    }
    startManifest(LogOffset.offset(batch.position()));
    for (LogFrame frame : frames) {
      manifest.add(frame.key(), frame.length());
      listener.onFrame(frame, LogOffset.of(LogOffset.segment(batch.position()), frame.offset()));
    }
    judgedSerial = batch.serial();
    floor = batch.header().floor();
  }

  /** Reads a damaged batch frame by frame, using the manifest in the next batch. */
  private void salvage(byte @Nullable [] encoded, long end, Checksum checksum) {
    if (encoded == null || Arrays.equals(encoded, BatchManifest.UNKNOWN)) {
      reportBlindFlaw();
      return;
    }
    BatchManifest.Listing listing = BatchManifest.read(encoded);
    long start = LogOffset.of(LogOffset.segment(end), listing.batchOffset());
    if (latest == null && start > LogOffset.of(oldestSegment(), 0)) {
      reportBlindFlaw(); // No earlier serial shows it, but more than this batch is missing.
    }
    long framesBytes = listing.lines().stream().mapToLong(BatchManifest.Line::length).sum();
    if (framesBytes > LogOffset.offset(end)) {
      throw UnreadableLogException.impossible("a manifest");
    }
    long position = end - framesBytes;
    startManifest(listing.batchOffset());
    for (BatchManifest.Line line : listing.lines()) {
      var frame = new LogFrame(readIfThere(position, line.length()), 0);
      if (frame.isSound(checksum, position, frame.bytes().length)
          && frame.key() == line.key()
          && frame.length() == line.length()) {
        listener.onFrame(frame, position);
      } else {
        listener.onFlaw(line.key());
      }
      manifest.add(line.key(), line.length());
      position += line.length();
    }
  }

  private LogTail judgeLast(ScannedBatch last, FoundMarks marks) {
    BatchHeader header = last.header();
    if (last.isWhole()) {
      accept(last);
    }
    if (!last.isWhole() || hasGarbageAtEnd) {
      listener.onTornTail();
    }
    // A torn batch is never overwritten, because another crash could then supply exactly the bytes
    // that it lacked.
    long position = last.end();
    long sound = segmentAfterHoles(LogOffset.segment(position), header.segmentBytes());
    List<Long> unreadable = unreadableFrom(position, header.segmentBytes());
    long syncedThrough = last.isWhole() ? last.end() : header.syncedThrough();
    LongPredicate mayHoldEnd =
        each ->
            each >= LogOffset.segment(syncedThrough)
                && (each <= LogOffset.segment(last.position()) || !isBlank(each, 0));
    long foundSerial = judgedSerial;
    long endOfPrevious = syncedThrough;
    lastSynced = Math.max(foundSerial, marks.begun() - 1);
    List<Long> unreadableTail = unreadableFrom(syncedThrough, header.segmentBytes());
    if (!unreadableTail.isEmpty()) {
      // Only a loss of power can have torn them, and that also takes the boot mark.
      lastSynced = Math.max(lastSynced, disk.bootMark().batch() > 0 ? disk.bootMark().batch() : -1);
    }
    if (front.isPresent()) {
      replay =
          FrontReplay.read(
              front.get(), frontWriteOf(last), header, syncedThrough, foundSerial, reader);
    }
    boolean isLossProven = lastSynced > judgedSerial;
    boolean mayHidePair =
        !isLastWriteGivenUp
            && unreadable.size() > (last.isWhole() ? 1 : 0)
            && !marks.ruleOutTwoAfter(judgedSerial, mayHoldEnd)
            && mayHaveBatchFrom(position, header.segmentBytes());
    if (mayHidePair || (isLossProven && !unreadable.isEmpty())) {
      // The sectors may be readable again later, so no serial number in them may be used again.
      long resumed = LogOffset.of(Math.max(sound, segmentAfter(unreadable)), 0);
      reportBlindFlaw();
      judgedSerial = Math.max(judgedSerial + resumed - position, marks.begun());
      position = resumed;
    } else if (sound > LogOffset.segment(position) || isLossProven) {
      // The skipped serial number shows this flaw to later recoveries, which will see a different
      // tail.
      reportBlindFlaw();
      judgedSerial = Math.max(judgedSerial + 1, marks.begun());
      position = Math.max(position, LogOffset.of(sound, 0));
    } else if (!unreadableTail.isEmpty()
        && !isLastWriteGivenUp
        && !marks.ruleOutOneAfter(judgedSerial, mayHoldEnd)
        && (!last.isWhole() || mayHaveBatchFrom(position, header.segmentBytes()))) {
      WriteMarks.Listed listed =
          marks.listingOf(judgedSerial + 1, unreadableTail, disk.writeUnitBytes()).orElse(null);
      if (!replay.hasAllOfFirst(endOf(last, listed)) && reportLastWriteLost(listed)) {
        // The image must keep this segment's marks, and so the log leaves the segment.
        position =
            LogOffset.of(
                Math.max(segmentAfter(unreadableTail), LogOffset.segment(position) + 1), 0);
        endOfPrevious = listed == null ? syncedThrough : listed.end();
      }
    }
    boolean isEndLost = judgedSerial > foundSerial;
    if (isFrontLost(isEndLost)) {
      reportBlindFlaw();
      judgedSerial = Math.max(judgedSerial, foundSerial + 2);
      // An image that ends with its segment includes the front log.
      position = Math.max(position, LogOffset.of(LogOffset.segment(last.position()) + 1, 0));
      isEndLost = true;
    }
    long resumedAt = position;
    if (isEndLost) {
      flawsEnd = Long.MAX_VALUE;
    } else if (!replay.batches().isEmpty()) {
      endOfPrevious = acceptReplay();
      resumedAt = replayed.get(0).position();
      position = Math.max(position, endOfPrevious);
    }
    if (last.isWhole() && header.floor() < oldestSegment()) {
      flawsEnd = Math.max(flawsEnd, LogOffset.of(oldestSegment(), 0));
      listener.onHeadMissing();
    }
    spoiledAhead.addAll(unreadableFrom(resumedAt, header.segmentBytes()));
    return tail(header.salt(), header.segmentBytes(), position, endOfPrevious);
  }

  /** Returns where the unreadable last batch ends, if its mark or its header says so. */
  private static long endOf(ScannedBatch last, WriteMarks.@Nullable Listed listed) {
    return listed != null ? listed.end() : last.isWhole() ? LogOffset.NONE : last.end();
  }

  /** Returns the write of the front log that the last synced batch names, if any. */
  private long frontWriteOf(ScannedBatch last) {
    return !last.isWhole()
            && previous != null
            && previous.serial() == last.serial() - 1
            && previous.frontWrite() != ScannedBatch.LOST_NAME
        ? previous.frontWrite()
        : last.frontWrite();
  }

  /** If the end of the segments is lost, the loss of one batch has been reported, but no more. */
  private boolean isFrontLost(boolean isEndLost) {
    return replay.isLossProven()
        || (replay.hasBadSectors() && !isLastWriteGivenUp)
        || (isEndLost && replay.batches().size() > 1);
  }

  /**
   * Accepts the front log's batches, and returns their end. The first is written over the torn
   * batch, if there is one. That is safe, because nothing is acknowledged until it is synced.
   */
  private long acceptReplay() {
    long floorInSegments = floor;
    for (ScannedBatch batch : replay.batches()) {
      accept(batch);
      byte[] bytes = replay.read(batch.position(), batch.header().batchBytes());
      replayed.add(
          new BatchBuilder.Batch(
              batch.position(), bytes, batch.header(), manifest.toBytes(), Front.NO_WRITE));
    }
    floor = floorInSegments;
    lastSynced = judgedSerial;
    return replayed.get(replayed.size() - 1).end();
  }

  FrontReplay frontReplay() {
    return replay;
  }

  /**
   * Reports the ledgers of the unreadable last batch, or all if no mark lists them. The next batch
   * passes that on to later recoveries, by its manifest or by the serial numbers that it skips.
   *
   * @return false if the batch was empty, so that nothing is lost
   */
  private boolean reportLastWriteLost(WriteMarks.@Nullable Listed listed) {
    if (listed == null) {
      reportBlindFlaw();
      judgedSerial += 2;
      return true;
    }
    BatchManifest.Listing listing = BatchManifest.read(listed.manifest());
    if (listing.lines().isEmpty()) {
      return false;
    }
    startManifest(listing.batchOffset());
    for (BatchManifest.Line line : listing.lines()) {
      manifest.add(line.key(), line.length());
      listener.onFlaw(line.key());
    }
    judgedSerial++;
    return true;
  }

  /**
   * Returns false if every place at which the next batch can begin is readable and blank. That
   * batch was then never synced, and so no later one was begun.
   */
  private boolean mayHaveBatchFrom(long position, int segmentBytes) {
    long segment = LogOffset.segment(position);
    int offset = LogOffset.offset(position);
    // The process that wrote it may have had another write unit.
    return IntStream.iterate(
                disk.sectorBytes(), unit -> unit <= Disk.MAX_WRITE_UNIT_BYTES, unit -> 2 * unit)
            .map(unit -> offset + Math.floorMod(-offset, unit))
            .anyMatch(start -> start < segmentBytes && !isBlank(segment, start))
        || segments.stream().anyMatch(later -> later > segment && !isBlank(later, 0));
  }

  private boolean isBlank(long segment, int offset) {
    byte[] header = readIfThere(LogOffset.of(segment, offset), BatchHeader.BYTES);
    return skipZeros(header, 0) == header.length
        && !disk.unreadableSectors(segment).contains(offset);
  }

  /** Returns the positions of the unreadable sectors in which the log will continue. */
  List<Long> spoiledAhead() {
    return spoiledAhead;
  }

  /** Returns a test that reads the frame at a place, and says whether its payload is there. */
  LongPredicate soundFrames(long salt) {
    var checksum = new Checksum(salt);
    return place -> isSound(place, checksum);
  }

  private boolean isSound(long place, Checksum checksum) {
    long position = FrameLocation.position(place, oldestSegment());
    int length = FrameLocation.length(place);
    boolean isReplayed = !replayed.isEmpty() && position >= replayed.get(0).position();
    var frame =
        new LogFrame(isReplayed ? replay.read(position, length) : readIfThere(position, length), 0);
    return frame.isSound(checksum, position, frame.bytes().length)
        && frame.length() == length
        && !frame.kind().standsForDamage();
  }

  /** Returns a position after which nothing is lost. */
  long flawsEnd() {
    return flawsEnd;
  }

  /** Returns how many batches are known to have been synced, whether or not they were found. */
  long syncedBatches() {
    return lastSynced + 1;
  }

  /** Returns the format that the last batch names, or 11 if the log is older or empty. */
  int lastFormat() {
    return Math.max(newest == null ? 0 : newest.header().format(), Formats.FIRST_VERSIONED);
  }

  /** Returns the positions of the bad sectors from this one on, but for those of the marks. */
  List<Long> unreadableFrom(long position, int segmentBytes) {
    return segments.stream()
        .flatMap(each -> disk.unreadableSectors(each).stream().map(at -> LogOffset.of(each, at)))
        .filter(sector -> sector >= position && LogOffset.offset(sector) < segmentBytes)
        .toList();
  }

  private static long segmentAfter(List<Long> positions) {
    return positions.isEmpty() ? 0 : LogOffset.segment(positions.get(positions.size() - 1)) + 1;
  }

  /**
   * Returns the first segment, from this one on, after which no segment is missing or truncated.
   */
  private long segmentAfterHoles(long from, int segmentBytes) {
    long sound = from;
    for (long segment = from; segment < endSegment(); segment++) {
      if (!segments.contains(segment) || !WriteMarks.hasFullSize(disk, segment, segmentBytes)) {
        sound = segment + 1;
      }
    }
    return sound;
  }

  private LogTail tail(long salt, int segmentBytes, long position, long syncedThrough) {
    return new LogTail(
        salt,
        segmentBytes,
        oldestSegment(),
        endSegment(),
        position,
        judgedSerial + 1,
        syncedThrough,
        manifestIsKnown ? manifest.toBytes() : BatchManifest.UNKNOWN,
        floor,
        replayed);
  }

  private void startManifest(int batchOffset) {
    manifest.start(batchOffset);
    manifestIsKnown = true;
  }

  private void reportBlindFlaw() {
    manifestIsKnown = false;
    listener.onBlindFlaw();
  }

  private long oldestSegment() {
    return segments.isEmpty() ? 0 : segments.get(0);
  }

  private long endSegment() {
    return segments.isEmpty() ? 0 : segments.get(segments.size() - 1) + 1;
  }

  private byte[] readIfThere(long position, int length) {
    long segment = LogOffset.segment(position);
    int offset = LogOffset.offset(position);
    return segments.contains(segment) && offset + length <= disk.sizeOf(segment)
        ? disk.readNow(segment, offset, length)
        : LedgerOperation.NO_PAYLOAD;
  }

  private static @Nullable Long saltAt(byte[] bytes, long segment, int offset) {
    return BatchHeader.saltAt(bytes, offset, LogOffset.of(segment, offset));
  }

  private static int skipZeros(byte[] bytes, int from) {
    if (from >= bytes.length || bytes[from] != 0) {
      return from;
    }
    // The zeros end where a byte first differs from the next. The JVM vectorises this search.
    int last = Arrays.mismatch(bytes, from, bytes.length - 1, bytes, from + 1, bytes.length);
    return last < 0 ? bytes.length : from + last + 1;
  }
}
