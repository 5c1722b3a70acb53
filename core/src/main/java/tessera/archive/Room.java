package tessera.archive;

/**
 * How much of their room the archives of a server take.
 *
 * @param usedBytes their size. Under a share, that leaves out the entries that never give way
 * @param secureBytes the size below which they are not cut, even if other files lower the limit
 */
record Room(long usedBytes, long limitBytes, long secureBytes, ArchiveFolder.Space space) {
  /** What is assumed until the disk has been asked. */
  static final Room UNKNOWN = new Room(0, 0, 0, new ArchiveFolder.Space(0, 0, 0));

  private static final long MAX_HEADROOM_BYTES = 2L << 30;

  /** Returns the part of a disk that no share gives to the archives, because the logs need it. */
  static long headroomOf(ArchiveFolder.Space space) {
    return Math.min(space.total() / 4, MAX_HEADROOM_BYTES);
  }

  /** Returns what archives without a share leave free, so that they can still be made smaller. */
  static long reserveOf(ArchiveFolder.Space space) {
    return Math.min(space.total() / 8, MAX_HEADROOM_BYTES);
  }

  /** Returns whether archives without a share have reached their limit. */
  boolean isFull() {
    return !space.hasShare() && usedBytes > limitBytes;
  }

  /** Returns whether they have also taken half of the reserve. */
  boolean isOverrun() {
    return isFull() && space.free() < reserveOf(space) / 2;
  }

  /** Returns the most that a merge may write. So much of the limit is kept free for it. */
  long mergeBytes() {
    return limitBytes / 16;
  }

  /** Returns whether entries have to give way. */
  boolean isShort() {
    long growthBytes = Math.min(mergeBytes(), headroomOf(space) / 4);
    return space.hasShare()
        && usedBytes > Math.max(limitBytes - mergeBytes(), secureBytes + growthBytes);
  }

  /** Returns the size to which the archives are then cut, which lasts for a while. */
  long targetBytes() {
    return Math.max(limitBytes - 2 * mergeBytes(), secureBytes);
  }

  /** Says how near the archives are to their limit or to a full disk, whichever comes first. */
  long fullPercent() {
    long mostBytes = Math.min(Math.max(limitBytes, secureBytes), usedBytes + space.free());
    return 100 * usedBytes / Math.max(1, isFull() ? usedBytes : mostBytes);
  }

  /**
   * Returns whether so many bytes that never give way leave the log its headroom, and the archives
   * the room to double or to fill their share. Bytes that no survey has yet found to be exempt only
   * make this stricter.
   */
  boolean sparesForGood(long bytes) {
    return space.free() - bytes > headroomOf(space) + Math.min(usedBytes, space.allowed() / 2);
  }

  /** Returns whether a second copy of so many bytes leaves the log enough of the disk. */
  boolean affordsCopyOf(long bytes) {
    return space.free() - bytes > headroomOf(space) / 4;
  }
}
