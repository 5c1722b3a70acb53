package tessera.group;

import tessera.link.Links;

/** The bytes that a server's groups hold in memory in order to send or to log them. */
final class MemoryBudget {
  /** Roughly what the objects around one message take. */
  static final int OVERHEAD_BYTES = 64;

  private final long limit;
  private long used;
  private long donated;

  MemoryBudget(long limit) {
    this.limit = limit;
  }

  void add(long bytes) {
    used += bytes;
  }

  /** For the answers to fetches, which can be neither stowed nor given up. */
  void addDonated(long bytes) {
    donated += bytes;
    used += bytes;
  }

  /** If not, askers are sent to other donors until some of what is under way has left. */
  boolean mayDonate() {
    return donated <= limit / 2;
  }

  long used() {
    return used;
  }

  /** From here on, groups that stand still give back what they hold. */
  boolean isTight() {
    return used > limit / 4;
  }

  /** From here on, what the log can give back is let go, and senders get a small window. */
  boolean isSpent() {
    return used > limit;
  }

  /** From here on, new messages are turned away. */
  boolean isOverdrawn() {
    return used > limit + Math.max(limit / 2, Links.MAX_MESSAGE_BYTES);
  }
}
