package tessera.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on paths that never take an error for an answer, and never overwrite a file. */
public final class CarefulFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CarefulFiles.class);

  private CarefulFiles() {}

  /** Unlike {@link Files#exists}, this throws if the answer is not known. */
  public static boolean exists(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Unlike {@link Files#isDirectory}, this throws if the answer is not known. */
  public static boolean isFolder(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Sets aside what another program has written here, if anything. It may be the only copy. */
  static void displace(Path path) throws IOException {
    if (exists(path) && Files.size(path) > 0) {
      LOG.warn(
          "{} is not what this server wrote, and is now {}", path, setAside(path, ".displaced"));
    }
  }

  /** Adds a suffix to the file's name, and a number if that is taken. Returns the new path. */
  public static Path setAside(Path path, String suffix) throws IOException {
    Path aside = path.resolveSibling(path.getFileName() + suffix);
    for (int number = 2; exists(aside); number++) {
      aside = path.resolveSibling(path.getFileName() + suffix + "-" + number);
    }
    return Files.move(path, aside, ATOMIC_MOVE);
  }
}
