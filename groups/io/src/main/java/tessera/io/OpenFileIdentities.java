package tessera.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that paths still lead to the files that were opened by them. A running server writes to
 * open files, but its next start goes by their paths. If a volume is mounted over the folder, or
 * the folder is moved, emptied or unmounted, every sync still succeeds and none is ever read back.
 */
final class OpenFileIdentities {
  /** A file's device and inode, which no other file can have while it is open. */
  private final Map<Path, Object> keys = new ConcurrentHashMap<>();

  void onOpened(Path file) throws IOException {
    keys.put(file, keyOf(file));
  }

  /** Call this before the file is deleted. It waits for a check that is under way. */
  synchronized void onClosed(Path file) {
    keys.remove(file);
  }

  void check(Path file) throws IOException {
    try {
      if (keyOf(file).equals(keys.get(file))) {
        return;
      }
    } catch (NoSuchFileException e) {
      // The message below covers this case too.
    }
    throw new IOException(
        file
            + " is no longer the file that this server opened: was the data folder moved, emptied,"
            + " unmounted or mounted over?");
  }

  void checkAll() throws IOException {
    for (Path file : keys.keySet()) {
      checkIfOpen(file);
    }
  }

  private synchronized void checkIfOpen(Path file) throws IOException {
    if (keys.containsKey(file)) {
      check(file);
    }
  }

  /** On a file system without such keys, only the file's existence is checked. */
  private static Object keyOf(Path file) throws IOException {
    return Objects.requireNonNullElse(
        Files.readAttributes(file, BasicFileAttributes.class).fileKey(), file);
  }
}
