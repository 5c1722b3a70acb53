package tessera.group.schedule;

import tessera.link.Links;

/**
 * Accounts for the memory that a server's groups use for messages that they have to send or log.
 */
public final class MemoryBudget {
  private final long limit;
  private long used;
  private long donated;

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  public void add(long bytes) {
    used += bytes;
  }

  /** Accounts for state-transfer responses, which can be neither spilled to disk nor discarded. */
  public void addDonated(long bytes) {
    donated += bytes;
    used += bytes;
  }

  /**
   * Returns whether there is memory for another state-transfer response. If not, requesters must
   * use other donors until some of the queued responses have been sent.
   */
  public boolean mayDonate() {
    return donated <= limit / 2;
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
