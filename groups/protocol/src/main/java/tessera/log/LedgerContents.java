package tessera.log;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;

/**
 * The in-memory content of a ledger: its latest base (see {@link StoredLedger}) and the changes
 * since. Both normal operation and recovery build it with {@link #apply}, so they cannot interpret
 * a change differently.
 */
final class LedgerContents {
  /**
   * The space that a base may take beyond its frames, if it is alone in a batch that is then
   * sealed. Padding is not counted, because the {@link SegmentReclaimer} moves enough small bases
   * at a time to fill a sector.
   */
  static final int BASE_OVERHEAD_BYTES = 2 * BatchHeader.BYTES;

  private static final long NOTHING_LOST = -1;

  private final RecordIndex records = new RecordIndex();
  private byte @Nullable [] state;
  private long @Nullable [] checkpoint;
  private long checkpointIndex;
  private @Nullable CheckpointPieces pieces;

  /** The pieces that the open base has adopted. */
  private @Nullable CheckpointPieces adopted;

  /** The index of the first record of a copy that is lost, or that of its checkpoint if that is. */
  private long firstLost = NOTHING_LOST;

  private boolean damaged;
  private long basePosition = LogOffset.NONE;
  private long baseBytes;
  private long bytesAfterBase;
  private boolean inBase;

  void apply(LedgerOperation part, long changePosition) {
    switch (part.kind()) {
      case ERASE -> {
        records.clear();
        openBase(changePosition);
      }
      case REBASE -> {
        adopted = part.index() > 0 ? pieces : null;
        openBase(adopted == null ? changePosition : adopted.firstPosition());
        if (adopted != null) {
          checkpoint = adopted.placesOfFirst(adopted.count());
          countInBase(checkpoint);
        }
      }
      case PIECE, LOST_PIECE -> onPiece(part, changePosition);
      case STATE -> {
        state = part.payload();
        damaged = false;
      }
      case CHECKPOINT -> {
        checkpoint =
            checkpoint == null
                ? part.places()
                : LongStream.concat(Arrays.stream(checkpoint), Arrays.stream(part.places()))
                    .toArray();
        checkpointIndex = part.index();
        records.endAt(checkpointIndex);
      }
      case RECORD -> records.put(part.index(), part.places());
      case DAMAGED, RESUME -> damaged = true;
      case CARRIED -> onCarried(part);
      case TAKEN_OVER -> {} // The caller, who knows the other ledger, calls takeOver.
      case REFERENCES -> {
        var references = FrameReferences.decode(part.payload(), changePosition);
        checkpoint = references.places();
        checkpointIndex = part.index();
        basePosition = references.firstPosition();
        countInBase(checkpoint);
      }
      case END -> {
        inBase = false;
        adopted = null;
      }
    }
    if (inBase) {
      countInBase(part.places());
    } else if (part.kind() == LedgerOperation.Kind.RECORD) {
      bytesAfterBase += FrameLocation.bytes(part.places());
    }
  }

  int prefetch(int depth) {
    return depth == 0
        ? (int) checkpointIndex + Prefetch.field(checkpoint)
        : records.prefetch(depth - 1);
  }

  private void countInBase(long[] places) {
    baseBytes += FrameLocation.bytes(places);
  }

  private void onCarried(LedgerOperation part) {
    int checkpointPieces =
        part.payload().length == Integer.BYTES ? ByteBuffer.wrap(part.payload()).getInt() : -1;
    if (adopted == null || checkpointPieces < 0 || checkpointPieces > adopted.count()) {
      throw UnreadableLogException.impossible("a copy of a ledger");
    }
    checkpoint = checkpointPieces == 0 ? null : adopted.placesOfFirst(checkpointPieces);
    checkpointIndex = part.index();
    records.endAt(checkpointIndex);
    for (int piece = checkpointPieces; piece < adopted.count(); piece++) {
      records.put(checkpointIndex + 1 + piece - checkpointPieces, adopted.placesOf(piece));
    }
    if (adopted.soundCount() < adopted.count()) {
      firstLost = checkpointIndex + Math.max(0, adopted.soundCount() - checkpointPieces + 1);
    }
  }

  /** Drops everything from the first lost piece of a copy on, and returns whether there is one. */
  boolean endAtLostPiece() {
    if (firstLost == NOTHING_LOST) {
      return false;
    }
    if (firstLost > checkpointIndex) {
      records.endAt(firstLost - 1);
    } else {
      checkpoint = null;
      checkpointIndex = 0;
      records.clear();
    }
    firstLost = NOTHING_LOST;
    return true;
  }

  /** Adds another ledger's checkpoint and later records to the open base, where they lie. */
  void takeOver(LedgerContents source) {
    basePosition = source.basePosition;
    checkpoint = source.checkpoint;
    checkpointIndex = source.checkpointIndex;
    if (checkpoint != null) {
      countInBase(checkpoint);
    }
    for (long index = checkpointIndex + 1; source.records.has(index); index++) {
      long[] places = source.records.placesOf(index);
      records.put(index, places);
      countInBase(places);
    }
  }

  private void onPiece(LedgerOperation piece, long position) {
    if (piece.index() == 0) {
      pieces = new CheckpointPieces(position);
    }
    if (pieces != null && piece.index() == pieces.count()) {
      pieces.add(piece.places(), piece.kind() == LedgerOperation.Kind.LOST_PIECE);
    } else {
      dropPieces();
    }
  }

  /** Returns how many pieces the next base could adopt. */
  int pieceCount() {
    return pieces == null ? 0 : pieces.count();
  }

  long[] placesOfPiece(int number) {
    return requireNonNull(pieces).placesOf(number);
  }

  void dropPieces() {
    pieces = null;
  }

  private void openBase(long position) {
    state = null;
    checkpoint = null;
    checkpointIndex = 0;
    pieces = null;
    firstLost = NOTHING_LOST;
    damaged = false;
    basePosition = position;
    baseBytes = BASE_OVERHEAD_BYTES + LogFrame.HEADER_BYTES;
    bytesAfterBase = 0;
    inBase = true;
  }

  RecordIndex records() {
    return records;
  }

  byte @Nullable [] state() {
    return state;
  }

  long @Nullable [] checkpoint() {
    return checkpoint;
  }

  long checkpointIndex() {
    return checkpointIndex;
  }

  boolean isDamaged() {
    return damaged;
  }

  void markDamaged() {
    damaged = true;
  }

  long basePosition() {
    return basePosition;
  }

  /** Returns the size of the latest base, which is the best estimate of the size of the next. */
  long baseBytes() {
    return baseBytes;
  }

  /** Counts the frames of the checkpoint, and one for each record after it. */
  long frames() {
    long later = records.isEmpty() ? 0 : records.last() - checkpointIndex;
    return (checkpoint == null ? 0 : checkpoint.length) + later;
  }

  /** Returns the size of the records that were appended since the latest base. */
  long bytesAfterBase() {
    return bytesAfterBase;
  }
}
