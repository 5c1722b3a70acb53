package tessera.group.state;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.ByteSource;
import tessera.base.CopyRoom;
import tessera.group.api.GroupSettings;
import tessera.group.message.LogEntry;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.StateTransferMessage.Fetch;
import tessera.group.message.StateTransferMessage.Fetch.Need;
import tessera.group.message.StateTransferMessage.Mark;
import tessera.group.peer.GroupPeer;
import tessera.group.schedule.DonationQueue;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;

/**
 * The sending side of state transfer. It answers a fetch with log entries where it can, and
 * otherwise with a snapshot in chunks. Each fetch first waits for memory in the server's {@link
 * DonationQueue}, and is judged only then, as if the network had delayed it.
 *
 * <p>A receiver that was interrupted is not sent again what it has kept. It gets the last
 * checkpoint if that will do, because the current state may change before every attempt.
 */
public final class StateTransferDonor {

  /** With two, one slow receiver does not hold up the others. */
  private static final CopyRoom.Purpose SNAPSHOTS = new CopyRoom.Purpose("donations", 2);

  private final MemoryBudget memory;
  private final GroupLog groupLog;
  private final Checkpointer checkpointer;
  private final GroupSettings settings;
  private final DonationQueue queue;
  private final StepTrigger trigger;

  /** The size of the last snapshot if it found no room, so that it is not built in vain again. */
  private long refusedBytes;

  public StateTransferDonor(
      GroupLog groupLog, Checkpointer checkpointer, GroupResources resources, StepTrigger trigger) {
    this.memory = resources.memory();
    this.groupLog = groupLog;
    this.checkpointer = checkpointer;
    this.settings = resources.settings();
    this.queue = resources.donations();
    this.trigger = trigger;
  }

  public void onFetch(GroupPeer peer, Fetch fetch) {
    var response = new Response(peer, fetch);
    peer.donate(response);
    if (trigger.isHighPriority()) {
      response.raisePriority();
    }
  }

  /** The response to one fetch, from its wait in the queue until the link has taken all of it. */
  private final class Response implements GroupPeer.Donation {
    private final GroupPeer peer;
    private final Fetch fetch;
    private final DonationQueue.Ticket ticket;
    private final CopyRoom.Claim room = memory.claimFor(SNAPSHOTS);
    private @Nullable StateTransferMessage message;
    private @Nullable ByteSource snapshot;
    private Mark sent = Mark.START;
    private boolean hasOtherSnapshot;
    private boolean isLastUnreadable;
    private boolean isReading;
    private boolean isSent;
    private boolean isClosed;

    Response(GroupPeer peer, Fetch fetch) {
      this.peer = peer;
      this.fetch = fetch;
      this.ticket = queue.add(peer.server(), this::prepare);
    }

    @Override
    public long id() {
      return fetch.id();
    }

    @Override
    public boolean hasLostPeer() {
      return fetch.isPersistent() ? peer.isGone() : peer.seemsDead();
    }

    @Override
    public void raisePriority() {
      ticket.raisePriority();
    }

    @Override
    public @Nullable StateTransferMessage poll() {
      StateTransferMessage next = message;
      message = null;
      if (snapshot != null) {
        byte[] piece = snapshot.read(settings.batchBytes());
        snapshot = snapshot.remaining() == 0 ? null : snapshot;
        next = new StateTransferMessage.Chunk(id(), sent, piece, snapshot != null);
        sent = sent.after(piece);
      }
      isSent = next != null && snapshot == null;
      return next;
    }

    @Override
    public boolean isSent() {
      return isSent;
    }

    @Override
    public void close() {
      isClosed = true;
      message = null;
      snapshot = null;
      // A read cannot be cancelled, so its memory counts until it ends.
      if (!isReading) {
        release();
      }
    }

    private void release() {
      ticket.close();
      room.release();
    }

    private void prepare() {
      // The requester drops entries that conflict with the response, so this log must be in exactly
      // the view that it names.
      if (fetch.view() != Fetch.DELIVERED && groupLog.lastView() != fetch.view()) {
        refuse();
      } else if (fetch.need() == Need.SNAPSHOT
          || !groupLog.keeps(fetch.after() + 1)
          || (fetch.need() == Need.ANYTHING && prefersSnapshot())) {
        prepareSnapshot();
      } else {
        prepareTail();
      }
    }

    private boolean prefersSnapshot() {
      if (fetch.after() == 0 && checkpointer.wasFarLarger() && checkpointer.reaches(1)) {
        return true; // A newcomer may have room only for the present state.
      }
      return wasInterrupted()
          ? checkpointer.lastPosition() - fetch.after() > settings.longestTail()
          : groupLog.deliveredPosition() - fetch.after() > settings.longestTail()
              && checkpointer.reaches(fetch.after() + 1);
    }

    private boolean wasInterrupted() {
      return !fetch.kept().equals(Mark.START);
    }

    private void prepareTail() {
      boolean continuesLog = fetch.view() != Fetch.DELIVERED && groupLog.holds(fetch.logged());
      long from = Math.max(fetch.after(), continuesLog ? fetch.logged().position() : 0) + 1;
      long delivered = groupLog.deliveredPosition();
      long through = fetch.view() == Fetch.DELIVERED ? delivered : groupLog.last();
      int maxBytes = settings.batchBytes() * Math.min(fetch.batches(), Fetch.MAX_BATCHES);
      long readBytes = groupLog.bytesToRead(from, through, maxBytes);
      while (readBytes > DonationQueue.MAX_READ_BYTES && maxBytes > settings.batchBytes()) {
        maxBytes /= 2;
        readBytes = groupLog.bytesToRead(from, through, maxBytes);
      }
      ticket.hold(readBytes);
      groupLog.read(
          from,
          through,
          maxBytes,
          afterRead(entries -> onEntries(entries, from, through, delivered)));
    }

    private void onEntries(List<LogEntry> entries, long from, long through, long delivered) {
      boolean more = from + entries.size() <= through;
      if (entries.isEmpty() && more) {
        prepareSnapshot();
      } else {
        send(new StateTransferMessage.Tail(id(), entries, delivered, more));
      }
    }

    private void prepareSnapshot() {
      long position = fetch.need() == Need.SNAPSHOT ? fetch.after() : fetch.after() + 1;
      // The size of the last checkpoint usually saves building a snapshot that must then wait.
      if (checkpointer.reaches(position)
          && !tryHold(Math.max(refusedBytes, checkpointer.lastBytes()))) {
        return;
      }
      if (wasInterrupted()
          && checkpointer.lastPosition() >= Math.max(position, 1)
          && !isLastUnreadable) {
        checkpointer.giveLast(afterRead(this::onLastCheckpoint));
      } else {
        checkpointer.give(position, afterRead(this::onSnapshot));
      }
    }

    private void onLastCheckpoint(Optional<ByteSource> given) {
      if (given.isPresent()) {
        onSnapshot(given);
      } else {
        isLastUnreadable = true;
        prepareSnapshot();
      }
    }

    private void onSnapshot(Optional<ByteSource> given) {
      if (given.isEmpty()) {
        refuse();
      } else if (tryHold(given.get().remaining())) {
        if (hasOtherSnapshot || skipKept(given.get())) {
          snapshot = given.get();
          peer.wake();
        } else {
          hasOtherSnapshot = true;
          prepareSnapshot();
        }
      }
    }

    /** Reads past what the receiver has kept, and returns whether that is of this snapshot. */
    private boolean skipKept(ByteSource source) {
      Mark skipped = Mark.START;
      while (skipped.chunks() < fetch.kept().chunks() && source.remaining() > 0) {
        skipped = skipped.after(source.read(settings.batchBytes()));
      }
      sent = skipped.equals(fetch.kept()) ? skipped : Mark.START;
      return sent.equals(fetch.kept());
    }

    private boolean tryHold(long snapshotBytes) {
      if (hasLostPeer() && ticket.isLarge(snapshotBytes)) {
        // It could keep its slot for ever, since no later verdict would take it back.
        refuse();
        return false;
      }
      if (!ticket.tryHoldSnapshot(snapshotBytes)) {
        room.release();
        return false;
      }
      // Making or reading a snapshot takes as much again.
      boolean fits =
          !LargeCheckpoint.isLarge(snapshotBytes, settings) || room.tryHold(2 * snapshotBytes);
      refusedBytes = fits ? 0 : snapshotBytes;
      if (!fits) {
        refuse();
      }
      return fits;
    }

    private void refuse() {
      send(new StateTransferMessage.Unavailable(id(), groupLog.delivered().end()));
    }

    private void send(StateTransferMessage only) {
      room.release();
      ticket.hold(only.weight());
      message = only;
      peer.wake();
    }

    /** Returns the callback for a read, which drops the result if the fetch has ended meanwhile. */
    private <T> Consumer<T> afterRead(Consumer<T> next) {
      isReading = true;
      return result -> {
        isReading = false;
        if (isClosed) {
          release();
        } else {
          next.accept(result);
        }
      };
    }
  }
}
