package tessera.group.state;

import java.util.function.LongSupplier;
import tessera.group.api.GroupSettings;

/**
 * Decides when a group's log is worth a checkpoint, by weighing its cost against a restart's.
 *
 * <p>A checkpoint costs in proportion to the state's size. The log after it costs in proportion to
 * its size and to its age, since a restart may come at any time. So a checkpoint is due when the
 * product of those two passes a multiple of the state's size. That is Young's rule (CACM 1974): a
 * group that is a hundred times as busy takes ten times as many checkpoints. The multiple grows
 * with the sum of the server's states, because one log matters less to a restart that has much to
 * restore.
 *
 * <p>A server with few groups can afford far more. So a checkpoint is also taken early, as long as
 * a small allowance of the whole server covers it.
 */
final class CheckpointInterval {
  /** Checkpoints that are due add at most a quarter to what a group writes. */
  private static final int LOGGED_BYTES_PER_CHECKPOINT_BYTE = 4;

  /** A log of the usual size waits a gap for each such part of the server's states. */
  private static final long STATE_BYTES_PER_GAP = 8 << 20;

  /** No checkpoint comes after a log that is this many times shorter or longer than usual. */
  private static final int RANGE = 8;

  /** A replay takes one turn, so a log of this many times the least size waits for one gap only. */
  private static final int LONG_LOG = 16;

  private final GroupSettings settings;
  private final LongSupplier allStatesBytes;
  private long stateBytes;
  private long sinceNanos;
  private long loggedBytes;

  CheckpointInterval(GroupSettings settings, LongSupplier allStatesBytes, long nowNanos) {
    this.allStatesBytes = allStatesBytes;
    this.settings = settings;
    this.sinceNanos = nowNanos;
  }

  void onCheckpoint(int stateBytes, long nowNanos) {
    this.stateBytes = stateBytes;
    sinceNanos = nowNanos;
    loggedBytes = 0;
  }

  int prefetch() {
    return (int) loggedBytes;
  }

  void onLogged(long bytes) {
    loggedBytes += bytes;
  }

  /** Returns the size of the state in the last checkpoint. */
  long stateBytes() {
    return stateBytes;
  }

  /** The first checkpoint goes by size alone, because its cost is not known. */
  boolean isDue(long nowNanos) {
    long usualBytes = usualBytes();
    return loggedBytes >= usualBytes
        && (stateBytes == 0
            || loggedBytes >= RANGE * usualBytes
            || (loggedBytes >= (long) LONG_LOG * settings.checkpointBytes()
                && nowNanos - sinceNanos >= settings.checkpointGapNanos())
            || hasCostOf(1 + allStatesBytes.getAsLong() / STATE_BYTES_PER_GAP, nowNanos));
  }

  boolean allowsEarly(long nowNanos) {
    return loggedBytes * RANGE >= usualBytes() && hasCostOf(1, nowNanos);
  }

  /** Returns whether the log is long enough for a checkpoint that writes this much besides. */
  boolean outweighs(long bytes) {
    return bytes <= settings.checkpointBytes()
        || loggedBytes >= LOGGED_BYTES_PER_CHECKPOINT_BYTE * bytes;
  }

  private boolean hasCostOf(long gaps, long nowNanos) {
    return (double) loggedBytes * (nowNanos - sinceNanos)
        >= (double) usualBytes() * gaps * settings.checkpointGapNanos();
  }

  private long usualBytes() {
    return Math.max(settings.checkpointBytes(), LOGGED_BYTES_PER_CHECKPOINT_BYTE * stateBytes);
  }
}
