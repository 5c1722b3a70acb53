package tessera.archive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * An archive's part in the one room that the archives on a disk share. Other files can stop the
 * archives from growing, so that they do not fill the disk, but never make them smaller. Any thread
 * may use this.
 *
 * <p>Without a share, no entry gives way. When a share is short, the streams of all archives get
 * the same limit on their size, which is as high as the room allows. So the largest lose their
 * oldest entries, and the others lose none.
 */
public final class SharedRoom {
  private static final long[] NO_SIZES = {};
  private static final long ALL = Long.MAX_VALUE;

  /** The archives may grow to an eighth of their share, up to this, however little is free. */
  private static final long MAX_GRANTED_BYTES = 256 << 20;

  /** Has this part too. */
  private final List<SharedRoom> parts;

  private volatile long bytes;
  private volatile long logBytes;

  /** All bytes are exempt until a survey has shown which are. */
  private volatile long exemptBytes = ALL;

  /** The sizes of the streams, if they have been measured since the room became short. */
  private volatile long[] sizes = NO_SIZES;

  private volatile long limitUnderQuota = Long.MAX_VALUE;

  /** The size that this archive has seen all archives reach while the disk had room for it. */
  private volatile long secureBytes = ALL;

  private volatile boolean isImporting;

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

  /** Says whether entries are moving here from other files, which will then free their room. */
  void setImporting(boolean isImporting) {
    this.isImporting = isImporting;
  }

  void setLogBytes(long logBytes) {
    this.logBytes = logBytes;
  }

  /** Reports this archive's size. */
  Room measure(long ownBytes, ArchiveFolder.Space space) {
    bytes = ownBytes;
    long share = Math.min(space.allowed(), space.total() - Room.headroomOf(space));
    long granted = Math.min(share / 8, MAX_GRANTED_BYTES);
    if (!space.hasShare()) {
      long all = parts.stream().mapToLong(part -> part.bytes).sum();
      return new Room(all, Math.max(granted, all + space.free() - Room.reserveOf(space)), 0, space);
    }
    long most = parts.stream().mapToLong(part -> part.limitUnderQuota).reduce(share, Math::min);
    boolean isSizeKnown = parts.stream().allMatch(it -> it.exemptBytes != ALL && !it.isImporting);
    long used = usedBytes();
    long besideOthers = Math.max(granted, used + space.free() - Room.headroomOf(space));
    secureBytes = isSizeKnown ? Math.min(used, Math.max(secureBytes, besideOthers / 8 * 7)) : ALL;
    long secure = parts.stream().mapToLong(part -> part.secureBytes).max().orElseThrow();
    var room =
        new Room(
            used,
            Math.min(most, besideOthers),
            Math.min(Math.min(secure, used), most / 8 * 7),
            space);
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
   * the quota, whatever other programs have written. Nor would they have taken the headroom beside
   * this server's logs, had they known the quota, though the logs cost them at most half of their
   * share. They give up an eighth at a time.
   */
  void onQuotaReached(ArchiveFolder.Space space) {
    double share = (double) space.allowed() / space.total();
    var quota = new ArchiveFolder.Space(0, 0, space.total() - space.free());
    long shareOfQuota = (long) (share * quota.total());
    long besideLogs =
        quota.total() - Room.headroomOf(quota) - parts.stream().mapToLong(it -> it.logBytes).sum();
    long most = Math.max(shareOfQuota / 2, Math.min(shareOfQuota, besideLogs));
    if (usedBytes() > most) {
      limitUnderQuota = Math.max(most, usedBytes() / 8 * 7);
    }
  }

  private long usedBytes() {
    return parts.stream().mapToLong(part -> Math.max(0, part.bytes - part.exemptBytes)).sum();
  }
}
