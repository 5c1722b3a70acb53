package tessera.group;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches the senders' messages with the sequencer's order, which come by different links, and logs
 * each position once it has both. Anything here may be dropped: {@link Repair} makes up for it.
 */
final class Assembler {
  private static final long MAX_BYTES = 2L * Outbox.MAX_BYTES;

  /** What one group may hold even when the server's budget is spent. */
  private static final long MIN_BYTES = 4 << 10;

  private final Seats seats;
  private final Transcript transcript;
  private final Outbox outbox;
  private final MemoryBudget memory;
  private final TreeMap<Long, ViewMessage.Slot> slots = new TreeMap<>();
  private final List<ArrayDeque<Multicast>> unordered;
  private final long[] loggedSeq;
  private long bytes;

  Assembler(Seats seats, Transcript transcript, Outbox outbox, MemoryBudget memory) {
    this.seats = seats;
    this.transcript = transcript;
    this.outbox = outbox;
    this.memory = memory;
    this.unordered =
        IntStream.range(0, seats.count()).mapToObj(seat -> new ArrayDeque<Multicast>(0)).toList();
    this.loggedSeq = new long[seats.count()];
  }

  void onData(int sender, ViewMessage.Data data) {
    ArrayDeque<Multicast> queue = unordered.get(sender);
    for (Multicast message : data.messages()) {
      if (message.seq() > (queue.isEmpty() ? loggedSeq[sender] : queue.getLast().seq())) {
        queue.add(message);
        account(message.weight());
      }
    }
  }

  void onOrder(ViewMessage.Order order) {
    long position = order.firstPosition();
    for (ViewMessage.Slot slot : order.slots()) {
      Entry entry =
          position == transcript.last() + 1 && seats.hasRoom() ? entryAt(position, slot) : null;
      if (entry != null) {
        transcript.append(entry);
      } else if (slots.putIfAbsent(position, slot) == null) {
        account(slot.weight());
      }
      position++;
    }
  }

  /** A message is in the log, by whatever way it came. */
  void onLogged(Entry.Message message) {
    loggedSeq[message.sender()] = message.multicast().seq();
    if (bytes > 0) {
      dropBefore(message.sender(), message.multicast().seq() + 1);
    }
  }

  /**
   * A snapshot has hidden which messages are logged. One that it holds would wait here for ever, so
   * each sender is ignored until the log shows again how far it has come.
   */
  void onLeap() {
    for (int sender = 0; sender < loggedSeq.length; sender++) {
      loggedSeq[sender] = Long.MAX_VALUE;
      dropBefore(sender, Long.MAX_VALUE);
    }
  }

  void assemble() {
    while (bytes > 0 && !slots.isEmpty() && slots.firstKey() <= transcript.last() + 1) {
      long position = slots.firstKey();
      if (position > transcript.last()) {
        Entry entry = entryAt(position, slots.firstEntry().getValue());
        if (entry == null) {
          return;
        }
        transcript.append(entry);
      }
      account(-slots.pollFirstEntry().getValue().weight());
    }
  }

  /** Gives up on holding for a member that has fallen far behind. */
  void shed() {
    if (bytes > (memory.isSpent() ? MIN_BYTES : MAX_BYTES)) {
      clear();
    }
  }

  void clear() {
    slots.clear();
    unordered.forEach(ArrayDeque::clear);
    account(-bytes);
  }

  private @Nullable Entry entryAt(long position, ViewMessage.Slot slot) {
    if (slot instanceof ViewMessage.Whole whole) {
      return whole.entry();
    }
    var reference = (ViewMessage.Reference) slot;
    Multicast message = find(reference.sender(), reference.seq());
    return message == null
        ? null
        : new Entry.Message(position, seats.viewNumber(), reference.sender(), message);
  }

  private @Nullable Multicast find(int sender, long seq) {
    if (sender == seats.own()) {
      return outbox.find(seq);
    }
    dropBefore(sender, seq);
    Multicast first = unordered.get(sender).peek();
    return first != null && first.seq() == seq ? first : null;
  }

  private void dropBefore(int sender, long seq) {
    ArrayDeque<Multicast> queue = unordered.get(sender);
    while (!queue.isEmpty() && queue.getFirst().seq() < seq) {
      account(-queue.removeFirst().weight());
    }
  }

  private void account(long change) {
    bytes += change;
    memory.add(change);
  }
}
