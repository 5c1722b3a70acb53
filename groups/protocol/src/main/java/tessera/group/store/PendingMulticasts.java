package tessera.group.store;

import static tessera.base.Invariants.invariant;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;
import tessera.base.WaitTracer;
import tessera.group.message.Multicast;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;

/** A replica's own messages, from the time they are multicast until the replica delivers them. */
public final class PendingMulticasts extends RingBuffer<Multicast> {
  /** The send window. It bounds how many of one sender's messages every other component holds. */
  static final int MAX_MESSAGES = 4096;

  public static final int MAX_BYTES = 4 << 20;

  /**
   * The send window while the memory budget is exceeded. It leaves the remaining memory to groups
   * that are keeping up.
   */
  private static final int SCARCE_BYTES = 16 << 10;

  private final MemoryBudget memory;
  private final StepTrigger trigger;
  private final MulticastTimes times;
  private long bytes;
  private long lastBulkySeq;

  public PendingMulticasts(
      long firstSeq, MemoryBudget memory, StepTrigger trigger, WaitTracer tracer) {
    super(firstSeq);
    this.memory = memory;
    this.trigger = trigger;
    this.times = new MulticastTimes(tracer);
  }

  public long add(Multicast.Audience audience, byte[] payload) {
    var message = new Multicast(last() + 1, audience, payload);
    addLast(message);
    times.onSent(message.seq());
    if (message.isBulky()) {
      lastBulkySeq = message.seq();
    }
    account(message.weight());
    trigger.nudge();
    return message.seq();
  }

  public int prefetch(int depth) {
    return depth == 0 ? size() + Prefetch.field(trigger) : prefetchSlot(first());
  }

  public boolean hasRoom() {
    return size() < MAX_MESSAGES
        && bytes < (memory.isSpent() ? SCARCE_BYTES : MAX_BYTES)
        && !memory.isOverdrawn();
  }

  public boolean hasAnyFor(Multicast.Audience audience) {
    return LongStream.rangeClosed(firstSeq(), lastSeq())
        .anyMatch(seq -> get(seq).audience() == audience);
  }

  public boolean isEmpty() {
    return bytes == 0; // Even an empty message has a weight.
  }

  public long firstSeq() {
    return first();
  }

  public long lastSeq() {
    return last();
  }

  public boolean hasBulkyAfter(long seq) {
    return lastBulkySeq > seq && lastBulkySeq >= firstSeq();
  }

  public @Nullable Multicast find(long seq) {
    return has(seq) ? get(seq) : null;
  }

  /** Removes a delivered message. Returns its times, or null if it had been abandoned. */
  public WaitTracer.@Nullable Steps onDelivered(long seq) {
    if (seq < first()) {
      return null;
    }
    invariant(seq == first(), "a member's messages are delivered in the order sent");
    account(-removeFirst().weight());
    return times.removeFirst();
  }

  public MulticastTimes times() {
    return times;
  }

  /** Abandons the pending messages. Those that were already sent may still be delivered. */
  public void abandonAndAnnounce() {
    if (!isEmpty()) {
      giveUp();
      // Members keep copies that may never be ordered until they log a later message from this
      // sender.
      add(Multicast.Audience.NOBODY, new byte[0]);
    }
  }

  public void giveUp() {
    while (!isEmpty()) {
      onDelivered(first());
    }
  }

  private void account(long change) {
    bytes += change;
    memory.add(change);
  }
}
