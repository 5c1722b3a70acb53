package tessera.log;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  /**
   * What can be moved by itself: a record after the checkpoint, or one of the checkpoint's frames,
   * which has the checkpoint's index. Items are numbered from the checkpoint's first frame.
   */
  static final class Item {
    private final long index;
    private final long[] places;

    private Item(long index, long... places) {
      this.index = index;
      this.places = places;
    }

    long[] places() {
      return places;
    }
  }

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

  /** Where the {@link FrameList} is that the content depends on, if there is one. */
  private long listPosition = LogOffset.NONE;

  private boolean wasEverListed;
  private long placesVersion = LogOffset.NONE;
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
      case LISTED -> onListed(part, changePosition);
      case MOVED, LOST_MOVE -> onMoved(part, changePosition);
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

  private void onListed(LedgerOperation part, long position) {
    FrameList list = FrameList.decode(part.payload());
    listPosition = position;
    wasEverListed = true;
    checkpoint = list.checkpoint();
    checkpointIndex = part.index();
    if (checkpoint != null) {
      countInBase(checkpoint);
    }
    records.endAt(checkpointIndex);
    long index = checkpointIndex;
    for (long[] places : list.records()) {
      records.put(++index, places);
      bytesAfterBase += FrameLocation.bytes(places);
    }
  }

  private void onMoved(LedgerOperation part, long position) {
    if (!isListed()) {
      return; // Its list was reclaimed after a later base.
    }
    placesVersion = position;
    if (checkpoint != null && part.index() < checkpoint.length) {
      int at = (int) part.index();
      checkpoint =
          Stream.of(
                  Arrays.copyOf(checkpoint, at),
                  part.places(),
                  Arrays.copyOfRange(checkpoint, at + 1, checkpoint.length))
              .flatMapToLong(Arrays::stream)
              .toArray();
      return;
    }
    long index = checkpointIndex + 1 + part.index() - checkpointFrames();
    if (!records.has(index)) {
      throw UnreadableLogException.impossible("a moved record");
    }
    records.move(index, part.places());
  }

  /** Returns the items whose frames pass the test, in order. */
  List<Item> items(Predicate<long[]> isWanted) {
    var items = new ArrayList<Item>();
    for (int i = 0; checkpoint != null && i < checkpoint.length; i++) {
      if (isWanted.test(new long[] {checkpoint[i]})) {
        items.add(new Item(checkpointIndex, checkpoint[i]));
      }
    }
    for (long index = checkpointIndex + 1; records.has(index); index++) {
      if (isWanted.test(records.placesOf(index))) {
        items.add(new Item(index, records.placesOf(index)));
      }
    }
    return items;
  }

  /** Returns the item's number, or -1 if a list no longer has it in the same place. */
  long numberOf(Item item) {
    if (!isListed()) {
      return -1;
    }
    if (item.index > checkpointIndex) {
      boolean isThere =
          records.has(item.index) && records.placesOf(item.index)[0] == item.places[0];
      return isThere ? checkpointFrames() + item.index - checkpointIndex - 1 : -1;
    }
    for (int i = 0; checkpoint != null && i < checkpoint.length; i++) {
      if (checkpoint[i] == item.places[0]) {
        return i;
      }
    }
    return -1;
  }

  boolean isListed() {
    return listPosition != LogOffset.NONE;
  }

  long listPosition() {
    return listPosition;
  }

  /** Lets a listed base begin at its oldest frame. This visits all frames. */
  void findBasePosition(long oldestSegment) {
    if (isListed()) {
      basePosition = listPosition;
      for (Item item : items(places -> true)) {
        basePosition =
            Math.min(basePosition, FrameLocation.position(item.places[0], oldestSegment));
      }
    }
  }

  /**
   * Drops all from the first listed item that is lost, and returns whether there is one. Listed
   * records that have become history are dropped up to the last that is lost.
   */
  boolean endAtLostItem(Predicate<long[]> isLost) {
    for (long index = checkpointIndex; wasEverListed && records.has(index); index--) {
      if (isLost.test(records.placesOf(index))) {
        records.startAt(index + 1);
      }
    }
    if (isListed()) {
      items(isLost).stream().findFirst().ifPresent(item -> firstLost = item.index);
    }
    return endAtLostPiece();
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
    listPosition = source.listPosition;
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
    if (isListed()) {
      records.dropUnordered(); // Those that become history are reclaimed from the first on.
    }
    listPosition = LogOffset.NONE;
    placesVersion = position;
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
    return checkpointFrames() + later;
  }

  private int checkpointFrames() {
    return checkpoint == null ? 0 : checkpoint.length;
  }

  /** Writes a base that moves no frame, so that readers may go on where they are. */
  void keepingPlaces(Runnable writeBase) {
    long version = placesVersion;
    writeBase.run();
    placesVersion = version;
  }

  /** Returns a number that changes with any other base, and whenever a frame is moved. */
  long placesVersion() {
    return placesVersion;
  }

  /** Returns the size of the records that were appended since the latest base. */
  long bytesAfterBase() {
    return bytesAfterBase;
  }
}
