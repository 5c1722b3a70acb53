package tessera.archive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * An archive's part in the one room that the archives on a disk share. That depends on the disk's
 * size alone, so other files never shrink it. Any thread may use this.
 *
 * <p>When the room is short, the streams of all archives get the same limit on their size, which is
 * as high as the room allows. So the largest lose their oldest entries, and the others lose none.
 */
public final class SharedRoom {
  private static final long[] NO_SIZES = {};

  /** Has this part too. */
  private final List<SharedRoom> parts;

  private volatile long bytes;

  /** All bytes are exempt until a survey has shown which are. */
  private volatile long exemptBytes = Long.MAX_VALUE;

  /** The sizes of the streams, if they have been measured since the room became short. */
  private volatile long[] sizes = NO_SIZES;

  private volatile long limitUnderQuota = Long.MAX_VALUE;

  /** Makes the room of an archive that is alone on its disk. */
  public SharedRoom() {
    this(new ArrayList<>());
  }

  private SharedRoom(List<SharedRoom> parts) {
    this.parts = parts;
    parts.add(this);
  }

  /** Returns a part for each of so many archives. */
  public static List<SharedRoom> of(int archives) {
    var parts = new ArrayList<SharedRoom>();
    return Stream.generate(() -> new SharedRoom(parts)).limit(archives).toList();
  }

  /** Reports this archive's size. */
  Room measure(long ownBytes, ArchiveFolder.Space space) {
    bytes = ownBytes;
    long share = Math.min(space.allowed(), space.total() - Room.headroomOf(space));
    long limit = parts.stream().mapToLong(part -> part.limitUnderQuota).reduce(share, Math::min);
    var room = new Room(usedBytes(), limit, space);
    if (!room.isShort()) {
      parts.forEach(part -> part.sizes = NO_SIZES);
    }
    return room;
  }

  /**
   * Reports what a survey has found, and returns the most that any stream may take for all to fit
   * in the target. Archives that have yet to report count as empty, which errs towards keeping.
   */
  long limitOfEach(long[] ownSizes, long ownExemptBytes, long targetBytes) {
    sizes = ownSizes;
    exemptBytes = ownExemptBytes;
    long[] ascending = parts.stream().flatMapToLong(part -> Arrays.stream(part.sizes)).toArray();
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
    if (usedBytes() > shareOfQuota) {
      limitUnderQuota = Math.max(shareOfQuota, usedBytes() / 8 * 7);
    }
  }

  private long usedBytes() {
    return parts.stream().mapToLong(part -> Math.max(0, part.bytes - part.exemptBytes)).sum();
  }
}
