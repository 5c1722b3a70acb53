package tessera.board;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.base.Formats;
import tessera.log.Extent;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * An in-memory log that is also the history ledger of one group. Methods that a board must not call
 * throw.
 */
final class MemoryHistory implements Log, Ledger {
  /** A real read ends early too, as at the end of a segment. */
  private static final int MAX_RECORDS_PER_READ = 50;

  final NavigableMap<Long, byte[]> records;
  final List<Long> keptSegments = new ArrayList<>();
  private final NavigableMap<Long, byte[]> messages;
  private final Map<Integer, Ledger> ledgers = new HashMap<>();
  private byte @Nullable [] state;
  private final Queue<Runnable> later;

  // These give the segment of a record, and of a message in the group's ledger.
  LongUnaryOperator recordSegments = index -> 0;
  LongUnaryOperator messageSegments = position -> 0;

  /** Takes the messages that the group's own ledger has. */
  MemoryHistory(int number, NavigableMap<Long, byte[]> messages, Queue<Runnable> later) {
    this(number, new TreeMap<>(), messages, later);
  }

  private MemoryHistory(
      int number,
      NavigableMap<Long, byte[]> records,
      NavigableMap<Long, byte[]> messages,
      Queue<Runnable> later) {
    this.records = records;
    this.messages = messages;
    ledgers.put(number, this);
    this.later = later;
  }

  @Override
  public Ledger ledger(Namespace namespace, int number) {
    if (namespace == Namespace.HISTORY) {
      return ledgers.computeIfAbsent(number, unused -> new MemoryHistory(number, messages, later));
    }
    var ledger =
        new MemoryHistory(
            number, namespace == Namespace.GROUP ? messages : new TreeMap<>(), messages, later);
    ledger.recordSegments = messageSegments;
    return ledger;
  }

  @Override
  public long firstIndex() {
    return records.isEmpty() ? 1 : records.firstKey();
  }

  @Override
  public long lastIndex() {
    return records.isEmpty() ? 0 : records.lastKey();
  }

  @Override
  public void append(long index, byte[] record) {
    records.tailMap(index).clear();
    if (index > lastIndex() + 1) {
      records.clear();
    }
    records.put(index, record);
  }

  @Override
  public void carryForward(Runnable ifUnreadable) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void readCheckpoint(Consumer<Optional<byte[]>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void read(long index, int maxBytes, Consumer<List<byte[]>> done) {
    var found = new ArrayList<byte[]>();
    for (int bytes = 0; bytes < maxBytes && found.size() < MAX_RECORDS_PER_READ; ) {
      byte[] record = records.get(index + found.size());
      if (record == null) {
        break;
      }
      found.add(record);
      bytes += record.length;
    }
    later.add(() -> done.accept(found));
  }

  @Override
  public void erase() {
    state = null;
    records.clear();
  }

  @Override
  public List<Integer> ledgers(Namespace namespace) {
    return ledgers.keySet().stream()
        .filter(number -> ledger(namespace, number).lastIndex() > 0)
        .toList();
  }

  @Override
  public void afterSync(Runnable action) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isExhausted() {
    return !hasRoom();
  }

  @Override
  public boolean isDiskFull() {
    return false;
  }

  @Override
  public boolean reserveForMove(long bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean reserve(long bytes) {
    return true;
  }

  @Override
  public long segmentOf(long index) {
    return records.containsKey(index) ? recordSegments.applyAsLong(index) : Long.MAX_VALUE;
  }

  @Override
  public void holdBack(boolean isHeldBack, boolean isStuck) {}

  @Override
  public void makeRoom(long bytes) {}

  @Override
  public Runnable keepSegmentsFrom(long segment, LongConsumer ifInTheWay) {
    keptSegments.add(segment);
    return () -> {};
  }

  @Override
  public long diskBytes() {
    return 0;
  }

  @Override
  public long costOfBases() {
    return 0;
  }

  @Override
  public void keepImage() {}

  @Override
  public void endBatch() {}

  @Override
  public boolean hasImages() {
    return false;
  }

  @Override
  public int format() {
    return Formats.DISK.newest();
  }

  @Override
  public long recordBytes() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void afterRoom(Runnable action) {
    later.add(action);
  }

  @Override
  public boolean hasRoom() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean wasDamaged() {
    return false;
  }

  @Override
  public byte @Nullable [] state() {
    return state;
  }

  @Override
  public void putState(byte[] state) {
    this.state = state;
  }

  @Override
  public void checkpoint(long index, byte[] checkpoint, List<byte[]> recordsAfter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void writePiece(int number, byte[] piece) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void completeCheckpoint(long index, byte[] lastPiece, List<byte[]> recordsAfter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void replace(long index, byte[] checkpoint, List<byte[]> recordsAfter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onCheckpointWanted(@Nullable Runnable checkpointer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onShrinkWanted(@Nullable BooleanSupplier shrinker) {}

  @Override
  public void onRewriteWanted(@Nullable Runnable rewriter) {}

  @Override
  public void onDivisionWanted(Runnable divider) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void takeOver(Ledger source, byte[] state) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean repeatBase() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void copyFrom(Ledger source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long contentBytes() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long extentsVersion() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterator<Extent> walkExtents() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void read(Extent extent, Consumer<Optional<byte[]>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void referTo(Extent extent, byte[] state) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] readNow(Extent extent) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reduceTo(byte[] state) {
    erase();
    putState(state);
  }

  @Override
  public long bytesToRead(long index, int maxBytes) {
    return 0;
  }

  @Override
  public void replay(Consumer<byte[]> checkpoint, Consumer<byte[]> records) {
    this.records.values().forEach(records);
  }
}
