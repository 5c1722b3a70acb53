package tessera.group;

import static tessera.base.Invariants.invariant;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A replica's own messages, from when they are multicast until it delivers them. */
final class Outbox {
  /** The window: it bounds what every other part holds of one sender's messages. */
  static final int MAX_MESSAGES = 4096;

  static final int MAX_BYTES = 4 << 20;

  /** The window while the budget is spent, which leaves the rest of it to groups that keep up. */
  private static final int SCARCE_BYTES = 16 << 10;

  private final Ring<Multicast> messages;
  private final MemoryBudget memory;
  private final Waker waker;
  private long bytes;
  private long lastBulkySeq;

  Outbox(long firstSeq, MemoryBudget memory, Waker waker) {
    this.messages = new Ring<>(firstSeq);
    this.memory = memory;
    this.waker = waker;
  }

  long add(Multicast.Audience audience, byte[] payload) {
    var message = new Multicast(messages.last() + 1, audience, payload);
    messages.add(message);
    if (message.isBulky()) {
      lastBulkySeq = message.seq();
    }
    account(message.weight());
    waker.nudge();
    return message.seq();
  }

  boolean hasRoom() {
    return messages.size() < MAX_MESSAGES
        && bytes < (memory.isSpent() ? SCARCE_BYTES : MAX_BYTES)
        && !memory.isOverdrawn();
  }

  boolean hasAnyFor(Multicast.Audience audience) {
    return LongStream.rangeClosed(firstSeq(), lastSeq())
        .anyMatch(seq -> messages.get(seq).audience() == audience);
  }

  boolean isEmpty() {
    return messages.size() == 0;
  }

  long firstSeq() {
    return messages.first();
  }

  long lastSeq() {
    return messages.last();
  }

  boolean hasBulkyAfter(long seq) {
    return lastBulkySeq > seq && lastBulkySeq >= firstSeq();
  }

  @Nullable Multicast find(long seq) {
    return messages.has(seq) ? messages.get(seq) : null;
  }

  /** Strikes off a message that was delivered. False if it had been given up. */
  boolean onDelivered(long seq) {
    if (seq < messages.first()) {
      return false;
    }
    invariant(seq == messages.first(), "a member's messages are delivered in the order sent");
    account(-messages.removeFirst().weight());
    return true;
  }

  /** Gives up the messages. Those that have left may still be delivered. */
  void startAfresh() {
    if (!isEmpty()) {
      giveUp();
      // Members hold copies that may never be ordered, until they log a later one of this sender's.
      add(Multicast.Audience.NOBODY, new byte[0]);
    }
  }

  void giveUp() {
    while (!isEmpty()) {
      account(-messages.removeFirst().weight());
    }
  }

  private void account(long change) {
    bytes += change;
    memory.add(change);
  }
}
