package tessera.group.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The sizes by which groups bound their work.
 *
 * @param checkpointBytes the least that a group logs between two checkpoints of its own accord
 * @param checkpointGapNanos the time that it usually leaves between them, however busy
 * @param batchBytes the size of one piece of a transfer, or of one run of messages
 * @param longestTail a member further behind than this many entries is given a snapshot
 * @param unstableBytes the server's budget for entries kept in memory to be sent again
 * @param busyEntries a group that orders this many in half a second is worth balancing
 * @param workPerFlush how many routine steps, or their worth, come before links and log have a turn
 */
public record GroupSettings(
    int checkpointBytes,
    long checkpointGapNanos,
    int batchBytes,
    int longestTail,
    long unstableBytes,
    int busyEntries,
    int workPerFlush) {
  public static final GroupSettings DEFAULT =
      new GroupSettings(64 << 10, SECONDS.toNanos(4), 32 << 10, 20_000, 20 << 20, 100, 1024);

  /** So small that a short simulation reaches every limit. */
  public static GroupSettings small() {
    return new GroupSettings(2 << 10, MILLISECONDS.toNanos(20), 512, 24, 8 << 10, 3, 4);
  }
}
