package tessera.group.schedule;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * Bounds the memory of a server's state-transfer responses. A fetch waits here, where it costs a
 * few fields, and its response is read or built only at its turn. The response then counts until
 * the link has taken all of it.
 *
 * <p>Each receiver has its own queue and its own share of the limit, and may always have one
 * response, so slow receivers cannot shut out another. A snapshot that is larger than a share waits
 * for one of a few slots instead, and so does not hold up the receiver's other groups.
 *
 * <p>Nothing is refused, and a response that has begun waits only for the disk and the link, never
 * for another group or for a view. Every fetch therefore gets its turn, and the bound cannot
 * deadlock a view change.
 */
public final class DonationQueue {
  /** Scattered entries are read together with what lies between them, so fewer are sent at once. */
  public static final int MAX_READ_BYTES = 4 << 20;

  private static final int SHARES = 8;

  /** Each receiver may have one large snapshot, so one slow receiver leaves a slot for the rest. */
  private static final int LARGE_SLOTS = 2;

  private final MemoryBudget memory;
  private final long limit;
  private final long share;
  private final int turnsPerRun;
  private final Map<ServerId, Receiver> receivers = new LinkedHashMap<>();
  private long ordinaryBytes;
  private long largeBytes;
  private int largeSlotsTaken;
  private boolean mayHaveTurns;

  public DonationQueue(long limit, int turnsPerRun, MemoryBudget memory) {
    this.memory = memory;
    this.limit = limit;
    this.share = limit / SHARES;
    this.turnsPerRun = turnsPerRun;
  }

  /**
   * Queues a fetch. The action runs at its turn, never within this call, and must make the ticket
   * {@linkplain Ticket#hold hold} the response's size or close it.
   */
  public Ticket add(ServerId server, Runnable onTurn) {
    var ticket = new Ticket(receivers.computeIfAbsent(server, Receiver::new), onTurn);
    ticket.receiver.tickets++;
    ticket.waitIn(ticket.receiver.ordinary);
    return ticket;
  }

  /** Returns the size of the responses that are being read or sent. */
  public long bytes() {
    return ordinaryBytes + largeBytes;
  }

  public boolean wantsRun() {
    return mayHaveTurns;
  }

  /** Gives turns to the receivers in rotation, for as long as there is memory. */
  public void run() {
    for (int turns = 0; mayHaveTurns && turns < turnsPerRun; ) {
      mayHaveTurns = false;
      for (Receiver receiver : List.copyOf(receivers.values())) {
        Ticket next = receiver.takeNext();
        if (next != null) {
          mayHaveTurns = true;
          turns++;
          next.onTurn.run();
        }
      }
    }
  }

  /** One fetch's place in the queue, and later its claim on the memory. */
  public final class Ticket {
    private final Receiver receiver;
    private final Runnable onTurn;
    private @Nullable Line line;
    private long bytes;
    private boolean isAwaited;
    private boolean isClosed;

    private Ticket(Receiver receiver, Runnable onTurn) {
      this.receiver = receiver;
      this.onTurn = onTurn;
    }

    /** Moves the fetch ahead of those for which no client is waiting. */
    public void raisePriority() {
      isAwaited = true;
      if (line != null && line.others.remove(this)) {
        line.awaited.add(this);
      }
    }

    /** Returns whether a snapshot of this size needs one of the slots for large ones. */
    public boolean isLarge(long snapshotBytes) {
      return snapshotBytes > share;
    }

    /** Sets the memory that the response takes. */
    public void hold(long responseBytes) {
      long change = responseBytes - bytes;
      bytes = responseBytes;
      if (equals(receiver.sendingLarge)) {
        largeBytes += change;
      } else {
        ordinaryBytes += change;
        receiver.bytes += change;
      }
      mayHaveTurns |= change < 0;
    }

    /**
     * Like {@link #hold}, for a snapshot. If it is large and no slot is free, this returns false.
     * The caller must then drop the snapshot, and gets another turn when it has a slot.
     */
    public boolean tryHoldSnapshot(long snapshotBytes) {
      if (isLarge(snapshotBytes) && !equals(receiver.sendingLarge)) {
        hold(0);
        if (!receiver.hasFreeSlot() || isAnyLargeDue()) {
          waitIn(receiver.large);
          return false;
        }
        receiver.giveSlotTo(this);
      }
      hold(snapshotBytes);
      return true;
    }

    /** Leaves the queue, or gives the memory back. */
    public void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      hold(0);
      if (line != null) {
        line.awaited.remove(this);
        line.others.remove(this);
        line = null;
      }
      if (equals(receiver.sendingLarge)) {
        receiver.sendingLarge = null;
        largeSlotsTaken--;
        mayHaveTurns = true;
      }
      if (--receiver.tickets == 0) {
        receivers.remove(receiver.server);
      }
    }

    private void waitIn(Line chosen) {
      line = chosen;
      (isAwaited ? chosen.awaited : chosen.others).add(this);
      mayHaveTurns = true;
    }
  }

  private boolean isAnyLargeDue() {
    return receivers.values().stream().anyMatch(Receiver::isLargeDue);
  }

  private final class Receiver {
    final ServerId server;
    final Line ordinary = new Line();
    final Line large = new Line();
    @Nullable Ticket sendingLarge;
    long bytes;
    int tickets;

    Receiver(ServerId server) {
      this.server = server;
    }

    @Nullable Ticket takeNext() {
      // Freed slots go to the receivers in their order, whichever of them is visited first.
      if (isLargeDue()
          && receivers.values().stream()
              .filter(Receiver::isLargeDue)
              .limit(1)
              .anyMatch(this::equals)) {
        Ticket next = large.take();
        giveSlotTo(next);
        return next;
      }
      boolean hasRoom = bytes == 0 || (bytes < share && ordinaryBytes < limit);
      return hasRoom && !ordinary.isEmpty() && !awaitsLarge() ? ordinary.take() : null;
    }

    /** While memory is short, a large snapshot within the limit is the receiver's one response. */
    boolean awaitsLarge() {
      long nextBytes = Math.min(MAX_READ_BYTES, limit / 2); // Its size is known only at its turn.
      return sendingLarge != null
          && sendingLarge.bytes <= limit
          && DonationQueue.this.bytes() + memory.used() + nextBytes >= limit;
    }

    boolean isLargeDue() {
      return hasFreeSlot() && !large.isEmpty();
    }

    boolean hasFreeSlot() {
      return sendingLarge == null && largeSlotsTaken < LARGE_SLOTS;
    }

    /** The receiver also goes to the end of the order, so that the next slot is another's. */
    void giveSlotTo(Ticket ticket) {
      sendingLarge = ticket;
      largeSlotsTaken++;
      receivers.remove(server);
      receivers.put(server, this);
    }
  }

  /** Waiting fetches. Those for which a client is waiting get every other turn. */
  private static final class Line {
    final Set<Ticket> awaited = new LinkedHashSet<>();
    final Set<Ticket> others = new LinkedHashSet<>();
    boolean wasAwaited;

    boolean isEmpty() {
      return awaited.isEmpty() && others.isEmpty();
    }

    Ticket take() {
      wasAwaited = others.isEmpty() || (!wasAwaited && !awaited.isEmpty());
      Set<Ticket> from = wasAwaited ? awaited : others;
      Ticket next = from.iterator().next();
      from.remove(next);
      next.line = null;
      return next;
    }
  }
}
