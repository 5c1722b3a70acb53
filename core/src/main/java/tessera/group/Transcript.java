package tessera.group;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.log.Ledger;

/**
 * One replica's copy of its group's order. All of it is in the log. The entries that are not yet
 * delivered are in memory too, and so are delivered ones for as long as a member may need them.
 * When memory is tight, undelivered ones may leave their payloads to the log ({@link Stowage}).
 *
 * <pre>
 *   on disk only | kept to send again | safe | logged, may yet be dropped
 *                ^ firstInMemory      ^ delivered                         ^ last
 * </pre>
 */
final class Transcript {
  private final Ledger ledger;
  private final MemoryBudget memory;
  private final Encoder scratch;
  private final Counter suffixesDropped;
  private final Ring<Entry> entries = new Ring<>(1);
  private final Stowage stowage;
  private final Frontier delivered = new Frontier();
  private final Frontier logged = new Frontier();
  private long safePosition;
  private long retainedAfter = Long.MAX_VALUE;

  Transcript(Ledger ledger, MemoryBudget memory, Encoder scratch, GroupCounters counters) {
    this.scratch = scratch;
    this.ledger = ledger;
    this.memory = memory;
    this.suffixesDropped = counters.suffixesDropped;
    this.stowage = new Stowage(entries, ledger, memory, counters.entriesStowed);
  }

  Prefix delivered() {
    return delivered.prefix();
  }

  long deliveredPosition() {
    return delivered.position();
  }

  long deliveredViewNumber() {
    return delivered.viewNumber();
  }

  View deliveredView() {
    return delivered.view();
  }

  Prefix logged() {
    return logged.prefix();
  }

  long lastView() {
    return logged.viewNumber();
  }

  /** The seat that holds the token after the last entry. */
  int sequencer() {
    return logged.sequencer();
  }

  @Nullable ServerId sequencerServer() {
    return logged.sequencerServer();
  }

  /** The entry that gave it the token. */
  long tokenPosition() {
    return logged.tokenPosition();
  }

  /** Grows whenever more has changed in {@link #logged} than its position. */
  int landmarks() {
    return logged.landmarks();
  }

  long last() {
    return logged.position();
  }

  long firstInMemory() {
    return entries.first();
  }

  Entry entry(long position) {
    return entries.get(position);
  }

  /** Whether this log reaches the point. Before {@link #delivered} it cannot tell, and says no. */
  boolean holds(Point point) {
    return point.position() > delivered.position()
        ? point.position() <= last() && entry(point.position()).viewNumber() == point.view()
        : point.equals(delivered().end());
  }

  /** Whether the entry follows a point in this log, and would displace nothing that is safe. */
  boolean canAppend(Entry entry) {
    return !isSafe(entry.position()) && holds(entry.previous());
  }

  boolean isSafe(long position) {
    return position <= safePosition;
  }

  void append(Entry entry) {
    append(entry, safePosition);
  }

  /**
   * Logs an entry in place of whatever is at or after its position.
   *
   * @param safeThrough how far the order that it belongs to is known to be safe
   */
  void append(Entry entry, long safeThrough) {
    if (entry.position() <= last()) {
      dropFrom(entry.position());
    }
    add(entry, safeThrough);
    ledger.append(entry.position(), toRecord(entry));
  }

  void markSafe(long position) {
    safePosition = Math.max(safePosition, Math.min(position, last()));
  }

  boolean hasSafeEntry() {
    return isDeliverable(delivered.position() + 1);
  }

  boolean isDeliverable(long position) {
    return position <= safePosition && !stowage.has(position);
  }

  void stow() {
    stowage.stowAfter(delivered.position());
  }

  /** Reads back the next stowed entries, if they are safe, and then wakes the replica. */
  void unstow(int maxBytes, Waker waker) {
    if (stowage.has(delivered.position() + 1)) {
      stowage.readBack(safePosition, maxBytes, waker::wake);
    }
  }

  boolean isStowed(long position) {
    return stowage.has(position);
  }

  /** If so, no checkpoint can be logged at the position: it is followed by all later entries. */
  boolean hasStowedAfter(long position) {
    return stowage.hasAnyAfter(position);
  }

  /** Counts the next safe entry as delivered. */
  Entry takeSafeEntry() {
    Entry entry = entry(delivered.position() + 1);
    delivered.advance(entry);
    return entry;
  }

  boolean keepsDelivered() {
    return entries.first() <= delivered.position();
  }

  /** Lets delivered entries up to the position go from memory. */
  void release(long position) {
    long through = Math.min(Math.min(position, retainedAfter), delivered.position());
    while (entries.first() <= through) {
      memory.add(-entries.removeFirst().weight());
    }
  }

  /** Keeps the entries after the position in memory, so that it can be checkpointed later. */
  void retainAfter(long position) {
    retainedAfter = position;
  }

  /** The highest {@code seq} among the member's messages that are logged but not delivered. */
  long lastUndeliveredSeqOf(Member member) {
    long seq = 0;
    View view = delivered.view();
    for (long position = delivered.position() + 1; position <= last(); position++) {
      Entry entry = entry(position);
      if (entry instanceof Entry.ViewStart start) {
        view = start.view();
      } else if (entry instanceof Entry.Message message
          && view.members().get(message.sender()).equals(member)) {
        seq = message.multicast().seq();
      }
    }
    return seq;
  }

  /** Whether {@link #read} can begin at the position. */
  boolean keeps(long position) {
    return position >= Math.min(entries.first(), ledger.firstIndex());
  }

  /** Gives a run of entries that begins at {@code from}, or none if that one cannot be read. */
  void read(long from, long through, int maxBytes, Consumer<List<Entry>> done) {
    if (from < entries.first() || (from <= through && hasStowedAfter(from - 1))) {
      ledger.read(
          from,
          maxBytes,
          records ->
              done.accept(
                  records.stream().limit(through - from + 1).map(Transcript::entryOf).toList()));
      return;
    }
    var run = new ArrayList<Entry>();
    for (int bytes = 0; from + run.size() <= through && bytes < maxBytes; ) {
      Entry entry = entry(from + run.size());
      run.add(entry);
      bytes += entry.weight();
    }
    done.accept(run);
  }

  /** Reads one entry from the log. The callback always comes later. */
  void readBack(long position, Consumer<Optional<Entry>> done) {
    ledger.read(
        position, 1, records -> done.accept(records.stream().findFirst().map(Transcript::entryOf)));
  }

  /** Lets the log forget the entries that the snapshot stands for. The rest must be in memory. */
  void checkpoint(Snapshot snapshot) {
    ledger.checkpoint(snapshot.position(), snapshot.toBytes(), recordsAfter(snapshot.position()));
  }

  /** Lets the log have its old segments back without a new checkpoint. */
  void carryForward() {
    ledger.carryForward();
  }

  /** Gives the checkpoint as a {@link Snapshot}'s bytes, later, if it can be read. */
  void readCheckpoint(Consumer<Optional<byte[]>> done) {
    ledger.readCheckpoint(done);
  }

  /** Jumps to a peer's snapshot, in one atomic step of the log. */
  void install(Snapshot snapshot) {
    jumpTo(snapshot.prefix());
    ledger.replace(snapshot.position(), snapshot.toBytes(), recordsAfter(snapshot.position()));
  }

  /**
   * Reads the log back after a start.
   *
   * @param deliver called after each entry, so that memory need not hold them all
   */
  void recover(Consumer<Snapshot> restore, Runnable deliver) {
    ledger.replay(
        checkpoint -> {
          Snapshot snapshot = Snapshot.fromBytes(checkpoint);
          jumpTo(snapshot.prefix());
          restore.accept(snapshot);
        },
        record -> {
          var in = new Decoder(record);
          Entry entry = Entry.read(in);
          add(entry, entry.position() - in.number());
          deliver.run();
          release(Long.MAX_VALUE);
        });
    if (memory.isTight()) {
      stow();
    }
  }

  void erase() {
    stowage.onDroppedFrom(0);
    clearMemory();
    ledger.erase();
  }

  private void add(Entry entry, long safeThrough) {
    logged.advance(entry);
    entries.add(entry);
    memory.add(entry.weight());
    markSafe(safeThrough);
  }

  private void dropFrom(long position) {
    invariant(position > safePosition, "a safe entry is never dropped");
    suffixesDropped.increment();
    stowage.onDroppedFrom(position);
    while (entries.last() >= position) {
      memory.add(-entries.removeLast().weight());
    }
    logged.moveTo(delivered());
    while (last() < entries.last()) {
      logged.advance(entry(last() + 1));
    }
  }

  private void jumpTo(Prefix prefix) {
    invariant(prefix.position() >= delivered.position(), "delivery never goes back");
    // Entries that continue the snapshot may have been acknowledged, so they stay. Any others
    // contradict what was delivered, and can never be safe.
    boolean continuesIt = holds(prefix.end());
    delivered.moveTo(prefix);
    invariant(!continuesIt || !hasStowedAfter(prefix.position()), "what stays is in memory");
    stowage.onDroppedFrom(0);
    if (continuesIt) {
      release(prefix.position());
    } else {
      invariant(safePosition <= prefix.position(), "a safe entry is never dropped");
      clearMemory();
      entries.startAt(prefix.position() + 1);
      logged.moveTo(prefix);
    }
    markSafe(prefix.position());
  }

  private void clearMemory() {
    while (entries.size() > 0) {
      memory.add(-entries.removeFirst().weight());
    }
  }

  private List<byte[]> recordsAfter(long checkpoint) {
    var records = new ArrayList<byte[]>();
    for (long position = checkpoint + 1; position <= last(); position++) {
      records.add(toRecord(entry(position)).toBytes());
    }
    return records;
  }

  /** Each record says how far behind it the safe entries end, so recovery can deliver those. */
  private Encoder toRecord(Entry entry) {
    entry.write(scratch.clear());
    return scratch.number(Math.max(0, entry.position() - safePosition));
  }

  private static Entry entryOf(byte[] record) {
    return Entry.read(new Decoder(record));
  }
}
