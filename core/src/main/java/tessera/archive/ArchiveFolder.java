package tessera.archive;

import java.io.IOException;
import java.util.List;

/**
 * The files of one archive, and the thread that works on them. All methods but {@link #run} block.
 * They are called from that thread, or before it has been given any work.
 */
public interface ArchiveFolder {
  /**
   * The room on the disk, in bytes.
   *
   * @param allowed the share of the disk to which the archives on it are cut, or {@link #NO_SHARE}
   */
  record Space(long allowed, long free, long total) {
    /**
     * No entry goes before it has expired. The archives may {@linkplain Archive#isFull fill up}.
     */
    public static final long NO_SHARE = Long.MAX_VALUE;

    boolean hasShare() {
      return allowed != NO_SHARE;
    }
  }

  /** Says that the disk has refused a write for lack of room. */
  final class NoRoomException extends IOException {
    private static final long serialVersionUID = 1;

    public NoRoomException(String message) {
      super(message);
    }
  }

  /** A file that is being written. After a crash it exists whole or not at all. */
  interface NewFile {
    void append(byte[] bytes, int length) throws IOException;

    /** Syncs the file, and durably puts it in the place of any file of its name. */
    void commit() throws IOException;

    /** Removes the file, unless it has been committed. */
    void abandon();
  }

  /**
   * Runs {@code work} on the folder's thread after all earlier work, and then {@code done} on the
   * protocol thread. Neither runs within this call.
   */
  void run(Runnable work, Runnable done);

  /** Returns the names of the committed files. */
  List<String> list() throws IOException;

  /** Returns 0 if the file is known to be gone. */
  long sizeOf(String name) throws IOException;

  /**
   * Reads from a file. Bytes beyond its end are returned as zeros.
   *
   * @throws IOException if they cannot be read, which says nothing about them
   */
  byte[] read(String name, long offset, int length) throws IOException;

  NewFile create(String name) throws IOException;

  /** Removes the file if it exists. A crash may bring it back. */
  void delete(String name) throws IOException;

  /** Returns whether another program has emptied or shortened a file since the last call. */
  default boolean pollShortened() {
    return false;
  }

  Space space() throws IOException;
}
