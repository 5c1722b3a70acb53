package tessera.group.state;

import tessera.base.ByteSource;
import tessera.group.api.GroupSettings;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.log.Log;

/**
 * A checkpoint that is being logged one piece at a time, so that its size affects neither the
 * length of a turn nor that of the other groups' syncs. Each piece waits until the one before is
 * synced, so a slow disk makes the checkpoint take longer and builds no backlog.
 *
 * <p>The log may be waiting for this checkpoint to free a segment, and grows meanwhile. A piece is
 * therefore larger than what all groups have logged since the one before, up to a limit. What a
 * piece could not take, because of that limit or for lack of segments, is added to the next ones.
 */
final class LargeCheckpoint {
  /** A piece is as large as this many chunks of a state transfer. */
  private static final int CHUNKS_PER_PIECE = 2;

  private static final int MIN_PIECES = 2;

  /**
   * While all of a server's states are rewritten once, its log grows by an eighth of their size.
   */
  private static final int PIECE_BYTES_PER_RECORD_BYTE = 8;

  private static final int MAX_GROWTH = 64;

  private final long position;
  private final int stateBytes;
  private final ByteSource bytes;
  private final GroupLog groupLog;
  private final Log log;
  private final int pieceBytes;
  private final StepTrigger trigger;
  private int written;
  private long recordBytes;
  private long owedBytes;
  private boolean awaitsSync;

  LargeCheckpoint(
      OpenSnapshot snapshot, GroupLog groupLog, GroupResources resources, StepTrigger trigger) {
    this.position = snapshot.position();
    this.stateBytes = snapshot.state().remaining();
    this.bytes = snapshot.bytes();
    this.groupLog = groupLog;
    this.log = resources.log();
    this.pieceBytes = CHUNKS_PER_PIECE * resources.settings().batchBytes();
    this.trigger = trigger;
    this.recordBytes = log.recordBytes();
  }

  static boolean isLarge(long stateBytes, GroupSettings settings) {
    return stateBytes > (long) MIN_PIECES * CHUNKS_PER_PIECE * settings.batchBytes();
  }

  long position() {
    return position;
  }

  int stateBytes() {
    return stateBytes;
  }

  /** Logs the next piece if it is due, and returns whether that has completed the checkpoint. */
  boolean step() {
    if (awaitsSync) {
      return false;
    }
    // The first piece is never the last, which must have others to adopt.
    owedBytes += PIECE_BYTES_PER_RECORD_BYTE * (log.recordBytes() - recordBytes);
    recordBytes = log.recordBytes();
    long paced = written == 0 ? 0 : owedBytes;
    int size = (int) Math.max(pieceBytes, Math.min(paced, (long) MAX_GROWTH * pieceBytes));
    byte[] piece = bytes.read(log.reserve(Math.min(size, bytes.remaining())) ? size : pieceBytes);
    owedBytes = Math.max(0, owedBytes - piece.length);
    if (bytes.remaining() == 0) {
      groupLog.completeCheckpoint(position, piece);
      return true;
    }
    groupLog.writePiece(written++, piece);
    awaitsSync = true;
    log.afterSync(this::onSynced);
    return false;
  }

  private void onSynced() {
    awaitsSync = false;
    trigger.wake();
  }
}
