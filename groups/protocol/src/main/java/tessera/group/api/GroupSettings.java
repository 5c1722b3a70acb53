package tessera.group.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The limits on the work and memory of a server's groups.
 *
 * @param checkpointBytes the minimum number of bytes that a group logs between two checkpoints that
 *     it starts itself
 * @param checkpointGapNanos the usual minimum time between those checkpoints, however busy the
 *     group is
 * @param batchBytes the size of one chunk of a state transfer, or of one batch of messages
 * @param longestTail a member that is more than this many entries behind receives a snapshot
 * @param unstableBytes the server's budget for entries that are kept in memory to be sent again
 * @param busyEntries a group that orders this many entries in half a second is busy, and its token
 *     is subject to load balancing
 * @param workPerFlush how many routine steps, or the equivalent in other work, run before the links
 *     and the log are flushed
 * @param catchUps how many replicas may catch up in the background at once
 */
public record GroupSettings(
    int checkpointBytes,
    long checkpointGapNanos,
    int batchBytes,
    int longestTail,
    long unstableBytes,
    int busyEntries,
    int workPerFlush,
    int catchUps) {
  private static final int MAX_PROCESSORS = 32;

  public static final GroupSettings DEFAULT = forProcessors(MAX_PROCESSORS);

  /**
   * Returns the limits for a server of this size. Its peers are assumed to be no larger, so a small
   * server asks them for little at a time, and thus for less when they answer late.
   */
  public static GroupSettings forProcessors(int processors) {
    return forLane(processors, 1);
  }

  /** Returns one lane's part of the limits for a server of this size. */
  public static GroupSettings forLane(int processors, int lanes) {
    int catchUps = Math.max(2, 2 * Math.min(processors, MAX_PROCESSORS) / lanes);
    return new GroupSettings(
        64 << 10, SECONDS.toNanos(4), 32 << 10, 20_000, (20 << 20) / lanes, 100, 1024, catchUps);
  }

  /** Returns limits so small that a short simulation reaches all of them. */
  public static GroupSettings small() {
    return new GroupSettings(2 << 10, MILLISECONDS.toNanos(20), 512, 24, 8 << 10, 3, 4, 2);
  }

  /** So many groups need several turns to react to a failure, and the idle ones put that off. */
  public int manyGroups() {
    return workPerFlush / 2;
  }

  /** The size of a batch of new messages. A link reassembles so much in a buffer that it reuses. */
  public int orderBytes() {
    return Math.min(batchBytes, 12 << 10);
  }
}
