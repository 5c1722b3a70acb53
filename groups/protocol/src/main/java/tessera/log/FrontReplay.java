package tessera.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.base.Build;
import tessera.runtime.Disk;
import tessera.runtime.Front;

/**
 * What the {@link FrontLog} has of the batches that follow the last sound one in a log's segments.
 *
 * <p>That batch names a write, and the writes from there on must be there without a gap. They take
 * turns in two files, so a file that is blank, missing or older leaves one. As in the segments,
 * only the very last write can be destroyed unnoticed, and only if the power was lost too. Bad
 * sectors matter only where a write is needed, or where a later one may lie.
 */
final class FrontReplay {
  /** A process makes fewer writes, and the serial numbers of two processes lie further apart. */
  private static final long PROCESS_WRITES = 1L << 40;

  /** The files hold fewer writes. */
  private static final long RING_WRITES = 1L << 20;

  private final Map<Long, byte[]> segments = new HashMap<>();
  private final TreeSet<Long> positions = new TreeSet<>();
  private final List<ScannedBatch> batches = new ArrayList<>();
  private boolean isLossProven;
  private boolean hasBadSectors;
  private boolean mayHideWrite;
  private boolean areFilesMissing;

  /** Returns the replay for a log that needs nothing from the front log. */
  static FrontReplay empty() {
    return new FrontReplay();
  }

  /**
   * Reads the front log's files.
   *
   * @param named the write that the log names
   * @param log any header of the log
   * @param end the end of the log's last sound batch
   * @param serial that batch's serial number
   */
  static FrontReplay read(
      Disk files, long named, BatchHeader log, long end, long serial, Build reader) {
    var replay = new FrontReplay();
    if (named != Front.NO_WRITE) {
      replay.isLossProven =
          !replay.assemble(files, named, log, end) || !replay.parse(log, end, serial, reader);
      replay.areFilesMissing = files.segments().isEmpty();
      replay.hasBadSectors =
          replay.isLossProven
              ? files.segments().stream().anyMatch(it -> !files.unreadableSectors(it).isEmpty())
              : replay.mayHideWrite;
    }
    return replay;
  }

  /** Returns false if a write is missing that was synced. */
  private boolean assemble(Disk files, long named, BatchHeader log, long end) {
    if (named == ScannedBatch.LOST_NAME) {
      return false;
    }
    NavigableMap<Long, FrontWrite> writes = writesFrom(files, named);
    long next = named;
    for (; writes.containsKey(next); next++) {
      Optional<ByteBuffer> body = writes.get(next).readBody(files);
      if (body.isEmpty()) {
        break;
      }
      FrontPiece.assemble(body.get(), log.salt(), at -> segmentOf(at, end, log.segmentBytes()));
    }
    long marked = files.bootMark().batch();
    if (marked >= next && marked - next < PROCESS_WRITES) {
      return false;
    }
    // The mark moves before a write is acknowledged, so nothing after it is needed.
    mayHideWrite =
        (marked < named || marked >= next)
            && (mayBeUnreadable(files, writes, next) || mayBeUnreadable(files, writes, next + 1));
    // The named write and its successor were both synced, and lie in different files.
    return next >= named + FrontLog.FILES && writes.higherKey(next) == null;
  }

  /** Returns whether a bad sector lies within this write, or at a place where it may begin. */
  private static boolean mayBeUnreadable(Disk files, Map<Long, FrontWrite> writes, long serial) {
    FrontWrite found = writes.get(serial);
    if (found != null) {
      return files.unreadableSectors(found.file()).stream()
          .anyMatch(sector -> sector >= found.offset() && sector < found.end());
    }
    FrontWrite before = writes.get(serial - FrontLog.FILES);
    if (before == null) {
      return true;
    }
    // The process that wrote them may have had another write unit, which divides their offsets.
    int offsets = writes.values().stream().mapToInt(FrontWrite::offset).reduce(0, (a, b) -> a | b);
    int size = files.sizeOf(before.file());
    return IntStream.iterate(
            files.sectorBytes(),
            unit -> unit <= Disk.MAX_WRITE_UNIT_BYTES && offsets % unit == 0,
            unit -> 2 * unit)
        .map(unit -> FrontLog.startAfter(before.end(), size, unit))
        .anyMatch(files.unreadableSectors(before.file())::contains);
  }

  private static NavigableMap<Long, FrontWrite> writesFrom(Disk files, long named) {
    var writes = new TreeMap<Long, FrontWrite>();
    for (long file : files.segments()) {
      int size = files.sizeOf(file);
      for (int offset = 0; offset < size; offset += files.sectorBytes()) {
        FrontWrite.at(files, file, offset)
            .filter(write -> write.serial() >= named && write.serial() - named < RING_WRITES)
            .ifPresent(write -> writes.put(write.serial(), write));
      }
    }
    return writes;
  }

  private byte[] segmentOf(long position, long end, int segmentBytes) {
    if (position < end) {
      return LedgerOperation.NO_PAYLOAD;
    }
    positions.add(position);
    return segments.computeIfAbsent(LogOffset.segment(position), unused -> new byte[segmentBytes]);
  }

  /** Returns false unless the batches are whole and continue the log, which has then lost one. */
  private boolean parse(BatchHeader log, long end, long serial, Build reader) {
    var checksum = new Checksum(log.salt());
    for (long position : positions) {
      byte[] segment = segmentAt(position);
      if (BatchHeader.saltAt(segment, LogOffset.offset(position), position) == null) {
        return false;
      }
      ScannedBatch batch = ScannedBatch.read(segment, position, checksum, reader);
      if (!batch.isWhole() || batch.serial() != ++serial || batch.header().syncedThrough() != end) {
        return false;
      }
      batches.add(batch);
      end = batch.end();
    }
    return true;
  }

  private byte[] segmentAt(long position) {
    return segments.getOrDefault(LogOffset.segment(position), LedgerOperation.NO_PAYLOAD);
  }

  /** Returns whether something is missing that was synced. */
  boolean isLossProven() {
    return isLossProven;
  }

  /** Returns whether a last write may be hidden, and a later start may find more. */
  boolean hasBadSectors() {
    return hasBadSectors;
  }

  /** Returns whether the files are needed and all gone, so that somebody may put them back. */
  boolean areFilesMissing() {
    return areFilesMissing;
  }

  /** Returns whether the first batch is here as it was closed, with this end if that is known. */
  boolean hasAllOfFirst(long end) {
    return batches.size() > 1 || (batches.size() == 1 && batches.get(0).end() == end);
  }

  List<ScannedBatch> batches() {
    return batches;
  }

  /** Returns bytes of those batches. */
  byte[] read(long position, int length) {
    byte[] segment = segmentAt(position);
    int offset = LogOffset.offset(position);
    return offset + length <= segment.length
        ? Arrays.copyOfRange(segment, offset, offset + length)
        : LedgerOperation.NO_PAYLOAD;
  }
}
