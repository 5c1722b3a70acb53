package tessera.group.schedule;

import tessera.link.Links;

/** The bytes that a server's groups hold in memory in order to send or to log them. */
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

  /** For the answers to fetches, which can be neither stowed nor given up. */
  public void addDonated(long bytes) {
    donated += bytes;
    used += bytes;
  }

  /** If not, askers are sent to other donors until some of what is under way has left. */
  public boolean mayDonate() {
    return donated <= limit / 2;
  }

  public long used() {
    return used;
  }

  /** From here on, groups that stand still give back what they hold. */
  public boolean isTight() {
    return used > limit / 4;
  }

  /** From here on, what the log can give back is let go, and senders get a small window. */
  public boolean isSpent() {
    return used > limit;
  }

  /** From here on, new messages are turned away. */
  public boolean isOverdrawn() {
    return used > limit + Math.max(limit / 2, Links.MAX_MESSAGE_BYTES);
  }
}
