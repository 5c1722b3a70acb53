package tessera.group.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.CopyRoom;
import tessera.group.message.StateTransferMessage.Chunk;
import tessera.group.message.StateTransferMessage.Mark;
import tessera.group.peer.GroupPeer;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;
import tessera.runtime.Clock;

/**
 * The chunks of a snapshot that have arrived so far. They outlive the transfer and the membership
 * phase that asked for them, so that a snapshot arrives in the end over a link that keeps breaking.
 * Each chunk names the bytes that it follows, so those of two snapshots are never joined.
 */
final class PartialSnapshot {
  /** After a partition the peers are heard again one by one, within about this time. */
  private static final long DONOR_WAIT_NANOS = SECONDS.toNanos(2);

  private static final CopyRoom.Purpose SNAPSHOTS = new CopyRoom.Purpose("fetched snapshots", 1);

  /** A snapshot is joined, checked, logged and restored, which takes this many times its size. */
  private static final int COPIES_TO_INSTALL = 4;

  private final MemoryBudget memory;
  private final CopyRoom.Claim room;
  private final List<Chunk> chunks = new ArrayList<>(0);
  private Mark end = Mark.START;
  private int bytes;

  /** The sender of the last chunk. It is preferred, because another's snapshot may differ. */
  private @Nullable GroupPeer donor;

  private long missedSinceNanos = Clock.NEVER;

  PartialSnapshot(MemoryBudget memory) {
    this.memory = memory;
    this.room = memory.claimFor(SNAPSHOTS);
  }

  /** Takes the room in which to install what has arrived, until {@link #releaseRoomToInstall}. */
  boolean tryHoldRoomToInstall() {
    return room.tryHold((long) COPIES_TO_INSTALL * bytes);
  }

  void releaseRoomToInstall() {
    room.hold(bytes);
  }

  Mark end() {
    return end;
  }

  int bytes() {
    return bytes;
  }

  /** Drops whatever lay after the chunk's start. Returns false if it follows nothing here. */
  boolean put(Chunk chunk, GroupPeer from) {
    int index = chunk.start().chunks();
    if (!chunk.start().equals(index < chunks.size() ? chunks.get(index).start() : end)) {
      return false;
    }
    while (chunks.size() > index) {
      count(-chunks.remove(chunks.size() - 1).weight());
    }
    donor = from;
    missedSinceNanos = Clock.NEVER;
    chunks.add(chunk);
    count(chunk.weight());
    end = chunk.start().after(chunk.bytes());
    return true;
  }

  private void count(int change) {
    bytes += change;
    memory.addPartial(change);
  }

  /**
   * Is called while no transfer runs. Gives the chunks up if the server's parts together do not fit
   * beside its states. The last part is kept, so that some snapshot arrives in the end.
   */
  void dropUnlessItFits(MemoryWait memoryWait) {
    if (bytes > 0 && memory.partial() > bytes && !memoryWait.hasMemoryFor(memory.partial())) {
      clear();
    }
  }

  Optional<GroupPeer> donorAmong(List<GroupPeer> donors) {
    return Optional.ofNullable(donor).filter(donors::contains);
  }

  /** Returns whether the donor is not among these, and may yet be back in a moment. */
  boolean awaitsDonor(List<GroupPeer> donors, StepTrigger trigger) {
    if (donor == null || donors.contains(donor)) {
      return false;
    }
    missedSinceNanos = Math.min(missedSinceNanos, trigger.nowNanos());
    return !trigger.isPast(missedSinceNanos + DONOR_WAIT_NANOS);
  }

  void forgetDonor() {
    donor = null;
  }

  /** Returns the whole snapshot, whose room stays taken. */
  byte[] take() {
    var whole = ByteBuffer.allocate(bytes);
    chunks.forEach(chunk -> whole.put(chunk.bytes()));
    dropChunks();
    return whole.array();
  }

  void clear() {
    dropChunks();
    room.release();
  }

  private void dropChunks() {
    chunks.clear();
    end = Mark.START;
    count(-bytes);
    forgetDonor();
  }
}
