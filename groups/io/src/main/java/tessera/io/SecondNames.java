package tessera.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each segment a hard link that a job for text logs does not take for one. Deleting or moving
 * {@code *.log} then destroys nothing, whether or not the server runs, and the repair takes no
 * room. {@code logrotate} leaves a file with several links alone, even with {@code copytruncate}.
 */
final class SecondNames {
  private static final Logger LOG = LoggerFactory.getLogger(SecondNames.class);
  private static final String SUFFIX = ".segment";

  private SecondNames() {}

  /** Gives back the first names that were deleted, or taken by empty files, before this start. */
  static void restoreIn(Path directory) throws IOException {
    SortedMap<Long, Path> first = SegmentFiles.list(directory);
    SortedMap<Long, Path> second = SegmentFiles.list(directory, SUFFIX);
    // A release without second names has freed these segments, and more.
    boolean areLeftOver =
        !first.isEmpty() && !second.isEmpty() && second.lastKey() + 1 < first.firstKey();
    for (Map.Entry<Long, Path> each : second.entrySet()) {
      Path path = SegmentFiles.pathOf(directory, each.getKey());
      if (areLeftOver) {
        Files.delete(each.getValue());
      } else if (!CarefulFiles.exists(path) || Files.size(path) == 0) {
        link(path, each.getValue());
      } else if (Files.mismatch(path, each.getValue()) >= 0) {
        CarefulFiles.displace(each.getValue());
      }
    }
  }

  /** Makes sure that a file has its second name, if its file system allows that now. */
  static void give(FileIdentity file) {
    FileIdentity second = secondOf(file);
    try {
      if (!second.isInPlace() && file.isInPlace()) {
        link(second.path(), file.path());
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.trace("{} has no second name", file.path(), e);
    }
  }

  /** Gives a file its first name back, if it has its second. A stranger must be set aside first. */
  static void putBack(FileIdentity file) throws IOException {
    FileIdentity second = secondOf(file);
    if (!file.isInPlace() && second.isInPlace()) {
      link(file.path(), second.path());
      LOG.warn("Another program has deleted or replaced {}; it is put back whole", file.path());
    }
  }

  static void remove(Path segment) throws IOException {
    Files.deleteIfExists(secondOf(segment));
  }

  private static void link(Path name, Path existing) throws IOException {
    Files.deleteIfExists(name);
    Files.createLink(name, existing);
  }

  private static FileIdentity secondOf(FileIdentity file) {
    return file.at(secondOf(file.path()));
  }

  private static Path secondOf(Path segment) {
    return segment.resolveSibling(
        String.valueOf(segment.getFileName()).replace(SegmentFiles.SUFFIX, SUFFIX));
  }
}
