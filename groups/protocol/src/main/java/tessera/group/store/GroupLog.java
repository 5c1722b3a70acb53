package tessera.group.store;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Prefetch;
import tessera.base.ServerId;
import tessera.group.api.View;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.message.PrefixSummary;
import tessera.group.message.Viewstamp;
import tessera.group.schedule.GroupCounters;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;
import tessera.log.Ledger;

/**
 * One replica's copy of its group's order. Every entry is written to the log. Undelivered entries
 * are also kept in memory, and so are delivered ones for as long as a member may need them to be
 * resent. When memory is tight, the payloads of undelivered entries may be spilled to disk ({@link
 * SpilledEntries}).
 *
 * <pre>
 *   on disk only | kept to send again | safe | logged, may yet be dropped
 *                ^ firstInMemory      ^ delivered                         ^ last
 * </pre>
 *
 * <p>A <em>landmark</em> is an entry that changes more of a {@link PrefixSummary} than its
 * position: a view start, a token pass, or the group's first message. Any other entry only advances
 * a counter.
 */
public final class GroupLog extends RingBuffer<LogEntry> {
  private final Ledger ledger;
  private final MemoryBudget memory;
  private final Encoder scratch;
  private final GroupCounters counters;
  private long safePosition;
  private long deliveredPosition;
  private long retainedAfter = Long.MAX_VALUE;

  /** Is null until entries are spilled for the first time. */
  private @Nullable SpilledEntries spilled;

  // The summaries at the last landmark that was logged, and at the last that was delivered.
  private PrefixSummary loggedLandmark = PrefixSummary.EMPTY;
  private PrefixSummary deliveredLandmark = PrefixSummary.EMPTY;

  // These copy the parts of the two summaries that every message needs.
  private long lastView;
  private long tokenPosition;
  private int sequencer;
  private @Nullable ServerId sequencerServer;
  private boolean hasLoggedMessages;
  private long deliveredViewNumber;
  private boolean hasDeliveredMessages;

  private int summaryVersion;

  public GroupLog(Ledger ledger, MemoryBudget memory, Encoder scratch, GroupCounters counters) {
    super(1);
    this.scratch = scratch;
    this.ledger = ledger;
    this.memory = memory;
    this.counters = counters;
  }

  public PrefixSummary delivered() {
    return deliveredLandmark.at(deliveredPosition);
  }

  public long deliveredPosition() {
    return deliveredPosition;
  }

  public long deliveredViewNumber() {
    return deliveredViewNumber;
  }

  public View deliveredView() {
    return deliveredLandmark.view();
  }

  public PrefixSummary logged() {
    return loggedLandmark.at(last());
  }

  public long lastView() {
    return lastView;
  }

  /** Returns the era of the last view. */
  public int era() {
    return logged().view().roster().era();
  }

  /** Returns the index of the member that holds the token after the last entry. */
  public int sequencer() {
    return sequencer;
  }

  public @Nullable ServerId sequencerServer() {
    return sequencerServer;
  }

  /** Returns the position of the entry that gave the sequencer the token. */
  public long tokenPosition() {
    return tokenPosition;
  }

  /**
   * Returns a counter that grows whenever a field of {@link #logged} other than the position
   * changes.
   */
  public int summaryVersion() {
    return summaryVersion;
  }

  public long firstInMemory() {
    return first();
  }

  public LogEntry entry(long position) {
    return get(position);
  }

  /**
   * Returns whether this log contains the viewstamp. For positions before {@link #delivered} it
   * cannot tell, and returns false.
   */
  public boolean holds(Viewstamp point) {
    return point.position() > deliveredPosition
        ? point.position() <= last() && entry(point.position()).viewNumber() == point.view()
        : point.equals(delivered().end());
  }

  /** Returns whether the entry follows an entry of this log and would overwrite no safe entry. */
  public boolean canAppend(LogEntry entry) {
    return !isSafe(entry.position()) && holds(entry.previous());
  }

  public boolean isSafe(long position) {
    return position <= safePosition;
  }

  public void append(LogEntry entry) {
    append(entry, safePosition);
  }

  /**
   * Appends an entry, replacing any entries at or after its position.
   *
   * @param safeThrough the position up to which the entry's order is known to be safe
   */
  public void append(LogEntry entry, long safeThrough) {
    if (entry.position() <= last()) {
      dropFrom(entry.position());
    }
    add(entry, safeThrough);
    ledger.append(entry.position(), toRecord(entry));
  }

  /** See {@link Prefetch}. */
  public int prefetch(int depth) {
    return depth == 0
        ? size() + (int) tokenPosition + Prefetch.field(spilled)
        : prefetchSlot(last());
  }

  /** Reads what an append needs of the ledger, which is at depth 0. */
  public int prefetchLedger(int depth) {
    return ledger.prefetch(depth);
  }

  /** Returns the application's message at the position, if it is one and is in memory. */
  public byte @Nullable [] payloadAt(long position) {
    return has(position)
            && get(position) instanceof LogEntry.Message message
            && message.multicast().audience() == Multicast.Audience.APPLICATION
            && !isSpilled(position)
        ? message.multicast().payload()
        : null;
  }

  /** Reads the oldest entry in memory. Its other objects were allocated right beside it. */
  public int prefetchOldest() {
    return size() > 0 && get(first()) instanceof LogEntry.Message ? 1 : 0;
  }

  public void markSafe(long position) {
    safePosition = Math.max(safePosition, Math.min(position, last()));
  }

  public long safePosition() {
    return safePosition;
  }

  public boolean hasSafeEntry() {
    return isDeliverable(deliveredPosition + 1);
  }

  public boolean isDeliverable(long position) {
    return position <= safePosition && !isSpilled(position);
  }

  public void spill() {
    if (spilled == null) {
      spilled = new SpilledEntries(this, ledger, memory, counters.entriesSpilled);
    }
    spilled.spillAfter(deliveredPosition);
  }

  /** Reads the next spilled entries back from disk if they are safe, and then wakes the replica. */
  public void reload(int maxBytes, StepTrigger trigger) {
    if (spilled != null && spilled.has(deliveredPosition + 1)) {
      spilled.readBack(safePosition, maxBytes, trigger::wake);
    }
  }

  public boolean isSpilled(long position) {
    return spilled != null && spilled.has(position);
  }

  /**
   * Returns whether a later entry is spilled. If so, no checkpoint can be logged at the position,
   * because a checkpoint is written together with all later entries.
   */
  public boolean hasSpilledAfter(long position) {
    return spilled != null && spilled.hasAnyAfter(position);
  }

  /** Returns the next safe entry and marks it as delivered. */
  public LogEntry takeSafeEntry() {
    LogEntry entry = entry(deliveredPosition + 1);
    deliveredPosition++;
    if (isLandmark(entry, hasDeliveredMessages)) {
      setDelivered(deliveredLandmark.after(entry));
    }
    return entry;
  }

  public boolean keepsDelivered() {
    return first() <= deliveredPosition;
  }

  /** Removes delivered entries up to the position from memory. */
  public void release(long position) {
    long through = Math.min(Math.min(position, retainedAfter), deliveredPosition);
    while (first() <= through) {
      memory.add(-removeFirst().weight());
    }
  }

  /** Keeps the entries after the position in memory, so that it can be checkpointed later. */
  public void retainAfter(long position) {
    retainedAfter = position;
  }

  /** Returns the highest {@code seq} among the member's logged but undelivered messages. */
  public long lastUndeliveredSeqOf(Member member) {
    long seq = 0;
    View view = deliveredLandmark.view();
    for (long position = deliveredPosition + 1; position <= last(); position++) {
      LogEntry entry = entry(position);
      if (entry instanceof LogEntry.ViewStart start) {
        view = start.view();
      } else if (entry instanceof LogEntry.Message message
          && view.members().get(message.sender()).equals(member)) {
        seq = message.multicast().seq();
      }
    }
    return seq;
  }

  /** See {@link tessera.group.api.Group#hasUndelivered}. */
  public boolean hasUndelivered(Predicate<byte @Nullable []> test) {
    for (long position = deliveredPosition + 1; position <= last(); position++) {
      if (entry(position) instanceof LogEntry.Message message
          && message.multicast().audience() == Multicast.Audience.APPLICATION
          && test.test(payloadAt(position))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@link #read} can begin at the position. */
  public boolean keeps(long position) {
    return position >= Math.min(first(), ledger.firstIndex());
  }

  /**
   * Passes consecutive entries starting at {@code from} to the callback, or an empty list if the
   * first cannot be read. If that entry is spilled, the server stops instead: no snapshot covers
   * it, and a view change may be waiting for this only copy.
   */
  public void read(long from, long through, int maxBytes, Consumer<List<LogEntry>> done) {
    if (isReadFromDisk(from, through)) {
      boolean wasSpilled = isSpilled(from);
      ledger.read(
          from,
          maxBytes,
          records -> {
            if (wasSpilled && isSpilled(from)) {
              SpilledEntries.requireReadable(records);
            }
            done.accept(records.stream().limit(through - from + 1).map(GroupLog::entryOf).toList());
          });
      return;
    }
    var run = new ArrayList<LogEntry>();
    for (int bytes = 0; from + run.size() <= through && bytes < maxBytes; ) {
      LogEntry entry = entry(from + run.size());
      run.add(entry);
      bytes += entry.weight();
    }
    done.accept(run);
  }

  /** Returns the memory that a {@link #read} takes until it ends. */
  public long bytesToRead(long from, long through, int maxBytes) {
    return isReadFromDisk(from, through) ? ledger.bytesToRead(from, maxBytes) : 0;
  }

  private boolean isReadFromDisk(long from, long through) {
    return from < first() || (from <= through && hasSpilledAfter(from - 1));
  }

  /** Reads one entry from the log. The callback is always asynchronous. */
  public void readBack(long position, Consumer<Optional<LogEntry>> done) {
    ledger.read(
        position, 1, records -> done.accept(records.stream().findFirst().map(GroupLog::entryOf)));
  }

  /**
   * Logs a checkpoint, so that the log may discard the entries that it covers. All later entries
   * must be in memory.
   */
  public void checkpoint(long position, byte[] snapshot) {
    ledger.checkpoint(position, snapshot, recordsAfter(position));
  }

  /** See {@link Ledger#writePiece}. */
  public void writePiece(int number, byte[] piece) {
    ledger.writePiece(number, piece);
  }

  /** Works like {@link #checkpoint}, for the pieces that were written followed by the last one. */
  public void completeCheckpoint(long position, byte[] lastPiece) {
    ledger.completeCheckpoint(position, lastPiece, recordsAfter(position));
  }

  /**
   * Rewrites the existing checkpoint and entries, so that the log can reclaim its old segments
   * without a new checkpoint.
   */
  public void carryForward(Runnable ifUnreadable) {
    ledger.carryForward(ifUnreadable);
  }

  /**
   * Reads the checkpoint asynchronously, as the bytes of a {@link GroupSnapshot}, if it is
   * readable.
   */
  public void readCheckpoint(Consumer<Optional<byte[]>> done) {
    ledger.readCheckpoint(done);
  }

  /** Installs a peer's snapshot, as one atomic change to the log. */
  public void install(GroupSnapshot snapshot) {
    jumpTo(snapshot.prefix());
    ledger.replace(snapshot.position(), snapshot.toBytes(), recordsAfter(snapshot.position()));
  }

  /**
   * Replays the log after a restart.
   *
   * @param deliver is called after each entry, so that the entries need not all be in memory
   */
  public void recover(Consumer<GroupSnapshot> restore, Runnable deliver) {
    ledger.replay(
        GroupSnapshot::fromBytes,
        snapshot -> {
          jumpTo(snapshot.prefix());
          restore.accept(snapshot);
        },
        record -> {
          var in = new Decoder(record);
          LogEntry entry = LogEntry.read(in);
          add(entry, entry.position() - in.number());
          deliver.run();
          release(Long.MAX_VALUE);
          if (safePosition > deliveredPosition && memory.isTight()) {
            spill();
          }
        });
    if (memory.isTight()) {
      spill();
    }
  }

  /**
   * Passes the checkpoint, if any, and the delivered entries after it to the callbacks again. This
   * blocks on the disk, and changes nothing here.
   */
  public void replayDelivered(Consumer<GroupSnapshot> restore, Consumer<LogEntry> deliver) {
    ledger.replay(
        GroupSnapshot::fromBytes,
        restore,
        record -> {
          LogEntry entry = entryOf(record);
          if (entry.position() <= deliveredPosition) {
            deliver.accept(entry);
          }
        });
  }

  public void erase() {
    forgetSpilledFrom(0);
    clearMemory();
    ledger.onCheckpointWanted(null);
    ledger.onRewriteWanted(null);
    ledger.onShrinkWanted(null);
    ledger.erase();
  }

  private void add(LogEntry entry, long safeThrough) {
    invariant(
        entry.position() == last() + 1 && entry.previousView() == lastView,
        "each entry follows the one that it was ordered after");
    addLast(entry);
    summarize(entry);
    memory.add(entry.weight());
    markSafe(safeThrough);
  }

  private void dropFrom(long position) {
    invariant(position > safePosition, "a safe entry is never dropped");
    counters.suffixesDropped.increment();
    forgetSpilledFrom(position);
    while (last() >= position) {
      memory.add(-removeLast().weight());
    }
    setLogged(deliveredLandmark);
    for (long kept = deliveredPosition + 1; kept <= last(); kept++) {
      summarize(entry(kept));
    }
  }

  private void summarize(LogEntry entry) {
    if (isLandmark(entry, hasLoggedMessages)) {
      setLogged(loggedLandmark.after(entry));
    }
  }

  private static boolean isLandmark(LogEntry entry, boolean followsMessages) {
    return !(followsMessages && entry instanceof LogEntry.Message);
  }

  private void setLogged(PrefixSummary landmark) {
    loggedLandmark = landmark;
    lastView = landmark.view().number();
    tokenPosition = landmark.tokenPosition();
    sequencer = landmark.sequencer();
    sequencerServer =
        landmark.position() == 0 ? null : landmark.view().members().get(sequencer).server();
    hasLoggedMessages = landmark.hasMessages();
    summaryVersion++;
  }

  private void setDelivered(PrefixSummary landmark) {
    deliveredLandmark = landmark;
    deliveredPosition = landmark.position();
    deliveredViewNumber = landmark.view().number();
    hasDeliveredMessages = landmark.hasMessages();
  }

  private void forgetSpilledFrom(long position) {
    if (spilled != null) {
      spilled.onDroppedFrom(position);
    }
  }

  private void jumpTo(PrefixSummary prefix) {
    invariant(prefix.position() >= deliveredPosition, "delivery never goes back");
    // Entries that follow the snapshot may have been acknowledged, so they are kept. Any others
    // contradict what was delivered, and can never become safe.
    boolean continuesIt = holds(prefix.end());
    setDelivered(prefix);
    invariant(!continuesIt || !hasSpilledAfter(prefix.position()), "what stays is in memory");
    forgetSpilledFrom(0);
    if (continuesIt) {
      release(prefix.position());
    } else {
      invariant(safePosition <= prefix.position(), "a safe entry is never dropped");
      clearMemory();
      startAt(prefix.position() + 1);
      setLogged(prefix);
    }
    markSafe(prefix.position());
  }

  private void clearMemory() {
    while (size() > 0) {
      memory.add(-removeFirst().weight());
    }
  }

  private List<byte[]> recordsAfter(long checkpoint) {
    var records = new ArrayList<byte[]>();
    for (long position = checkpoint + 1; position <= last(); position++) {
      records.add(toRecord(entry(position)).toBytes());
    }
    return records;
  }

  /**
   * Encodes an entry with its distance from the last safe position, so that recovery can deliver
   * the entries that were safe. A record must tell its own length, because a copy that is set aside
   * keeps no boundaries between records.
   */
  private Encoder toRecord(LogEntry entry) {
    entry.write(scratch.clear());
    return scratch.number(Math.max(0, entry.position() - safePosition));
  }

  private static LogEntry entryOf(byte[] record) {
    return LogEntry.read(new Decoder(record));
  }
}
