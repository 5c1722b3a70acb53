package tessera.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * Tells whether a path still leads to the file that was opened by it. A running server writes to
 * open files, but its next start goes by their paths. Every sync of a file that was deleted or
 * hidden succeeds, and none is ever read back.
 *
 * @param key the file's device and inode, which no other file can have while it is open
 */
record FileIdentity(Path path, Object key) {
  /** On a file system without such keys, only the file's existence is checked. */
  static FileIdentity of(Path path) throws IOException {
    Object key = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    return new FileIdentity(path, Objects.requireNonNullElse(key, ""));
  }

  /** Returns the identity that the file has after a rename. */
  FileIdentity at(Path other) {
    return new FileIdentity(other, key);
  }

  /** Throws an {@link UnreadableFileException} if the answer is not known. */
  boolean isInPlace() throws IOException {
    try {
      return equals(of(path));
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UnreadableFileException(path, e);
    }
  }
}
