package tessera.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.log.LedgerOperation.Kind;
import tessera.runtime.Front;

/**
 * Serialises changes into frames, frames into batches, and batches into segments. A frame gets its
 * final position at once, even if its segment has yet to be created, so nothing is patched when the
 * batch is written.
 *
 * <p>Each batch starts in a new sector. A power loss may destroy every sector that is being
 * written, and could otherwise destroy the end of the previous batch, which was acknowledged.
 */
final class BatchBuilder {
  /**
   * One write, which fills the first bytes of its buffer, and the manifest of its own frames.
   *
   * @param frontWrite the write of the front log that it names, if any
   */
  record Batch(long position, byte[] buffer, BatchHeader header, byte[] manifest, long frontWrite) {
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
  private final LongSupplier frontWrites;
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
  private long frontWrite;
  private int manifestBytes;
  private int manifestChecksum;
  private long changeStart = LogOffset.NONE;
  private boolean inChange;

  BatchBuilder(
      LogTail tail,
      int sectorBytes,
      int batchBytes,
      LongSupplier oldestPinned,
      IntSupplier format,
      LongSupplier frontWrites,
      Consumer<Batch> onClosed) {
    this.salt = tail.salt();
    this.checksum = new Checksum(salt);
    this.segmentBytes = tail.segmentBytes();
    this.sectorBytes = sectorBytes;
    this.maxFramesBytes = Math.min(batchBytes, segmentBytes / 4);
    this.format = format;
    this.oldestPinned = oldestPinned;
    this.frontWrites = frontWrites;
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
        if (size > 0) {
          close();
        }
        startBatch(frontWrites.getAsLong());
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

  private void startBatch(long frontWrite) {
    this.frontWrite = frontWrite;
    manifestBytes = previousManifest.length + (frontWrite == Front.NO_WRITE ? 0 : Long.BYTES);
    int prefix = BatchHeader.BYTES + manifestBytes;
    if (LogOffset.offset(position) + prefix + LogFrame.HEADER_BYTES + smallestPiece(maxFramesBytes)
        > segmentBytes) {
      position = LogOffset.of(LogOffset.segment(position) + 1, 0);
    }
    manifest.start(LogOffset.offset(position));
    reserve(prefix);
    System.arraycopy(previousManifest, 0, buffer, BatchHeader.BYTES, previousManifest.length);
    if (frontWrite != Front.NO_WRITE) {
      ByteBuffer.wrap(buffer).putLong(prefix - Long.BYTES, frontWrite);
    }
    manifestChecksum = checksum.of(position, buffer, BatchHeader.BYTES, manifestBytes);
    size = prefix;
    limit = Math.min(prefix + maxFramesBytes, segmentBytes - LogOffset.offset(position));
  }

  /**
   * Closes the open batch and passes it to the writer. If none is open, it passes an empty batch.
   */
  void close() {
    if (size == 0) {
      startBatch(Front.NO_WRITE);
    }
    var batch = new Batch(position, buffer, writeHeader(), manifest.toBytes(), frontWrite);
    serial++;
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

  /** Gives the open batch the header with which it would end here. */
  private BatchHeader writeHeader() {
    // A base pins its segment only once it is complete, so its start must be kept until then.
    long floor =
        Math.min(oldestPinned.getAsLong(), LogOffset.segment(inChange ? changeStart : position));
    var header =
        new BatchHeader(
            format.getAsInt(),
            salt,
            segmentBytes,
            serial,
            previousEnd,
            floor,
            manifestBytes,
            manifestChecksum,
            size - BatchHeader.BYTES - manifestBytes,
            framesDigest,
            frontWrite != Front.NO_WRITE);
    header.write(buffer, position);
    return header;
  }

  /** Returns the size of the open batch's {@link FrontPiece} after a position. */
  int pieceBytes(long after) {
    return FrontPiece.bytes(position, size, after);
  }

  void writePiece(ByteBuffer out, long after) {
    if (pieceBytes(after) > 0) {
      writeHeader();
      FrontPiece.write(out, salt, position, buffer, size, after);
    }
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
