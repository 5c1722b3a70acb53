package tessera.group.order;

import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.store.GroupLog;

/**
 * Assigns positions to messages while this member holds the ordering token, and announces the order
 * to the other members in batches (Isis's ABCAST). An announcement includes the content of the
 * sequencer's own messages and of other members' small messages, and refers to the rest by sender
 * and sequence number.
 */
final class Sequencer {
  private record Offer(int sender, OrderingMessage.Data data) {}

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final ThriftyQuorum quorum;
  private final int batchBytes;

  /**
   * The messages that are waiting for a position. They may arrive before the token does. The
   * senders' flow-control windows bound this queue.
   */
  private final ArrayDeque<Offer> offers = new ArrayDeque<>(0);

  private final long[] announced;
  private long orderedThrough;
  private long lastBulkyPosition;

  Sequencer(ViewMembers viewMembers, GroupLog groupLog, ThriftyQuorum quorum, int batchBytes) {
    this.quorum = quorum;
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.batchBytes = batchBytes;
    this.announced = new long[viewMembers.count()];
  }

  /**
   * Whether this member is the sequencer. Logging the token pass is enough, because a log has no
   * gaps, so the member then has every earlier entry.
   */
  boolean holdsToken() {
    return groupLog.sequencer() == viewMembers.own();
  }

  void onOffer(int sender, OrderingMessage.Data data) {
    offers.add(new Offer(sender, data));
  }

  /**
   * Drops the offers for token terms that have ended. Their senders will offer the messages again.
   */
  void dropStaleOffers() {
    if (!offers.isEmpty()) {
      long tokenTerm = groupLog.tokenPosition();
      offers.removeIf(offer -> offer.data().tokenPosition() < tokenTerm);
    }
  }

  /**
   * Orders all waiting messages, and returns how many were application messages. The few messages
   * of a hash comparison do not count as load.
   */
  long orderOffers() {
    long load = 0;
    for (Offer offer = offers.poll(); offer != null; offer = offers.poll()) {
      invariant(
          holdsToken() && offer.data().tokenPosition() == groupLog.tokenPosition(),
          "a message is ordered only in the turn that it was offered to");
      for (Multicast message : offer.data().messages()) {
        var entry =
            new LogEntry.Message(
                groupLog.last() + 1, viewMembers.viewNumber(), offer.sender(), message);
        order(entry);
        quorum.onOrdered(entry);
        if (message.isBulky()) {
          lastBulkyPosition = entry.position();
        }
        load += message.audience() == Multicast.Audience.APPLICATION ? 1 : 0;
      }
    }
    return load;
  }

  void passToken(int taker) {
    invariant(holdsToken(), "only its holder passes the token");
    order(new LogEntry.TokenPass(groupLog.last() + 1, viewMembers.viewNumber(), taker));
  }

  /**
   * Whether the member has yet to be sent positions that were assigned here. This can remain true
   * after the token has been passed on.
   */
  boolean hasPendingFor(int memberIndex) {
    return nextToAnnounce(memberIndex) <= lastToAnnounce(memberIndex);
  }

  /** Whether the member has yet to be sent positions that it is asked to acknowledge promptly. */
  boolean hasUrgentFor(int memberIndex) {
    return nextToAnnounce(memberIndex) <= Math.min(orderedThrough, quorum.askedOf(memberIndex));
  }

  /**
   * Whether no more is pending for the member than being lazy explains. A bulky message is never
   * sent lazily, so a member that still waits for one is not keeping up.
   *
   * @param synced the end of the member's log, which is beyond what it was sent if it has fetched
   */
  boolean hasShortBatchFor(int memberIndex, long synced) {
    long held = Math.max(announced[memberIndex], synced);
    return hasPendingFor(memberIndex)
        && held >= lastBulkyPosition
        && orderedThrough - held <= 2 * ThriftyQuorum.MAX_TRAILING_ENTRIES;
  }

  long announcedTo(int memberIndex) {
    return announced[memberIndex];
  }

  OrderingMessage.Order take(int memberIndex) {
    long first = nextToAnnounce(memberIndex);
    long last = lastToAnnounce(memberIndex);
    var slots = new ArrayList<OrderingMessage.Slot>();
    for (int bytes = 0; first + slots.size() <= last && bytes < batchBytes; ) {
      OrderingMessage.Slot slot = slotOf(groupLog.entry(first + slots.size()), memberIndex);
      slots.add(slot);
      bytes += slot.weight();
    }
    announced[memberIndex] = first + slots.size() - 1;
    return new OrderingMessage.Order(viewMembers.viewNumber(), first, slots);
  }

  private void order(LogEntry entry) {
    for (int memberIndex = 0; memberIndex < announced.length; memberIndex++) {
      // Entries that other sequencers ordered in the meantime are not announced from here.
      if (announced[memberIndex] >= orderedThrough) {
        announced[memberIndex] = groupLog.last();
      }
    }
    groupLog.append(entry);
    orderedThrough = entry.position();
  }

  /**
   * Skips entries that are no longer in memory. The member sees the gap, and fetches them at its
   * own pace.
   */
  private long nextToAnnounce(int memberIndex) {
    return Math.max(announced[memberIndex] + 1, groupLog.firstInMemory());
  }

  private long lastToAnnounce(int memberIndex) {
    return Math.min(orderedThrough, quorum.disclosedTo(memberIndex));
  }

  /**
   * Chooses between the whole entry and a reference to it. A reference is enough for a message that
   * was spilled to disk, because a member fetches any referenced message that it lacks.
   */
  private OrderingMessage.Slot slotOf(LogEntry entry, int memberIndex) {
    return entry instanceof LogEntry.Message message
            && (hasCopy(memberIndex, message) || groupLog.isSpilled(entry.position()))
        ? new OrderingMessage.Reference(message.sender(), message.multicast().seq())
        : new OrderingMessage.Whole(entry);
  }

  private boolean hasCopy(int memberIndex, LogEntry.Message message) {
    return message.sender() == memberIndex
        || (message.sender() != viewMembers.own() && message.multicast().isBulky());
  }
}
