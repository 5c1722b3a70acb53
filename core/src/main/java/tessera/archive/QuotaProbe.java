package tessera.archive;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.runtime.Clock;

/**
 * Finds out whether writes fail because of a quota, which a disk's figures do not show. The disk
 * must keep saying that it has no room for the bytes of a trial file, while it reports ample free
 * space. No other error counts, nor does a file that cannot be made, as for lack of inodes. Nor do
 * refusals that go on after room for the trial has been freed, since a quota would allow it.
 *
 * <p>Each trial must get its first byte written. That shows that the disk gives back the room which
 * the trial before has freed, and so that a cut would help.
 */
final class QuotaProbe {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaProbe.class);
  private static final int UPKEEPS_TO_BE_SURE = 3;
  private static final int PIECES = 256;

  private final ArchiveFolder folder;
  private final SharedRoom room;
  private final ArchiveSettings settings;
  private boolean isReached;
  private long refusedSinceNanos = Clock.NEVER;

  /** The least that the disk has reported as free since the refusals began. */
  private long leastFreeBytes = Long.MAX_VALUE;

  QuotaProbe(ArchiveFolder folder, SharedRoom room, ArchiveSettings settings) {
    this.folder = folder;
    this.room = room;
    this.settings = settings;
  }

  /** Tries the disk if a write or the last trial has failed. */
  void step(boolean hasWriteFailed, long nowNanos) throws IOException {
    if (!hasWriteFailed && refusedSinceNanos == Clock.NEVER) {
      return;
    }
    long freeBytes = folder.space().free();
    leastFreeBytes = Math.min(leastFreeBytes, freeBytes);
    if (!seemsFree() || !isRefused()) {
      refusedSinceNanos = Clock.NEVER;
      leastFreeBytes = Long.MAX_VALUE;
      isReached = false;
    } else if (refusedSinceNanos == Clock.NEVER
        || freeBytes - leastFreeBytes > settings.workingBytes()) {
      refusedSinceNanos = nowNanos;
    } else if (nowNanos - refusedSinceNanos >= UPKEEPS_TO_BE_SURE * settings.upkeepNanos()) {
      refusedSinceNanos = nowNanos;
      if (folder.space().hasShare()) {
        room.onQuotaReached(folder.space());
      }
      if (!isReached) {
        isReached = true;
        LOG.warn(
            "The disk refuses writes although it shows free space, as under a quota. Raise that, or"
                + " purge boards. A --history-share that fits in it cuts the oldest edits instead.");
      }
    }
  }

  /** Returns whether a quota has been found, and still refuses writes. */
  boolean isReached() {
    return isReached;
  }

  private boolean seemsFree() throws IOException {
    return folder.space().free() > 2 * settings.workingBytes();
  }

  private boolean isRefused() {
    try {
      ArchiveFolder.NewFile trial = folder.create("trial");
      boolean hasBegun = false;
      try {
        byte[] piece = new byte[(int) (settings.workingBytes() / PIECES)];
        trial.append(piece, 1);
        hasBegun = true;
        for (int i = 0; i < PIECES; i++) {
          trial.append(piece, piece.length);
        }
        return false;
      } catch (ArchiveFolder.NoRoomException refused) {
        return hasBegun && seemsFree();
      } finally {
        trial.abandon();
      }
    } catch (IOException provesNothing) {
      return false;
    }
  }
}
