package tessera.server.backup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import tessera.backup.BackupException;

/**
 * Lets one backup at a time run to a file. The one that began first could otherwise end last, and
 * take the name from a backup that has later edits. The lock ends with its process.
 */
public final class BackupLock implements Closeable {
  private static final long POLL_MILLIS = 100;

  private final Path path;
  private final FileChannel channel;

  private BackupLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /**
   * Takes the lock of a destination, if that is a file.
   *
   * @throws BackupException if another backup still has it after that time
   */
  public static Closeable of(BackupDestination destination, Duration patience)
      throws IOException, InterruptedException {
    if (!(destination instanceof BackupDestination.RegularFile it)) {
      return () -> {};
    }
    Path path = it.file().resolveSibling("." + it.file().getFileName() + ".running");
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    // The first try may only make the file.
    for (Optional<BackupLock> lock = tryToTake(path); ; Thread.sleep(POLL_MILLIS)) {
      lock = lock.isPresent() ? lock : tryToTake(path);
      if (lock.isPresent()) {
        return lock.get();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new BackupException("another backup to " + it + " is still running");
      }
    }
  }

  /** A holder deletes the file as it ends, and a lock on a deleted file would exclude nobody. */
  private static Optional<BackupLock> tryToTake(Path path) throws IOException {
    Optional<Object> before = keyOf(path);
    FileChannel channel = FileChannel.open(path, CREATE, WRITE, NOFOLLOW_LINKS);
    boolean isTaken = false;
    try {
      isTaken = before.isPresent() && tryToLock(channel) && before.equals(keyOf(path));
    } finally {
      if (!isTaken) {
        channel.close();
      }
    }
    return isTaken ? Optional.of(new BackupLock(path, channel)) : Optional.empty();
  }

  /** Without locks no backup is lost either, since each keeps the file that it replaces. */
  private static boolean tryToLock(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException unsupported) {
      return true;
    }
  }

  private static Optional<Object> keyOf(Path path) throws IOException {
    try {
      return Optional.of(String.valueOf(ReplacedBackups.keyOf(path)));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(path);
    }
  }
}
