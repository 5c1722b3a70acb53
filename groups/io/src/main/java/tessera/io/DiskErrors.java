package tessera.io;

import java.io.IOException;

/** Tells the kinds of a disk's errors apart, for the files that are kept beside the log. */
public final class DiskErrors {
  private DiskErrors() {}

  /** Returns whether the disk is full, or a quota is used up. */
  public static boolean isOutOfRoom(IOException e) {
    return SegmentFiles.isOutOfRoom(e);
  }
}
