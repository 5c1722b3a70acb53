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
 * Gives messages their positions while this member holds the token, and announces the order a run
 * at a time (Isis's ABCAST). Its own messages, and others' small ones, go along with it.
 */
final class Sequencer {
  private record Offer(int sender, OrderingMessage.Data data) {}

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final int batchBytes;

  /** Offers may outrun the token. Their senders' windows bound them. */
  private final ArrayDeque<Offer> offers = new ArrayDeque<>(0);

  private final long[] announced;
  private long orderedThrough;

  Sequencer(ViewMembers viewMembers, GroupLog groupLog, int batchBytes) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.batchBytes = batchBytes;
    this.announced = new long[viewMembers.count()];
  }

  /** Logging the pass is all that it takes, since a log has no gaps. */
  boolean holdsToken() {
    return groupLog.sequencer() == viewMembers.own();
  }

  void onOffer(int sender, OrderingMessage.Data data) {
    offers.add(new Offer(sender, data));
  }

  /** Forgets the offers to turns that are over. Their senders will make them again. */
  void dropStaleOffers() {
    if (!offers.isEmpty()) {
      long turn = groupLog.tokenPosition();
      offers.removeIf(offer -> offer.data().tokenPosition() < turn);
    }
  }

  /** Returns how many were the application's. An audit's few do not make a group busy. */
  long orderOffers() {
    long load = 0;
    for (Offer offer = offers.poll(); offer != null; offer = offers.poll()) {
      invariant(
          holdsToken() && offer.data().tokenPosition() == groupLog.tokenPosition(),
          "a message is ordered only in the turn that it was offered to");
      for (Multicast message : offer.data().messages()) {
        order(
            new LogEntry.Message(
                groupLog.last() + 1, viewMembers.viewNumber(), offer.sender(), message));
        load += message.audience() == Multicast.Audience.APPLICATION ? 1 : 0;
      }
    }
    return load;
  }

  void passToken(int taker) {
    invariant(holdsToken(), "only its holder passes the token");
    order(new LogEntry.TokenPass(groupLog.last() + 1, viewMembers.viewNumber(), taker));
  }

  /** True after the token has gone too, until the member has heard this turn's whole order. */
  boolean owes(int memberIndex) {
    return nextToAnnounce(memberIndex) <= orderedThrough;
  }

  long announcedTo(int memberIndex) {
    return announced[memberIndex];
  }

  OrderingMessage.Order take(int memberIndex) {
    long first = nextToAnnounce(memberIndex);
    var slots = new ArrayList<OrderingMessage.Slot>();
    for (int bytes = 0; first + slots.size() <= orderedThrough && bytes < batchBytes; ) {
      OrderingMessage.Slot slot = slotOf(groupLog.entry(first + slots.size()), memberIndex);
      slots.add(slot);
      bytes += slot.weight();
    }
    announced[memberIndex] = first + slots.size() - 1;
    return new OrderingMessage.Order(viewMembers.viewNumber(), first, slots);
  }

  private void order(LogEntry entry) {
    for (int memberIndex = 0; memberIndex < announced.length; memberIndex++) {
      if (announced[memberIndex] >= orderedThrough) {
        announced[memberIndex] =
            groupLog.last(); // What came between our turns is not ours to tell.
      }
    }
    groupLog.append(entry);
    orderedThrough = entry.position();
  }

  /** What has left memory is skipped: the member sees the gap, and fetches it at its own pace. */
  private long nextToAnnounce(int memberIndex) {
    return Math.max(announced[memberIndex] + 1, groupLog.firstInMemory());
  }

  /** A member that has no message for a reference fetches it, so a stowed one needs no more. */
  private OrderingMessage.Slot slotOf(LogEntry entry, int memberIndex) {
    return entry instanceof LogEntry.Message message
            && (hasCopy(memberIndex, message) || groupLog.isStowed(entry.position()))
        ? new OrderingMessage.Reference(message.sender(), message.multicast().seq())
        : new OrderingMessage.Whole(entry);
  }

  private boolean hasCopy(int memberIndex, LogEntry.Message message) {
    return message.sender() == memberIndex
        || (message.sender() != viewMembers.own() && message.multicast().isBulky());
  }
}
