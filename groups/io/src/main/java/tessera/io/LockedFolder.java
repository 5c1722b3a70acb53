package tessera.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The log's folder, which one process at a time holds by a lock on a file in it. */
final class LockedFolder implements Closeable {
  static final Path LOCK = Path.of("log.lock");

  /** The folders that this process holds. */
  private static final Set<LockedFolder> HELD = ConcurrentHashMap.newKeySet();

  private final FileChannel lock;
  private final FileIdentity lockIdentity;
  private final FileIdentity identity;

  /** The nearest folder above this one that is not another log's, which would be put back too. */
  private final Path surroundings;

  /** Stays open, so that syncing the folder needs no descriptor. */
  private final FileChannel entries;

  /** Looks into the folder that was opened, wherever it is now. */
  private final DirectoryStream<Path> opened;

  @SuppressWarnings("StreamResourceLeak") // It is closed with this object.
  private LockedFolder(Path path, FileChannel lock) throws IOException {
    this.lock = lock;
    Path above = path.toAbsolutePath().resolve("..").normalize();
    this.surroundings = isLogs(above) ? above.resolve("..").normalize() : above;
    this.lockIdentity = FileIdentity.of(path.resolve(LOCK));
    this.identity = FileIdentity.of(path);
    this.entries = FileChannel.open(path, READ);
    this.opened = Files.newDirectoryStream(path);
  }

  static boolean isLogs(Path folder) throws IOException {
    return CarefulFiles.exists(folder.resolve(LOCK));
  }

  /** Locks the folder, and creates it if necessary. */
  static LockedFolder take(Path path) throws IOException {
    createDurably(path.toAbsolutePath());
    CopyOnWrite.turnOffIn(path);
    FileChannel lock = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException(path + " is in use by another server");
      }
      var folder = new LockedFolder(path, lock);
      HELD.add(folder);
      return folder;
    } catch (OverlappingFileLockException e) {
      lock.close();
      throw new IOException(path + " is in use by this process already", e);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      try (var channel = FileChannel.open(parent, READ)) {
        channel.force(true);
      }
    }
  }

  /** Returns whether each held folder that has this path in it is in place. */
  static boolean areInPlaceAround(Path path) throws IOException {
    for (LockedFolder folder : HELD) {
      if (path.startsWith(folder.identity.path()) && !folder.isInPlace()) {
        return false;
      }
    }
    return true;
  }

  boolean isInPlace() throws IOException {
    return lockIdentity.isInPlace();
  }

  /**
   * Locks the path again after the lock, or the whole folder, was deleted. Stopping would then lose
   * the log. A folder that was moved or hidden still has it, and whatever took its place is another
   * folder, which must be left untouched.
   *
   * @throws IOException if the folder was moved or hidden, or its parent is gone too
   */
  LockedFolder takeAgain() throws IOException {
    Path path = identity.path();
    if (!identity.isInPlace() && !(wasEmptied() && Files.isDirectory(surroundings))) {
      throw new IOException(
          lockIdentity.path()
              + " is no longer the file that this server opened: was the data folder moved,"
              + " unmounted or mounted over?");
    }
    LockedFolder again = take(path);
    close();
    return again;
  }

  private boolean wasEmptied() throws IOException {
    try {
      if (opened instanceof SecureDirectoryStream<Path> folder) {
        folder.getFileAttributeView(LOCK, BasicFileAttributeView.class).readAttributes();
      }
      return false;
    } catch (NoSuchFileException e) {
      return true;
    }
  }

  /** Makes the creations, renames and deletions in the folder durable. */
  void sync() throws IOException {
    entries.force(true);
  }

  @Override
  public void close() throws IOException {
    HELD.remove(this);
    try (lock;
        entries) {
      opened.close();
    }
  }
}
