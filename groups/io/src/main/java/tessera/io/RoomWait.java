package tessera.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats work on files that exist, for as long as their file system has no room to change them.
 */
final class RoomWait {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWait.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** It must write all its bytes each time, because a failed sync may have dropped them. */
  interface Attempt<T> {
    T make() throws IOException;
  }

  private RoomWait() {}

  /**
   * Blocks until an attempt has succeeded, or has failed for another reason.
   *
   * @param mayWait is asked after each attempt that has found no room
   */
  static <T> T repeat(Path directory, Attempt<T> attempt, BooleanSupplier mayWait)
      throws IOException {
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        return attempt.make();
      } catch (IOException e) {
        if (!SegmentFiles.isOutOfRoom(e) || !mayWait.getAsBoolean()) {
          throw e;
        } else if (isFirst) {
          LOG.warn(
              "The disk under {} is too full to overwrite a file; waiting for room", directory);
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }
}
