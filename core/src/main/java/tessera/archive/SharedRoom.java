package tessera.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The one room that the archives on a disk share. It depends on the disk's size alone, so other
 * files never shrink it. Any thread may use this.
 *
 * <p>When the room is short, the streams of all archives get the same limit on their size, which is
 * as high as the room allows. So the largest lose their oldest entries, and the others lose none.
 */
public final class SharedRoom {
  private static final long[] NO_SIZES = {};

  private final List<Part> parts = new ArrayList<>();
  private long limitUnderQuota = Long.MAX_VALUE;

  synchronized Part join(ArchiveFolder folder) {
    var part = new Part(folder);
    parts.add(part);
    return part;
  }

  private long usedBytes() {
    return parts.stream().mapToLong(part -> Math.max(0, part.bytes - part.exemptBytes)).sum();
  }

  /** One archive's part in the room. */
  final class Part {
    private final ArchiveFolder folder;
    private long bytes;

    /** All bytes are exempt until a survey has shown which are. */
    private long exemptBytes = Long.MAX_VALUE;

    /** The sizes of the streams, if they have been measured since the room became short. */
    private long[] sizes = NO_SIZES;

    private Part(ArchiveFolder folder) {
      this.folder = folder;
    }

    ArchiveFolder folder() {
      return folder;
    }

    /** Reports this archive's size, and asks the disk for its own. */
    Room measure(long ownBytes) throws IOException {
      ArchiveFolder.Space space = folder.space();
      long share = Math.min(space.allowed(), space.total() - Room.headroomOf(space));
      synchronized (SharedRoom.this) {
        bytes = ownBytes;
        var room = new Room(usedBytes(), Math.min(share, limitUnderQuota), space);
        if (!room.isShort()) {
          parts.forEach(part -> part.sizes = NO_SIZES);
        }
        return room;
      }
    }

    /**
     * Reports what a survey has found, and returns the most that any stream may take for all to fit
     * in the target. Archives that have yet to report count as empty, which errs towards keeping.
     */
    long limitOfEach(long[] ownSizes, long ownExemptBytes, long targetBytes) {
      long[] ascending;
      synchronized (SharedRoom.this) {
        sizes = ownSizes;
        exemptBytes = ownExemptBytes;
        ascending = parts.stream().flatMapToLong(part -> Arrays.stream(part.sizes)).toArray();
      }
      Arrays.sort(ascending);
      long left = targetBytes;
      for (int i = 0; i < ascending.length; i++) {
        long equalPart = left / (ascending.length - i);
        if (ascending[i] > equalPart) {
          return equalPart;
        }
        left -= ascending[i];
      }
      return Long.MAX_VALUE;
    }

    /**
     * Lowers the limit after a {@link QuotaProbe} has found a quota. That cannot be more than all
     * that is in use on the disk, so archives beyond their share of that are beyond their share of
     * the quota, whatever other programs have written. They give up an eighth at a time.
     */
    void onQuotaReached(ArchiveFolder.Space space) {
      double share = (double) space.allowed() / space.total();
      long shareOfQuota = (long) (share * (space.total() - space.free()));
      synchronized (SharedRoom.this) {
        if (usedBytes() > shareOfQuota) {
          limitUnderQuota = Math.min(limitUnderQuota, Math.max(shareOfQuota, usedBytes() / 8 * 7));
        }
      }
    }
  }
}
