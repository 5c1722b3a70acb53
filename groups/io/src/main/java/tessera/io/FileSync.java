package tessera.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Syncs a file that a program keeps beside the log, by the log's rule: a failed sync is fatal,
 * because the disk may have lost what it was given. A disk that only has no room has not failed,
 * though some file systems do not say so before the sync.
 */
public final class FileSync {
  /** The system call. */
  public interface Call {
    void force(FileChannel file, boolean withMetadata) throws IOException;
  }

  private final Call call;
  private final Consumer<String> fatal;

  /** The second argument is called on the syncing thread, and is expected to end the process. */
  public FileSync(Call call, Consumer<String> fatal) {
    this.call = call;
    this.fatal = fatal;
  }

  /** Syncs the file or folder at this path. After an exception, its bytes must be written again. */
  public void force(FileChannel file, Path path, boolean withMetadata) throws IOException {
    try {
      call.force(file, withMetadata);
    } catch (IOException e) {
      if (!SegmentFiles.isOutOfRoom(e)) {
        fatal.accept("the disk failed to sync " + path + ": " + e);
      }
      throw e;
    }
  }
}
