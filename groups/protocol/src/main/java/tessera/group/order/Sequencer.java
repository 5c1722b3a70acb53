package tessera.group.order;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;
import static tessera.group.peer.Cursor.ANNOUNCED;
import static tessera.group.peer.Cursor.SENT_SEQ;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.SequencerBalancer;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;

/**
 * Assigns positions to messages while this member holds the ordering token, and announces the order
 * to the other members in batches (Isis's ABCAST). An announcement includes the content of the
 * sequencer's own messages and of other members' small messages, and refers to the rest by sender
 * and sequence number. A member has no sequencer until it gets the token or an offer.
 */
final class Sequencer {
  private record Offer(int sender, OrderingMessage.Data data) {}

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final Predicate<byte[]> precedes;
  private final ThriftyQuorum quorum;
  private final SequencerBalancer.Tally tally;
  private final int batchBytes;

  /**
   * The messages that are waiting for a position. They may arrive before the token does. The
   * senders' flow-control windows bound this queue. It is null while it is empty.
   */
  private @Nullable ArrayDeque<Offer> offers;

  private long orderedThrough;
  private long lastBulkyPosition;

  Sequencer(
      ViewMembers viewMembers,
      OrderingComponents components,
      GroupResources resources,
      SequencerBalancer.TokenLoad tokenLoad) {
    this.viewMembers = viewMembers;
    this.groupLog = components.groupLog();
    this.pendingMulticasts = components.pendingMulticasts();
    this.precedes = components.precedes();
    this.quorum = new ThriftyQuorum(viewMembers, groupLog, components.trigger(), resources);
    this.tally = resources.balancer().tally(tokenLoad);
    this.batchBytes = resources.settings().orderBytes();
  }

  /**
   * Whether this member is the sequencer. Logging the token pass is enough, because a log has no
   * gaps, so the member then has every earlier entry.
   */
  private boolean holdsToken() {
    return groupLog.sequencer() == viewMembers.own();
  }

  int prefetch(int depth) {
    return switch (depth) {
      case 0 -> (int) orderedThrough + Prefetch.field(offers);
      case 1 -> quorum.prefetch(0) + tally.prefetch();
      default -> quorum.prefetch(1);
    };
  }

  /** Orders the messages at once if nothing is ahead of them, and otherwise queues them. */
  void onOffer(int sender, OrderingMessage.Data data, boolean mayLog) {
    if (offers == null && mayLog && data.tokenPosition() == groupLog.tokenPosition()) {
      orderOffer(sender, data);
      return;
    }
    if (offers == null) {
      offers = new ArrayDeque<>(2);
    }
    offers.add(new Offer(sender, data));
  }

  /**
   * Orders all waiting messages if this member holds the token. It drops the offers for token terms
   * that have ended, since their senders will offer the messages again.
   */
  void orderWaiting(boolean mayLog) {
    boolean mayOrder = mayLog && holdsToken();
    if (offers != null) {
      long tokenTerm = groupLog.tokenPosition();
      offers.removeIf(offer -> offer.data().tokenPosition() < tokenTerm);
      while (mayOrder && !offers.isEmpty()) {
        Offer offer = offers.remove();
        orderOffer(offer.sender(), offer.data());
      }
      offers = offers.isEmpty() ? null : offers;
    }
    if (mayOrder) {
      orderOwn();
    }
  }

  private void orderOwn() {
    if (!pendingMulticasts.isEmpty()) {
      int own = viewMembers.own();
      long seq = Math.max(viewMembers.get(own, SENT_SEQ), pendingMulticasts.firstSeq() - 1);
      while (seq < pendingMulticasts.lastSeq()) {
        orderMessage(own, requireNonNull(pendingMulticasts.find(++seq)));
      }
      viewMembers.set(own, SENT_SEQ, seq);
    }
  }

  /** Chooses the members that are asked for the new entries. The safe position must be current. */
  void askQuorum() {
    quorum.step();
  }

  void close() {
    quorum.close();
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

  /** Wakes the link to each member that has yet to be sent positions, lazily unless it is asked. */
  void wakeLinks() {
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (viewMembers.isListening(memberIndex) && hasPendingFor(memberIndex)) {
        if (nextToAnnounce(memberIndex) <= quorum.askedOf(memberIndex)) {
          viewMembers.peer(memberIndex).wake();
        } else {
          viewMembers.peer(memberIndex).wakeLazily();
        }
      }
    }
  }

  /**
   * Whether no more is pending for the member than being lazy explains. A bulky message is never
   * sent lazily, so a member that still waits for one is not keeping up.
   *
   * @param synced the end of the member's log, which is beyond what it was sent if it has fetched
   */
  boolean hasShortBatchFor(int memberIndex, long synced) {
    long held = Math.max(announcedTo(memberIndex), synced);
    return hasPendingFor(memberIndex)
        && held >= lastBulkyPosition
        && orderedThrough - held <= 2 * ThriftyQuorum.MAX_TRAILING_ENTRIES;
  }

  long announcedTo(int memberIndex) {
    return viewMembers.get(memberIndex, ANNOUNCED);
  }

  OrderingMessage.Order take(int memberIndex) {
    long first = nextToAnnounce(memberIndex);
    long last = lastToAnnounce(memberIndex);
    var slots = new ArrayList<OrderingMessage.Slot>(2);
    for (int bytes = 0; first + slots.size() <= last && bytes < batchBytes; ) {
      OrderingMessage.Slot slot = slotOf(groupLog.entry(first + slots.size()), memberIndex);
      slots.add(slot);
      bytes += slot.weight();
    }
    viewMembers.set(memberIndex, ANNOUNCED, first + slots.size() - 1);
    return new OrderingMessage.Order(viewMembers.viewNumber(), first, slots);
  }

  private void orderOffer(int sender, OrderingMessage.Data data) {
    invariant(
        holdsToken() && data.tokenPosition() == groupLog.tokenPosition(),
        "a message is ordered only in the turn that it was offered to");
    for (Multicast message : data.messages()) {
      if (message.audience() == Multicast.Audience.APPLICATION
          && precedes.test(message.payload())) {
        orderOwn();
      }
      orderMessage(sender, message);
    }
  }

  private void orderMessage(int sender, Multicast message) {
    var entry =
        new LogEntry.Message(groupLog.last() + 1, viewMembers.viewNumber(), sender, message);
    order(entry);
    quorum.onOrdered(entry);
    if (message.isBulky()) {
      lastBulkyPosition = entry.position();
    }
    // The few messages of a hash comparison do not count as load.
    if (message.audience() == Multicast.Audience.APPLICATION) {
      tally.add(1);
      if (sender != viewMembers.own()
          && tally.onMessageOf(viewMembers.peer(sender).server(), entry.position())) {
        quorum.broadcast(); // Only the sender knows which majority is nearest to it.
      }
    }
  }

  private void order(LogEntry entry) {
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      // Entries that other sequencers ordered in the meantime are not announced from here.
      if (announcedTo(memberIndex) >= orderedThrough) {
        viewMembers.set(memberIndex, ANNOUNCED, groupLog.last());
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
    return Math.max(announcedTo(memberIndex) + 1, groupLog.firstInMemory());
  }

  private long lastToAnnounce(int memberIndex) {
    return Math.min(orderedThrough, ThriftyQuorum.disclosedTo(memberIndex, viewMembers, groupLog));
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
