package tessera.log;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.log.LedgerOperation.Kind;

/**
 * Serialises changes into frames, frames into batches, and batches into segments. A frame gets its
 * final position at once, even if its segment has yet to be created, so nothing is patched when the
 * batch is written.
 *
 * <p>Each batch starts in a new sector. A power loss may destroy every sector that is being
 * written, and could otherwise destroy the end of the previous batch, which was acknowledged.
 */
final class BatchBuilder {
  /** One write, which fills the first bytes of its buffer, and the manifest of its own frames. */
  record Batch(long position, byte[] buffer, BatchHeader header, byte[] manifest) {
    int length() {
      return header.batchBytes();
    }

    long end() {
      return position + length();
    }
  }

  private final IntSupplier format;
  private final long salt;
  private final Checksum checksum;
  private final int segmentBytes;
  private final int sectorBytes;
  private final int maxFramesBytes;
  private final LongSupplier oldestPinned;
  private final Consumer<Batch> onClosed;
  private final BatchManifest manifest = new BatchManifest();
  private byte[] buffer = new byte[BatchHeader.BYTES];

  /** The buffer of the last synced batch. One is enough, since one write is in flight at a time. */
  private byte @Nullable [] spare;

  private byte[] previousManifest;
  private long previousEnd;
  private long serial;
  private long position;
  private int size;
  private int limit;
  private int framesDigest;
  private long changeStart = LogOffset.NONE;
  private boolean inChange;

  BatchBuilder(
      LogTail tail,
      int sectorBytes,
      int batchBytes,
      LongSupplier oldestPinned,
      IntSupplier format,
      Consumer<Batch> onClosed) {
    this.salt = tail.salt();
    this.checksum = new Checksum(salt);
    this.segmentBytes = tail.segmentBytes();
    this.sectorBytes = sectorBytes;
    this.maxFramesBytes = Math.min(batchBytes, segmentBytes / 4);
    this.format = format;
    this.oldestPinned = oldestPinned;
    this.onClosed = onClosed;
    this.previousManifest = tail.manifest();
    this.previousEnd = tail.syncedThrough();
    this.serial = tail.serial();
    this.position = nextSector(tail.position());
  }

  /**
   * Adds one operation, and returns the locations of its frames.
   *
   * @param bounds whether it {@link LogFrame#OPENS} its change, {@link LogFrame#CLOSES} it, or both
   */
  long[] add(long key, Kind kind, int bounds, long index, byte[] payload, int length) {
    long[] places = new long[1];
    int flags = bounds & LogFrame.OPENS;
    for (int from = 0; ; flags = 0) {
      int left = length - from;
      if (room() < Math.min(left, smallestPiece(maxFramesBytes))) {
        startBatch();
      }
      int piece = Math.min(left, room());
      flags |= piece < left ? LogFrame.CONTINUES : bounds & LogFrame.CLOSES;
      reserve(LogFrame.HEADER_BYTES + piece);
      System.arraycopy(payload, from, buffer, size + LogFrame.HEADER_BYTES, piece);
      places[places.length - 1] = addFrame(key, kind, flags, index, LogFrame.HEADER_BYTES + piece);
      if (piece == left) {
        return places;
      }
      from += piece;
      places = Arrays.copyOf(places, places.length + 1);
    }
  }

  private long addFrame(long key, Kind kind, int flags, long index, int length) {
    long at = end();
    var frame = new LogFrame(buffer, size);
    frame.complete(checksum, at, length, key, kind, flags, index);
    framesDigest = Checksum.fold(framesDigest, frame.checksum());
    manifest.add(key, length);
    size += length;
    if (frame.has(LogFrame.OPENS)) {
      changeStart = at;
    }
    inChange = !frame.has(LogFrame.CLOSES);
    return FrameLocation.of(at, length);
  }

  /**
   * Returns about how much the headers and the padding add to a payload that takes many batches.
   */
  long overheadOf(long payloadBytes) {
    return payloadBytes / maxFramesBytes * (sectorBytes + 2L * BatchHeader.BYTES);
  }

  /** Payloads up to this size are never split. */
  static int smallestPiece(int batchBytes) {
    return batchBytes / 4;
  }

  private int room() {
    return limit - size - LogFrame.HEADER_BYTES;
  }

  private void startBatch() {
    if (size > 0) {
      close();
    }
    int prefix = BatchHeader.BYTES + previousManifest.length;
    if (LogOffset.offset(position) + prefix + LogFrame.HEADER_BYTES + smallestPiece(maxFramesBytes)
        > segmentBytes) {
      position = LogOffset.of(LogOffset.segment(position) + 1, 0);
    }
    manifest.start(LogOffset.offset(position));
    reserve(prefix);
    System.arraycopy(previousManifest, 0, buffer, BatchHeader.BYTES, previousManifest.length);
    size = prefix;
    limit = Math.min(prefix + maxFramesBytes, segmentBytes - LogOffset.offset(position));
  }

  /**
   * Closes the open batch and passes it to the writer. If none is open, it passes an empty batch.
   */
  void close() {
    if (size == 0) {
      startBatch();
    }
    // A base pins its segment only once it is complete, so its start must be kept until then.
    long floor =
        Math.min(oldestPinned.getAsLong(), LogOffset.segment(inChange ? changeStart : position));
    var header =
        new BatchHeader(
            format.getAsInt(),
            salt,
            segmentBytes,
            serial++,
            previousEnd,
            floor,
            previousManifest.length,
            checksum.of(position, previousManifest, 0, previousManifest.length),
            size - BatchHeader.BYTES - previousManifest.length,
            framesDigest);
    header.write(buffer, position);
    var batch = new Batch(position, buffer, header, manifest.toBytes());
    buffer = spare != null ? spare : new byte[size];
    spare = null;
    position = nextSector(batch.end());
    previousEnd = batch.end();
    previousManifest = batch.manifest();
    size = 0;
    limit = 0;
    framesDigest = 0;
    onClosed.accept(batch);
  }

  /** Takes back the buffer of a batch that the disk no longer reads. */
  void recycle(Batch synced) {
    spare = synced.buffer();
  }

  /**
   * Rounds up to a sector boundary. The padding is never written, and recovery skips whatever lies
   * between two batches.
   */
  private long nextSector(long end) {
    int padding = Math.floorMod(-LogOffset.offset(end), sectorBytes);
    return end + Math.min(padding, segmentBytes - LogOffset.offset(end));
  }

  private void reserve(int bytes) {
    if (buffer.length - size < bytes) {
      buffer = Arrays.copyOf(buffer, Encoder.grownLength(buffer.length, size, bytes, 0));
    }
  }

  /** Returns the serial number of the open batch, or of the next batch if none is open. */
  long serial() {
    return serial;
  }

  int openBytes() {
    return size;
  }

  long end() {
    return position + size;
  }

  /** The position of the latest change. */
  long changeStart() {
    return changeStart;
  }

  byte[] copyFromOpenBatch(long from, int length) {
    int offset = (int) (from - position);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }
}
