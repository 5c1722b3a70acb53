package tessera.group.schedule;

import tessera.base.CopyRoom;
import tessera.link.Links;

/**
 * Accounts for the memory that a server's groups use for messages that they have to send or log.
 * State transfers do not count as used, so that a lagging peer makes no group refuse a message. The
 * {@link DonationQueue} bounds them at the donor.
 */
public final class MemoryBudget {
  private final long limit;
  private long used;
  private long fetched;
  private long partial;
  private CopyRoom copyRoom = CopyRoom.UNLIMITED;

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  public void useCopyRoom(CopyRoom room) {
    copyRoom = room;
  }

  /** Returns a claim for a copy of a state, on the room that this lane shares with the others. */
  public CopyRoom.Claim claimFor(CopyRoom.Purpose purpose) {
    return copyRoom.claim(purpose);
  }

  public void add(long bytes) {
    used += bytes;
  }

  /** Accounts for what was fetched, from its arrival until the log has synced it. */
  public void addFetched(long bytes) {
    fetched += bytes;
  }

  /** Accounts for the chunks of snapshots that have not arrived in full. */
  public void addPartial(long bytes) {
    partial += bytes;
  }

  public long partial() {
    return partial;
  }

  /** Returns whether the disk is keeping up with what this server fetches. */
  public boolean mayLogFetched() {
    return fetched <= limit;
  }

  public long used() {
    return used;
  }

  /** Returns whether groups that are making no progress should release their memory. */
  public boolean isTight() {
    return used > limit / 4;
  }

  /**
   * Returns whether the limit is exceeded. Entries that can be read back from the log are then
   * released, and senders get a small window.
   */
  public boolean isSpent() {
    return used > limit;
  }

  /** Returns whether the limit is exceeded so far that new messages are rejected. */
  public boolean isOverdrawn() {
    return used > limit + Math.max(limit / 2, Links.MAX_MESSAGE_BYTES);
  }
}
