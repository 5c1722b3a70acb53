package tessera.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.runtime.Disk;

/**
 * Gives each segment a hard link that a job for text logs does not take for one. Deleting or moving
 * {@code *.log} then destroys nothing, whether or not the server runs, and the repair takes no
 * room. {@code logrotate} leaves a file with several links alone, even with {@code copytruncate}.
 */
final class SecondNames {
  private static final Logger LOG = LoggerFactory.getLogger(SecondNames.class);
  private static final String SUFFIX = ".segment";

  private SecondNames() {}

  /** Gives back the first names that were lost before this start. */
  static void restoreIn(Path directory) throws IOException {
    SortedMap<Long, Path> segments = segmentsIn(directory);
    for (Map.Entry<Long, Path> each : list(directory).entrySet()) {
      Path second = each.getValue();
      Path segment = segments.get(each.getKey());
      if (second.equals(segment)) {
        Path first = SegmentFiles.pathOf(directory, each.getKey());
        CarefulFiles.displace(first);
        link(first, second);
      } else if (each.getKey() < segments.firstKey()) {
        Files.delete(second); // A release without second names has freed it.
      } else if (segment == null) {
        CarefulFiles.displace(second);
      }
    }
    // These go last, since they show that the others are of another log.
    for (Map.Entry<Long, Path> each : segments.entrySet()) {
      Path first = SegmentFiles.pathOf(directory, each.getKey());
      if (!hasSecond(first)) {
        CarefulFiles.displace(secondOf(first));
      }
    }
  }

  /**
   * Returns the segments that a start would open, under either name. A written segment without a
   * second name comes from a release that has none, or from a copy of its files. All second names
   * are then from before that, and may be of another log.
   */
  static SortedMap<Long, Path> segmentsIn(Path directory) throws IOException {
    SortedMap<Long, Path> segments = SegmentFiles.list(directory);
    SortedMap<Long, Path> seconds = list(directory);
    var lost = new TreeMap<Long, Path>();
    for (Map.Entry<Long, Path> second : seconds.entrySet()) {
      Path first = segments.get(second.getKey());
      if (first == null || isShorter(first, second.getValue())) {
        lost.put(second.getKey(), second.getValue());
      }
    }
    if (lost.isEmpty() || (!segments.isEmpty() && seconds.lastKey() + 1 < segments.firstKey())) {
      return segments;
    }
    for (Map.Entry<Long, Path> each : segments.entrySet()) {
      Path first = each.getValue();
      if (!lost.containsKey(each.getKey()) && !hasSecond(first) && isWritten(first)) {
        return segments;
      }
    }
    segments.putAll(lost);
    return segments;
  }

  static SortedMap<Long, Path> list(Path directory) throws IOException {
    return SegmentFiles.list(directory, SUFFIX);
  }

  /** A segment never changes its size, so a shorter file is another program's. */
  private static boolean isShorter(Path first, Path second) throws IOException {
    try {
      return Files.size(first) < Files.size(second);
    } catch (NoSuchFileException e) {
      return false; // A running server has freed it.
    }
  }

  /** A tool that does not keep links makes an equal file of it. */
  private static boolean hasSecond(Path first) throws IOException {
    return CarefulFiles.exists(secondOf(first)) && Files.mismatch(first, secondOf(first)) < 0;
  }

  private static boolean isWritten(Path segment) throws IOException {
    try (var in = Files.newInputStream(segment)) {
      byte[] start = in.readNBytes(Disk.SECTOR_BYTES);
      return !Arrays.equals(start, new byte[start.length]);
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
