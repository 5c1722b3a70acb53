package tessera.group.order;

import static tessera.group.peer.Cursor.LOGGED_SEQ;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.MemoryBudget;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;

/**
 * Matches the senders' messages with the positions that the sequencer assigns. The two can arrive
 * on different links, and an entry is appended to the log once both are here and all earlier
 * positions are logged. Anything in this queue may be dropped, because {@link GapRepair} fetches
 * what is missing. The queue exists only while it holds something.
 */
final class HoldBackQueue {
  private static final long MAX_BYTES = 2L * PendingMulticasts.MAX_BYTES;

  /**
   * The number of bytes that one group may hold even when the server's memory budget is exhausted.
   */
  private static final long MIN_BYTES = 4 << 10;

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final MemoryBudget memory;
  private final TreeMap<Long, OrderingMessage.Slot> slots = new TreeMap<>();
  private final List<ArrayDeque<Multicast>> unordered;
  private long bytes;

  HoldBackQueue(
      ViewMembers viewMembers,
      GroupLog groupLog,
      PendingMulticasts pendingMulticasts,
      MemoryBudget memory) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.pendingMulticasts = pendingMulticasts;
    this.memory = memory;
    this.unordered =
        IntStream.range(0, viewMembers.count())
            .mapToObj(memberIndex -> new ArrayDeque<Multicast>(0))
            .toList();
  }

  void onBulky(int sender, Multicast message) {
    ArrayDeque<Multicast> queue = unordered.get(sender);
    long latestSeq = queue.isEmpty() ? viewMembers.get(sender, LOGGED_SEQ) : queue.getLast().seq();
    if (message.seq() > latestSeq) {
      queue.add(message);
      account(message.weight());
    }
  }

  void onSlot(long position, OrderingMessage.Slot slot) {
    if (slots.putIfAbsent(position, slot) == null) {
      account(slot.weight());
    }
  }

  boolean isEmpty() {
    return bytes == 0;
  }

  /** Drops the copies of the messages that are in the log, however they got there. */
  void dropLogged() {
    for (int sender = 0; sender < viewMembers.count(); sender++) {
      dropThrough(sender, viewMembers.get(sender, LOGGED_SEQ));
    }
  }

  /** Room is checked for each entry, since a burst could otherwise use up a full disk's reserve. */
  void assemble(BooleanSupplier mayLog) {
    while (bytes > 0 && !slots.isEmpty() && slots.firstKey() <= groupLog.last() + 1) {
      long position = slots.firstKey();
      if (position > groupLog.last()) {
        LogEntry entry = entryAt(position, slots.firstEntry().getValue());
        if (entry == null || !mayLog.getAsBoolean()) {
          return;
        }
        groupLog.append(entry);
      }
      account(-slots.pollFirstEntry().getValue().weight());
    }
  }

  /**
   * Empties the queue if it is over its limit, which happens when this member has fallen far
   * behind. A member that the majority needs keeps it for longer. Otherwise the group would go on
   * at the pace of one fetch in a round trip, and under load that member would never catch up.
   */
  void shed() {
    boolean lacksMemory =
        memory.isOverdrawn() || (memory.isSpent() && viewMembers.haveOthersAMajority());
    if (bytes > (lacksMemory ? MIN_BYTES : MAX_BYTES)) {
      clear();
    }
  }

  void clear() {
    slots.clear();
    unordered.forEach(ArrayDeque::clear);
    account(-bytes);
  }

  /**
   * Returns the entry of a slot that is whole or refers to one of this member's own messages, and
   * otherwise null.
   */
  static @Nullable LogEntry entryWithoutQueue(
      long position,
      OrderingMessage.Slot slot,
      ViewMembers viewMembers,
      PendingMulticasts pendingMulticasts) {
    if (slot instanceof OrderingMessage.Whole whole) {
      return whole.entry();
    }
    var reference = (OrderingMessage.Reference) slot;
    int own = viewMembers.own();
    Multicast message = reference.sender() == own ? pendingMulticasts.find(reference.seq()) : null;
    return message == null
        ? null
        : new LogEntry.Message(position, viewMembers.viewNumber(), own, message);
  }

  private @Nullable LogEntry entryAt(long position, OrderingMessage.Slot slot) {
    if (slot instanceof OrderingMessage.Reference reference
        && reference.sender() != viewMembers.own()) {
      dropThrough(reference.sender(), reference.seq() - 1);
      Multicast first = unordered.get(reference.sender()).peek();
      return first != null && first.seq() == reference.seq()
          ? new LogEntry.Message(position, viewMembers.viewNumber(), reference.sender(), first)
          : null;
    }
    return entryWithoutQueue(position, slot, viewMembers, pendingMulticasts);
  }

  private void dropThrough(int sender, long seq) {
    ArrayDeque<Multicast> queue = unordered.get(sender);
    while (!queue.isEmpty() && queue.getFirst().seq() <= seq) {
      account(-queue.removeFirst().weight());
    }
  }

  private void account(long change) {
    bytes += change;
    memory.add(change);
  }
}
