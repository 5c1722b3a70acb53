package tessera.group.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.ByteSource;
import tessera.group.api.GroupSettings;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;

/**
 * A checkpoint that is being logged one piece at a time, so that its size affects neither the
 * length of a turn nor that of the other groups' syncs.
 */
final class LargeCheckpoint {
  /** A piece is as large as this many chunks of a state transfer. */
  private static final int CHUNKS_PER_PIECE = 2;

  private static final int MIN_PIECES = 2;
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(1);

  private final long position;
  private final int stateBytes;
  private final ByteSource bytes;
  private final GroupLog groupLog;
  private final int pieceBytes;
  private final StepTrigger trigger;
  private int written;
  private long nextNanos;

  LargeCheckpoint(
      OpenSnapshot snapshot, GroupLog groupLog, GroupSettings settings, StepTrigger trigger) {
    this.position = snapshot.position();
    this.stateBytes = snapshot.state().remaining();
    this.bytes = snapshot.bytes();
    this.groupLog = groupLog;
    this.pieceBytes = CHUNKS_PER_PIECE * settings.batchBytes();
    this.trigger = trigger;
  }

  static boolean isLarge(int stateBytes, GroupSettings settings) {
    return stateBytes > MIN_PIECES * CHUNKS_PER_PIECE * settings.batchBytes();
  }

  long position() {
    return position;
  }

  int stateBytes() {
    return stateBytes;
  }

  /** Logs the next piece if it is due, and returns whether that has completed the checkpoint. */
  boolean step() {
    while (trigger.isPast(nextNanos)) {
      byte[] piece = bytes.read(pieceBytes);
      if (bytes.remaining() == 0) {
        groupLog.completeCheckpoint(position, piece);
        return true;
      }
      groupLog.writePiece(written++, piece);
      nextNanos = trigger.nowNanos() + PAUSE_NANOS;
    }
    return false;
  }
}
