package tessera.archive;

/** Decides how large an archive may be, from its share and from what else is on the disk. */
record Room(long usedBytes, ArchiveFolder.Space space) {
  /** What is assumed until the disk has been asked. */
  static final Room UNKNOWN = new Room(0, new ArchiveFolder.Space(0, 0, 0));

  private static final long MAX_HEADROOM_BYTES = 2L << 30;
  private static final long MAX_SAFE_BYTES = 256 << 20;

  /**
   * The archive leaves the log some free room, even if that costs it its share. It does not shrink
   * below a small size, though, because another program that fills the disk for a moment would then
   * erase all history for little gain.
   */
  long limitBytes() {
    long safeBytes = Math.min(space.allowed() / 8, MAX_SAFE_BYTES);
    long besideOthers = usedBytes + space.free() - headroomBytes();
    return Math.min(space.allowed(), Math.max(safeBytes, besideOthers));
  }

  /** Returns the most that a merge may write. So much of the limit is kept free for it. */
  long mergeBytes() {
    return limitBytes() / 16;
  }

  /** Returns whether entries have to give way. */
  boolean isShort() {
    return usedBytes > limitBytes() - mergeBytes();
  }

  /** Returns the size to which the archive is then cut, which lasts for a while. */
  long targetBytes() {
    return limitBytes() - 2 * mergeBytes();
  }

  /** Returns whether a second copy of so many bytes leaves the log enough of the disk. */
  boolean affordsCopyOf(long bytes) {
    return space.free() - bytes > headroomBytes() / 4;
  }

  private long headroomBytes() {
    return Math.min(space.total() / 4, MAX_HEADROOM_BYTES);
  }
}
