package tessera.log;

import static tessera.base.Invariants.invariant;
import static tessera.log.LedgerOperation.NO_PAYLOAD;
import static tessera.log.LogFrame.CLOSES;
import static tessera.log.LogFrame.OPENS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Prefetch;
import tessera.log.LedgerContents.Item;
import tessera.log.LedgerOperation.Kind;
import tessera.log.Log.Namespace;

/**
 * The implementation of {@link Ledger}, which translates its methods into changes in the log.
 *
 * <p>A ledger's first change, and each checkpoint, is a <em>base</em>: a self-contained copy of
 * everything that the ledger must keep, including its state. Nothing before the latest base is
 * needed, and damage before it does not matter. A base whose checkpoint was written in pieces
 * begins at the first piece, and one that uses another ledger's frames begins at the first of them.
 */
final class StoredLedger implements Ledger {
  private static final int REPLAY_BYTES = 1 << 20;

  private final long key;
  private final LedgerContents contents;
  private final GroupCommitWriter writer;
  private final LogReader reader;
  private final LedgerCarrier carrier;
  private final SegmentPins pins;
  private final SegmentAllocator segments;
  private @Nullable Runnable checkpointer;
  private @Nullable Runnable rewriter;
  private @Nullable BooleanSupplier shrinker;
  private boolean isDivisible;
  private boolean hasFailedToMove;
  private LedgerCarrier.@Nullable Copy copy;
  private boolean hasOwnersPieces;

  /**
   * The log's oldest segment at the time when reclaimed records were last dropped from the index.
   */
  private long oldestSegment;

  // SegmentPins keeps these here, since a look-up would cost each survey several cache misses.
  long pinnedSegment = SegmentPins.NONE;
  long pinnedBytes;

  StoredLedger(
      long key,
      LedgerContents contents,
      GroupCommitWriter writer,
      LogReader reader,
      LedgerCarrier carrier,
      SegmentPins pins,
      SegmentAllocator segments) {
    this.key = key;
    this.contents = contents;
    this.writer = writer;
    this.reader = reader;
    this.carrier = carrier;
    this.pins = pins;
    this.segments = segments;
    this.oldestSegment = segments.oldest();
  }

  @Override
  public boolean wasDamaged() {
    return contents.isDamaged();
  }

  @Override
  public byte @Nullable [] state() {
    return contents.state();
  }

  @Override
  public void putState(byte[] state) {
    if (needsCheckpointToMove()) {
      write(Kind.STATE, OPENS | CLOSES, 0, state);
    } else {
      writeBareBase(state, false);
    }
  }

  @Override
  public long firstIndex() {
    forgetReclaimed();
    return contents.records().isEmpty() ? lastIndex() + 1 : contents.records().first();
  }

  @Override
  public long lastIndex() {
    if (isHistory()) {
      forgetReclaimed(); // In other ledgers, the last record is pinned.
    }
    return contents.records().isEmpty() ? contents.checkpointIndex() : contents.records().last();
  }

  @Override
  public long segmentOf(long index) {
    forgetReclaimed();
    return contents.records().has(index)
        ? LogOffset.segment(
            FrameLocation.position(contents.records().placesOf(index)[0], segments.oldest()))
        : Long.MAX_VALUE;
  }

  @Override
  public int prefetch(int depth) {
    return depth == 0 ? (int) key + Prefetch.field(copy) : contents.prefetch(depth - 1);
  }

  @Override
  public void append(long index, byte[] record) {
    append(index, record, record.length);
  }

  @Override
  public void append(long index, Encoder record) {
    append(index, record.buffer(), record.size());
  }

  private void append(long index, byte[] record, int length) {
    if (!isHistory()) {
      invariant(index > contents.checkpointIndex(), "a record goes after the checkpoint");
      invariant(index <= lastIndex() + 1, "records leave no gap");
      if (copy != null && index <= lastIndex()) {
        cancelCopy();
      }
    }
    if (isHistory() || needsCheckpointToMove()) {
      write(Kind.RECORD, OPENS | CLOSES, index, record, length);
    } else {
      openBase(Kind.ERASE, state(), wasDamaged());
      write(Kind.RECORD, 0, index, record, length);
      closeBase();
    }
  }

  @Override
  public void checkpoint(long index, byte[] checkpoint, List<byte[]> recordsAfter) {
    writeCheckpoint(Kind.REBASE, index, checkpoint, recordsAfter);
  }

  @Override
  public void writePiece(int number, byte[] piece) {
    invariant(needsCheckpointToMove(), "an earlier base keeps the pieces from being reclaimed");
    invariant(
        number == 0 || (hasOwnersPieces && number == contents.pieceCount()), "pieces leave no gap");
    cancelCopy();
    hasOwnersPieces = true;
    write(Kind.PIECE, OPENS | CLOSES, number, piece);
  }

  @Override
  public void completeCheckpoint(long index, byte[] lastPiece, List<byte[]> recordsAfter) {
    invariant(
        hasOwnersPieces && contents.pieceCount() > 0,
        "no other checkpoint has discarded the pieces");
    openBase(Kind.REBASE, contents.pieceCount(), state(), wasDamaged());
    write(Kind.CHECKPOINT, 0, index, lastPiece);
    closeBase(index, recordsAfter);
  }

  @Override
  public void replace(long index, byte[] checkpoint, List<byte[]> recordsAfter) {
    writeCheckpoint(Kind.ERASE, index, checkpoint, recordsAfter);
  }

  @Override
  public void erase() {
    openBase(Kind.ERASE, null, false);
    closeBase();
  }

  @Override
  public void onCheckpointWanted(@Nullable Runnable checkpointer) {
    this.checkpointer = checkpointer;
    isDivisible = false;
  }

  @Override
  public void onRewriteWanted(@Nullable Runnable rewriter) {
    this.rewriter = rewriter;
  }

  @Override
  public void onDivisionWanted(Runnable divider) {
    checkpointer = divider;
    isDivisible = true;
    if (contents.isListed()) {
      updatePin();
    }
  }

  @Override
  public void onShrinkWanted(@Nullable BooleanSupplier shrinker) {
    this.shrinker = shrinker;
  }

  /** Returns whether the owner is trying to make the ledger smaller. */
  boolean shrink() {
    return shrinker != null && shrinker.getAsBoolean();
  }

  @Override
  public void carryForward(Runnable ifUnreadable) {
    if (!needsCheckpointToMove()) {
      writeBareBase(state(), wasDamaged());
    } else if (carrier.evacuates()) {
      evacuate(ifUnreadable);
    } else {
      copy().resume(ifUnreadable);
    }
  }

  /** Moves the frames that are in the oldest segment. The ledger must have some content. */
  void evacuate(Runnable ifUnreadable) {
    carrier.evacuator().evacuate(this, ifUnreadable);
  }

  /** Returns whether its base is a {@link FrameList}. */
  boolean isListed() {
    return contents.isListed();
  }

  /**
   * Makes sure that the frames are listed after the oldest segment, and returns the items that
   * begin in it. It returns none if there is no room for the list.
   */
  List<Item> listForEvacuation() {
    long oldest = segments.oldest();
    if (!pins.isPinning(this, oldest)) {
      return List.of();
    }
    if (LogOffset.segment(contents.listPosition()) <= oldest) {
      if (!writer.canAffordEvacuation(contents.frames() * FrameReferences.USUAL_BYTES)) {
        return List.of();
      }
      writeList();
    }
    updatePin(); // The records that were left to be moved may have been replaced.
    return contents.items(
        places -> LogOffset.segment(FrameLocation.position(places[0], oldest)) == oldest);
  }

  private void writeList() {
    byte[] list = FrameList.of(contents).encode(segments.oldest());
    long index = contents.checkpointIndex();
    openBase(Kind.REBASE, state(), wasDamaged());
    write(Kind.LISTED, 0, index, list);
    closeBase();
  }

  boolean has(Item item) {
    return contents.numberOf(item) >= 0;
  }

  /** Writes an item again, unless it is gone. Its payload is null if it could not be read. */
  void move(Item item, byte @Nullable [] payload) {
    long number = contents.numberOf(item);
    if (number >= 0) {
      cancelCopy();
      Kind kind = payload == null ? Kind.LOST_MOVE : Kind.MOVED;
      write(kind, OPENS | CLOSES, number, payload == null ? NO_PAYLOAD : payload);
    }
  }

  private LedgerCarrier.Copy copy() {
    if (copy == null) {
      copy = carrier.newCopy(this, contents);
      if (!hasOwnersPieces) {
        copy.findOldPieces();
      }
    }
    return copy;
  }

  /** Writes a piece of a copy, which is null if it could not be read. */
  void writeCopiedPiece(int number, byte @Nullable [] piece) {
    hasOwnersPieces = false;
    Kind kind = piece == null ? Kind.LOST_PIECE : Kind.PIECE;
    write(kind, OPENS | CLOSES, number, piece == null ? NO_PAYLOAD : piece);
  }

  /** Writes a base that adopts the copied pieces, of which the first are the checkpoint. */
  void completeCopy(int checkpointPieces) {
    long index = contents.checkpointIndex();
    openBase(Kind.REBASE, contents.pieceCount(), state(), wasDamaged());
    write(
        Kind.CARRIED,
        0,
        index,
        ByteBuffer.allocate(Integer.BYTES).putInt(checkpointPieces).array());
    closeBase();
  }

  private void cancelCopy() {
    if (copy != null) {
      copy.cancel();
      copy = null;
    }
  }

  @Override
  public void takeOver(Ledger source, byte[] state) {
    var other = (StoredLedger) source;
    invariant(other.needsCheckpointToMove(), "what is taken over has a base");
    openBorrowingBase(state);
    write(Kind.TAKEN_OVER, 0, other.key, NO_PAYLOAD);
    contents.takeOver(other.contents);
    closeBase();
  }

  @Override
  public boolean repeatBase() {
    if (!needsCheckpointToMove() || contents.isListed()) {
      return true;
    }
    if (!writer.reserve(contents.frames() * FrameReferences.USUAL_BYTES)) {
      return false;
    }
    contents.keepingPlaces(this::writeList);
    return true;
  }

  @Override
  public void copyFrom(Ledger source) {
    var checkpoints = new ArrayList<byte[]>();
    var records = new ArrayList<byte[]>();
    source.replay(checkpoints::add, records::add);
    long index = source.lastIndex() - records.size();
    openBase(Kind.ERASE, state(), wasDamaged());
    checkpoints.forEach(checkpoint -> write(Kind.CHECKPOINT, 0, index, checkpoint));
    closeBase(index, records);
  }

  @Override
  public long contentBytes() {
    return carrier.cursorOver(contents).remainingBytes();
  }

  @Override
  public long extentsVersion() {
    return contents.placesVersion();
  }

  @Override
  public Iterator<Extent> walkExtents() {
    ContentCursor cursor = carrier.cursorOver(contents);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !cursor.isAtEnd();
      }

      @Override
      public Extent next() {
        ContentCursor.Step step = cursor.peek();
        cursor.pass(step);
        return new Extent(step.isOfCheckpoint(), step.places());
      }
    };
  }

  @Override
  public void referTo(Extent extent, byte[] state) {
    openBorrowingBase(state);
    write(Kind.REFERENCES, 0, 1, FrameReferences.encode(extent.places(), segments.oldest()));
    closeBase();
  }

  private void openBorrowingBase(byte[] state) {
    invariant(LedgerKey.isOn(key, Namespace.SERVER), "only a server's ledger has others' frames");
    openBase(Kind.ERASE, state, false);
  }

  @Override
  public byte[] readNow(Extent extent) {
    return reader.readNow(List.of(extent.places())).get(0);
  }

  @Override
  public void read(Extent extent, Consumer<Optional<byte[]>> done) {
    reader.read(List.of(extent.places()), read -> done.accept(read.stream().findFirst()));
  }

  @Override
  public void reduceTo(byte[] state) {
    openBase(Kind.ERASE, state, false);
    closeBase();
  }

  @Override
  public void readCheckpoint(Consumer<Optional<byte[]>> done) {
    long[] places = contents.checkpoint();
    reader.read(
        places == null ? List.of() : List.of(places),
        read -> done.accept(read.stream().findFirst()));
  }

  @Override
  public void read(long index, int maxBytes, Consumer<List<byte[]>> done) {
    reader.read(placesFrom(index, maxBytes), done);
  }

  @Override
  public long bytesToRead(long index, int maxBytes) {
    return reader.bytesToRead(placesFrom(index, maxBytes));
  }

  @Override
  public void replay(Consumer<byte[]> checkpoint, Consumer<byte[]> records) {
    replay(bytes -> bytes, checkpoint, records);
  }

  @Override
  public <T> void replay(
      Function<byte[], T> decode, Consumer<T> checkpoint, Consumer<byte[]> records) {
    long[] places = contents.checkpoint();
    if (places != null) {
      checkpoint.accept(decode.apply(reader.readNow(List.of(places)).get(0)));
    }
    long last = lastIndex();
    for (long index = isHistory() ? firstIndex() : contents.checkpointIndex() + 1;
        index <= last; ) {
      List<byte[]> some = reader.readNow(placesFrom(index, REPLAY_BYTES));
      if (some.isEmpty()) {
        throw UnreadableLogException.impossible("a gap after a checkpoint");
      }
      some.forEach(records);
      index += some.size();
    }
  }

  private List<long[]> placesFrom(long index, int maxBytes) {
    forgetReclaimed();
    var wanted = new ArrayList<long[]>();
    long bytes = 0;
    while (contents.records().has(index) && (wanted.isEmpty() || bytes < maxBytes)) {
      long[] places = contents.records().placesOf(index++);
      wanted.add(places);
      bytes += FrameLocation.payloadBytes(places);
    }
    return wanted;
  }

  /** Tries to move the base to the log's end. The owner may decline. */
  void moveForward() {
    if (!needsCheckpointToMove()) {
      writeBareBase(state(), wasDamaged());
    } else if (checkpointer != null) {
      checkpointer.run();
    }
  }

  /**
   * Works like {@link #moveForward}, when a checkpoint would take the last of a full disk's
   * reserve. An owner that has no plan for a full disk is asked only if frames cannot be read. One
   * that is writing pieces is asked too, since a list of the frames would discard them.
   */
  void moveWithoutRoom() {
    boolean hasPlan = shrinker != null || isDivisible || hasOwnersPieces;
    if (hasPlan || hasFailedToMove || checkpointer == null || !needsCheckpointToMove()) {
      moveForward();
    } else {
      evacuate(() -> hasFailedToMove = true);
    }
  }

  /** Works like {@link #moveForward}, when the disk may have lost the present base. */
  void rewrite() {
    if (rewriter != null && needsCheckpointToMove()) {
      rewriter.run();
    } else {
      moveForward();
    }
  }

  /** Records how this recovery resolved a flaw, so that later recoveries reach the same result. */
  void recordDamage(long lastChangeKept) {
    if (!needsCheckpointToMove()) {
      boolean isDamaged = wasDamaged(); // A history ledger that lacks only its end is not.
      if (!isDamaged && !contents.records().isEmpty()) {
        write(Kind.RESUME, OPENS | CLOSES, lastChangeKept, NO_PAYLOAD);
      }
      writeBareBase(state(), isDamaged);
    } else if (contents.isListed()) {
      writeList();
    } else {
      write(Kind.RESUME, OPENS | CLOSES, lastChangeKept, NO_PAYLOAD);
    }
  }

  void updatePin() {
    contents.findBasePosition(segments.oldest());
    if (needsCheckpointToMove() || state() != null || wasDamaged()) {
      // A ledger whose base was lost pins the evidence of the loss until its damage is recorded.
      long base = contents.basePosition();
      pins.pin(this, base == LogOffset.NONE ? 0 : LogOffset.segment(base), baseBytes());
    } else {
      pins.unpin(this);
    }
  }

  /**
   * Drops reclaimed records from the index. This is done lazily, because a segment holds records of
   * thousands of ledgers.
   */
  void forgetReclaimed() {
    if (oldestSegment < segments.oldest()) {
      contents.records().dropBefore(segments.oldest(), oldestSegment, Long.MAX_VALUE);
      oldestSegment = segments.oldest();
    }
  }

  boolean isBlank() {
    forgetReclaimed();
    return state() == null
        && !wasDamaged()
        && contents.checkpoint() == null
        && contents.records().isEmpty();
  }

  long key() {
    return key;
  }

  long basePosition() {
    return contents.basePosition();
  }

  /** No checkpoint ever replaces the records of a ledger that is divided, so they count too. */
  long baseBytes() {
    return contents.baseBytes() + (isDivisible ? contents.bytesAfterBase() : 0);
  }

  /** Returns roughly how much {@link #moveForward} would write. */
  long bytesToMove() {
    if (isDivisible) {
      return contents.frames() * FrameReferences.USUAL_BYTES;
    }
    return contents.pieceCount() == 0 ? baseBytes() : Math.min(baseBytes(), bytesToCopy());
  }

  /** Works like {@link #bytesToMove}, if the owner can make no checkpoint. */
  long bytesToCopy() {
    if (isDivisible) {
      return bytesToMove();
    }
    return needsCheckpointToMove() ? copy().remainingBytes() : baseBytes();
  }

  /** Assumes that the owner can make no checkpoint, so that the later records are copied too. */
  void addMoveTo(MoveCosts costs, long segment) {
    if (!needsCheckpointToMove()) {
      costs.addState(segment, baseBytes());
    } else if (isDivisible) {
      costs.addParts(segment, baseBytes(), contents.frames());
    } else {
      long[] checkpoint = contents.checkpoint();
      costs.addBase(checkpoint == null ? 0 : FrameLocation.bytes(checkpoint));
      costs.addWhole(segment, baseBytes() + contents.bytesAfterBase(), contents.frames());
    }
  }

  private boolean isHistory() {
    return LedgerKey.isOn(key, Namespace.HISTORY);
  }

  private boolean needsCheckpointToMove() {
    return !isHistory() && (contents.checkpoint() != null || !contents.records().isEmpty());
  }

  private void writeCheckpoint(Kind kind, long index, byte[] checkpoint, List<byte[]> records) {
    invariant(!isHistory(), "the history shelf has no checkpoints");
    openBase(kind, state(), wasDamaged());
    write(Kind.CHECKPOINT, 0, index, checkpoint);
    closeBase(index, records);
  }

  private void writeBareBase(byte @Nullable [] state, boolean damaged) {
    openBase(isHistory() ? Kind.REBASE : Kind.ERASE, state, damaged);
    closeBase();
  }

  private void openBase(Kind kind, byte @Nullable [] state, boolean damaged) {
    openBase(kind, 0, state, damaged);
  }

  private void openBase(Kind kind, int adoptedPieces, byte @Nullable [] state, boolean damaged) {
    cancelCopy();
    write(kind, OPENS, adoptedPieces, NO_PAYLOAD);
    if (state != null) {
      write(Kind.STATE, 0, 0, state);
    }
    if (damaged) {
      write(Kind.DAMAGED, 0, 0, NO_PAYLOAD);
    }
  }

  private void closeBase(long index, List<byte[]> recordsAfter) {
    for (byte[] record : recordsAfter) {
      write(Kind.RECORD, 0, ++index, record);
    }
    closeBase();
  }

  private void closeBase() {
    write(Kind.END, CLOSES, 0, NO_PAYLOAD);
    updatePin();
  }

  private void write(Kind kind, int bounds, long index, byte[] payload) {
    write(kind, bounds, index, payload, payload.length);
  }

  private void write(Kind kind, int bounds, long index, byte[] payload, int length) {
    LedgerOperation part = writer.add(key, kind, bounds, index, payload, length);
    contents.apply(part, writer.changeStart());
  }
}
